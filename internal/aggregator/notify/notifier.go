package notify

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/unwind"
)

// Notifier sends one aggregator's alerts to every Alertmanager.
type Notifier struct {
	Targets []Target
	// Cluster is the cluster's id, Console this aggregator's own URL, and Link that of the console to which incidents lead.
	Cluster, Console, Link string
	Schedule               wire.Schedule
	Store                  *state.Store
	// Holds has the incidents that are not to be sent yet.
	Holds *incidents.Holds
	// Barrier returns once the Store shows all that a majority has committed. By
	// then a leader that was deposed knows it, and the context of its Lead has ended.
	Barrier func(context.Context) error
	// Commit returns once the Store shows a command.
	Commit func(context.Context, state.Command) ([]byte, error)
	// Peers, if set, lend their paths to Alertmanager.
	Peers Peers
	// Apart, if set, says that this aggregator is no part of the cluster, and so cannot see its windows.
	Apart func() bool
	// WatchdogFile, if set, keeps the watchdog's recent alerts across a restart.
	WatchdogFile string
	// Now is the cluster's time.
	Now       func() time.Time
	Transport http.RoundTripper // from NewTransport
	Logger    *slog.Logger

	probes     troubles // by URL
	unreadable atomic.Bool
	leading    atomic.Pointer[dispatch]
}

// Failing reports whether this aggregator leads, and gets the incidents to no Alertmanager.
func (n *Notifier) Failing() bool {
	receivers := n.receivers()
	return len(receivers) > 0 && (n.unreadable.Load() || !slices.ContainsFunc(receivers, (*receiver).works))
}

// Dropping says, by URL, which Alertmanagers take this leader's alerts and do not keep them.
func (n *Notifier) Dropping() map[string]string {
	dropping := map[string]string{}
	for _, r := range n.receivers() {
		if trouble := r.troubles.of(keeping); trouble != "" {
			dropping[r.url] = trouble
		}
	}
	return dropping
}

func (n *Notifier) receivers() []*receiver {
	if d := n.leading.Load(); d != nil {
		return d.receivers()
	}
	return nil
}

// Lead sends the incidents, as they change and again at intervals, until ctx
// ends. Only the leader runs it: a replica that is behind would revive old ones.
func (n *Notifier) Lead(ctx context.Context) {
	for n.Barrier(ctx) != nil { // Until then the store may lack incidents, whose alerts would be ended.
		if clock.Sleep(ctx, retry) != nil {
			return
		}
	}
	defer n.unreadable.Store(false)
	d := n.connect(ctx, n.Barrier)
	n.leading.Store(d)
	defer n.leading.CompareAndSwap(d, nil)
	defer unwind.Wait(&d.running)
	if n.Peers != nil {
		d.running.Go(func() { d.borrow(ctx) })
	}
	due := time.NewTimer(0)
	defer due.Stop()
	var sent version
	for expired := true; ctx.Err() == nil; {
		_, changed := n.Store.Watch()
		if now, err := n.version(); expired || err != nil || now != sent {
			sent = now
			due.Reset(n.send(ctx, d))
		}
		select {
		case <-changed:
			expired = false
		case <-due.C:
			expired = true
		case <-n.Holds.Changed():
			expired = true
		case <-d.reported:
			expired = true
		case <-ctx.Done():
		}
	}
}

// version changes when the alerts may have.
type version struct {
	event uint64
	// Mutes make no event. Nor does what confirms an incident, for which the rest of this counts just after a restore.
	tracked state.Progress
	last    int64
}

func (n *Notifier) version() (v version, err error) {
	if v.tracked, err = n.Store.TrackingProgress(); err != nil {
		return v, err
	}
	if head := n.Store.Head(); confirming(head, head.Last-1) {
		v.last = head.Last
	} else {
		v.tracked = state.Progress{Mutes: v.tracked.Mutes}
	}
	v.event, err = n.Store.LastEvent()
	return v, err
}

// send offers all current alerts, and returns how soon to do so again.
func (n *Notifier) send(ctx context.Context, d *dispatch) time.Duration {
	b, err := n.update(ctx, d)
	if n.unreadable.Store(err != nil); err != nil {
		if ctx.Err() == nil {
			n.Logger.Warn("cannot bring the outbox up to date", "error", err)
		}
		return retry
	}
	d.offer(b)
	return resend
}

// update commits what has changed of the notices, and returns them.
func (n *Notifier) update(ctx context.Context, d *dispatch) (*bulletin, error) {
	p := planner{cluster: n.Cluster, contact: d.contact(), awaits: len(n.Targets) > 0}
	for {
		outbox, err := n.Store.Outbox()
		if err != nil {
			return nil, err
		}
		standings, err := n.read(outbox)
		if err != nil {
			return nil, err
		}
		p.head, p.now = n.Store.Head(), n.Now()
		p.outageNumber = func(window int64) int64 { return d.outageNumber(ctx, window, lastOutageNumber(outbox)) }
		changes, err := n.changes(outbox, standings, &p)
		if err != nil {
			return nil, err
		} else if len(changes.Notices) == 0 && outbox.Revision > 0 {
			return n.bulletin(outbox, standings), nil
		}
		if err := n.commit(ctx, changes); err != nil {
			return nil, err
		}
	}
}

// noticesAtOnce is how many incidents' notices one command sets. Windows pass between those of a storm.
const noticesAtOnce = 1024

func (n *Notifier) commit(ctx context.Context, changes *state.SetNotices) error {
	if changes.Revision == 0 || len(changes.Notices) <= noticesAtOnce { // The first takes over from an older release, as a whole.
		_, err := n.Commit(ctx, changes)
		return err
	}
	revision := changes.Revision
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(changes.Notices)), noticesAtOnce) {
		part := &state.SetNotices{Revision: revision, Notices: make(map[incident.ID][]state.Notice, len(ids))}
		for _, id := range ids {
			part.Notices[id] = changes.Notices[id]
		}
		if _, err := n.Commit(ctx, part); err != nil {
			return err
		}
		revision++
	}
	return nil
}

func (n *Notifier) changes(outbox state.Outbox, standings []standing, p *planner) (*state.SetNotices, error) {
	changes := &state.SetNotices{Revision: outbox.Revision, Notices: map[incident.ID][]state.Notice{}}
	tracked, err := n.Store.Tracked()
	for _, s := range standings {
		before := outbox.Notices[s.ID]
		if outbox.Revision == 0 {
			before = formerNotices(&s, n.Schedule.End(tracked))
		}
		if notices := p.plan(&s, before); !reflect.DeepEqual(notices, outbox.Notices[s.ID]) {
			changes.Notices[s.ID] = notices
		}
	}
	return changes, err
}

func (n *Notifier) bulletin(outbox state.Outbox, standings []standing) *bulletin {
	b := &bulletin{heard: map[labels]bool{}}
	for _, s := range standings {
		for _, notice := range outbox.Notices[s.ID] {
			e := entry{n.alert(&s.Incident, notice), notice.State, notice.Witnesses}
			b.heard[e.Labels] = notice.Heard
			if s.held && e.state == state.NoticeFiring {
				e.state = state.NoticeUnconfirmed // It too is neither sent nor ended.
			}
			if e.state != state.NoticeEnded || n.Now().Sub(notice.Until) < lifetime {
				b.entries = append(b.entries, e)
			}
		}
	}
	slices.SortStableFunc(b.entries, func(a, b entry) int { return cmp.Compare(a.Labels.Severity, b.Labels.Severity) }) // "critical" sorts first.
	return b
}

// read returns the incidents that are recent or have notices.
func (n *Notifier) read(outbox state.Outbox) (standings []standing, err error) {
	var all []incident.Incident
	now, head := n.Now(), n.Store.Head()
	held := n.Holds.During(func() { all, err = n.Store.Current(now.Add(-lifetime)) })
	standings = make([]standing, 0, len(all))
	for _, i := range all {
		err = cmp.Or(err, n.muteFormer(&i, outbox))
		taken, failure := n.taken(&i)
		standings, err = append(standings, standing{Incident: i, taken: taken, doubt: doubtOf(&i, head), held: held[i.ID]}), cmp.Or(err, failure)
	}
	for id := range outbox.Notices {
		if has(all, id) {
			continue
		}
		old, failure := n.Store.Incident(id, now)
		if errors.Is(failure, state.ErrNoIncident) {
			old, failure = &incident.Incident{ID: id, State: incident.Resolved}, nil
		}
		if err = cmp.Or(err, failure); failure == nil {
			standings = append(standings, standing{Incident: *old})
		}
	}
	return standings, err
}

// has searches incidents that ascend by id.
func has(incidents []incident.Incident, id incident.ID) bool {
	_, found := slices.BinarySearchFunc(incidents, id, func(i incident.Incident, id incident.ID) int { return cmp.Compare(i.ID, id) })
	return found
}

// taken reports whether a live incident is acknowledged, and has had no news since.
func (n *Notifier) taken(i *incident.Incident) (bool, error) {
	if i.Acknowledged == nil || !i.State.Live() {
		return false, nil
	}
	history, err := n.Store.IncidentEvents(i.ID)
	if err != nil || !incident.Renewed(history) {
		return true, err
	}
	// The history may be newer than the incident. Its news is then left to the next look, which would page for it again.
	latest, err := n.Store.Incident(i.ID, n.Now())
	return err != nil || latest.Repages != i.Repages, err
}
