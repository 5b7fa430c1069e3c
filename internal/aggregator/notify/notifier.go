package notify

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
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
	book := &ledger{Notifier: n}
	for expired := true; ctx.Err() == nil; {
		_, changed := n.Store.Watch()
		if now := n.version(); expired || now != sent {
			sent = now
			due.Reset(book.send(ctx, d))
			if rest := restAfter(len(book.standings)); rest > 0 && clock.Sleep(ctx, rest) != nil {
				return
			}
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
	incidents state.IncidentMark
	// What confirms an incident makes no news. So just after a restore every change counts, and every window.
	last int64
}

func (n *Notifier) version() version {
	mark := n.Store.IncidentMark()
	if head := n.Store.Head(); confirming(head, head.Last-1) {
		return version{mark, head.Last}
	}
	return version{incidents: state.IncidentMark{News: mark.News}}
}

// send offers all current alerts, and returns how soon to do so again.
func (l *ledger) send(ctx context.Context, d *dispatch) time.Duration {
	err := l.update(ctx, d)
	if l.unreadable.Store(err != nil); err != nil {
		if ctx.Err() == nil {
			l.Logger.Warn("cannot bring the outbox up to date", "error", err)
		}
		return retry
	}
	return resend
}

// restAfter returns how long to pause after going through so many incidents or alerts. Otherwise that would take a whole
// core while a storm's reasons come in one by one.
func restAfter(items int) time.Duration {
	if items <= batchSize {
		return 0
	}
	return time.Duration(items) * 10 * time.Microsecond
}

// update commits what has changed of the notices, and offers them. It does so after each commit, since in a storm the changes keep coming.
func (l *ledger) update(ctx context.Context, d *dispatch) error {
	p := planner{cluster: l.Cluster, awaits: len(l.Targets) > 0}
	p.outageNumber = func(window int64) int64 { return d.outageNumber(ctx, window, lastOutageNumber(l.outbox)) }
	for committed := false; ; committed = true {
		standings, err := l.read()
		if err != nil {
			return err
		}
		p.contact, p.head, p.now = d.contact(), l.Store.Head(), l.Now()
		changes, err := l.changes(standings, &p)
		if err != nil {
			return err
		}
		atRest := len(changes) == 0 && l.outbox.Revision > 0
		if atRest || committed {
			l.unreadable.Store(false)
			d.offer(l.bulletin(standings, changes))
		}
		if atRest {
			return nil
		}
		if err := l.commit(ctx, changes); err != nil {
			return err
		}
	}
}

const (
	// noticesAtOnce is how many incidents' notices one command sets. Windows pass between those of a storm.
	noticesAtOnce = 1024
	// mostNotices is how many are set before the incidents are read again, for what may be more urgent.
	mostNotices = 4 * noticesAtOnce
)

// commit sets the most urgent of some changes: the newest incidents first, and last those whose alerts go on firing as they are.
func (l *ledger) commit(ctx context.Context, changes map[incident.ID][]state.Notice) error {
	var ids, minor []incident.ID
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(changes))) {
		if slices.EqualFunc(l.outbox.Notices[id], changes[id], goesOn) {
			minor = append(minor, id)
		} else {
			ids = append(ids, id)
		}
	}
	ids = append(ids, minor...)
	parts := slices.Collect(slices.Chunk(ids[:min(len(ids), mostNotices)], noticesAtOnce))
	if l.outbox.Revision == 0 { // The first command takes over from an older release, as a whole.
		parts = [][]incident.ID{ids}
	}
	for _, ids := range parts {
		part := &state.SetNotices{Revision: l.outbox.Revision, Notices: make(map[incident.ID][]state.Notice, len(ids))}
		for _, id := range ids {
			part.Notices[id] = changes[id]
		}
		if _, err := l.Commit(ctx, part); err != nil {
			return err
		}
		l.note(part)
	}
	return nil
}

// goesOn reports whether a change to a notice calls for no post.
func goesOn(before, after state.Notice) bool {
	return before.State == after.State && before.State != state.NoticeEnding || after.State == state.NoticeEnded
}

func (l *ledger) changes(standings []*standing, p *planner) (map[incident.ID][]state.Notice, error) {
	changes := map[incident.ID][]state.Notice{}
	tracked, err := l.Store.Tracked()
	var planned []state.Notice
	for _, s := range standings {
		stored := l.outbox.Notices[s.ID]
		before := stored
		if l.outbox.Revision == 0 {
			before = formerNotices(s, l.Schedule.End(tracked))
		}
		planned = p.plan(planned[:0], s, before)
		if !slices.EqualFunc(planned, stored, sameNotice) {
			changes[s.ID] = append([]state.Notice(nil), planned...)
		}
	}
	return changes, err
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
