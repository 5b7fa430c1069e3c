package notify

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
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
	// Now is the cluster's time.
	Now       func() time.Time
	Transport http.RoundTripper // nil for the default
	Logger    *slog.Logger
}

// connect starts a receiver for each target, which runs until ctx ends.
func (n *Notifier) connect(ctx context.Context, confirm func(context.Context) error) (offer func(bulletin), wait func()) {
	client := &http.Client{
		Transport:     n.Transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	var running sync.WaitGroup
	receivers := make([]*receiver, len(n.Targets))
	for i, target := range n.Targets {
		receivers[i] = &receiver{
			manager: manager{Target: target, cluster: n.Cluster, client: client},
			confirm: confirm, logger: n.Logger, latest: make(chan bulletin, 1), troubles: map[string]bool{},
		}
		running.Go(func() { receivers[i].run(ctx) })
	}
	return func(b bulletin) {
		for _, r := range receivers {
			r.offer(b)
		}
	}, running.Wait
}

// Lead sends the incidents, as they change and again at intervals, until ctx
// ends. Only the leader runs it: a replica that is behind would revive old ones.
func (n *Notifier) Lead(ctx context.Context) {
	for n.Barrier(ctx) != nil { // Until then the store may lack incidents, whose alerts would be ended.
		if clock.Sleep(ctx, retry) != nil {
			return
		}
	}
	offer, wait := n.connect(ctx, n.Barrier)
	defer wait()
	due := time.NewTimer(0)
	defer due.Stop()
	var sent uint64 // the last event that was offered
	for expired := true; ctx.Err() == nil; {
		_, changed := n.Store.Watch()
		if event, err := n.Store.LastEvent(); expired || err != nil || event != sent {
			sent = event
			due.Reset(n.send(offer))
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

// send offers all current alerts, and returns how soon to do so again.
func (n *Notifier) send(offer func(bulletin)) time.Duration {
	s := snapshot{cluster: n.Cluster, console: n.Console, schedule: n.Schedule, now: n.Now()}
	incidents, err := n.Holds.Without(func() ([]incident.Incident, error) { return n.Store.Current(s.now.Add(-lifetime)) })
	if err == nil {
		s.silences, err = n.Store.Silences()
	}
	if err == nil {
		s.taken, err = n.taken(incidents)
	}
	if err != nil {
		n.Logger.Warn("cannot read the incidents to send", "error", err)
		return retry
	}
	offer(s.bulletin(incidents))
	return s.untilChange(resend)
}

// taken finds the live incidents that are acknowledged, and have had no news since. An outage
// is never one: the next has the same labels, and may leave no leader to lift the silence.
func (n *Notifier) taken(incidents []incident.Incident) (map[incident.ID]bool, error) {
	taken := map[incident.ID]bool{}
	for _, i := range incidents {
		if i.Acknowledged == nil || !i.State.Live() || i.Kind == incident.Outage {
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

// untilChange returns how soon a silence starts or ends, up to a limit.
func (s *snapshot) untilChange(limit time.Duration) time.Duration {
	for _, silence := range s.silences {
		from, until := silence.Span()
		for _, edge := range []time.Time{from, until} {
			if edge.After(s.now) {
				limit = min(limit, edge.Sub(s.now))
			}
		}
	}
	return limit
}
