package notify

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// Notifier sends one aggregator's alerts to every Alertmanager.
type Notifier struct {
	Targets []Target
	// Cluster is the cluster's id, and Console this aggregator's own URL.
	Cluster, Console string
	Schedule         wire.Schedule
	Store            *state.Store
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
	// Now is the cluster's time.
	Now       func() time.Time
	Transport http.RoundTripper // from NewTransport
	Logger    *slog.Logger

	probes                  troubles // by URL
	unreadable, undelivered atomic.Bool
}

// Failing reports whether this aggregator leads, and gets the incidents to no Alertmanager.
func (n *Notifier) Failing() bool { return n.unreadable.Load() || n.undelivered.Load() }

// Lead sends the incidents, as they change and again at intervals, until ctx
// ends. Only the leader runs it: a replica that is behind would revive old ones.
func (n *Notifier) Lead(ctx context.Context) {
	for n.Barrier(ctx) != nil { // Until then the store may lack incidents, whose alerts would be ended.
		if clock.Sleep(ctx, retry) != nil {
			return
		}
	}
	defer n.unreadable.Store(false)
	defer n.undelivered.Store(false)
	d := n.connect(ctx, n.Barrier)
	defer d.running.Wait()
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
		case <-ctx.Done():
		}
	}
}

// version changes when the alerts may have.
type version struct {
	event uint64
	// A line can join an incident with no event, and so take it out of the silences that are in force.
	tracked int64
	// Just after a restore, any window may confirm an incident.
	latest int64
}

func (n *Notifier) version() (v version, err error) {
	if head := n.Store.Head(); confirming(head, head.Last) {
		v.latest = head.Latest
	}
	silences, err := n.Store.Silences()
	if err == nil && len(incident.InForce(silences, n.Now())) > 0 {
		v.tracked, err = n.Store.Tracked()
	}
	if err == nil {
		v.event, err = n.Store.LastEvent()
	}
	return v, err
}

// send offers all current alerts, and returns how soon to do so again.
func (n *Notifier) send(ctx context.Context, d *dispatch) time.Duration {
	b, next, err := n.read(ctx)
	if n.unreadable.Store(err != nil); err != nil {
		if ctx.Err() == nil {
			n.Logger.Warn("cannot read the incidents to send", "error", err)
		}
		return retry
	}
	d.offer(b)
	return next
}

func (n *Notifier) read(ctx context.Context) (_ bulletin, next time.Duration, err error) {
	s := snapshot{cluster: n.Cluster, console: n.Console}
	var incidents []incident.Incident
	var silences []incident.Silence
	for changed := true; changed && err == nil; {
		incidents, err = n.Holds.Without(func() ([]incident.Incident, error) { return n.Store.Current(n.Now().Add(-lifetime)) })
		if err == nil {
			silences, err = n.Store.Silences()
		}
		if s.now = n.Now(); err == nil {
			changed, err = n.mute(ctx, incidents, silences, s.now)
		}
	}
	if err == nil {
		s.taken, err = n.taken(incidents)
	}
	s.unconfirmed = n.unconfirmed(incidents)
	return s.bulletin(incidents), untilChange(silences, s.now, resend), err
}

// taken finds the live incidents that are acknowledged, and have had no news since.
func (n *Notifier) taken(incidents []incident.Incident) (map[incident.ID]bool, error) {
	taken := map[incident.ID]bool{}
	for _, i := range incidents {
		if i.Acknowledged == nil || !i.State.Live() {
			continue
		}
		history, err := n.Store.IncidentEvents(i.ID)
		if err != nil {
			return nil, err
		}
		taken[i.ID] = !incident.Renewed(history)
	}
	return taken, nil
}
