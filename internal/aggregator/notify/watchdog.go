package notify

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/unwind"
)

const (
	look = time.Second
	// strikes is how many looks in a row must find a window overdue. A process
	// that wakes from a freeze needs a moment to reach its peers.
	strikes = 3
	// startup is the time that a new process gets to find its cluster.
	startup = 30 * time.Second
	// The watchdog's alert ends by itself, unless a leader takes it over.
	outageLifetime = 4 * resend
)

// Watch raises an alert for as long as no window is decided, or incidents do not follow the windows, until ctx ends.
// Every aggregator runs it, since a cluster without a leader can commit nothing.
// latest returns the newest decided window that this aggregator can learn of.
// It is timed by the monotonic clock, as the cluster's time needs a majority.
func (n *Notifier) Watch(ctx context.Context, latest func(context.Context) int64) {
	d := n.connect(ctx, nil)
	defer unwind.Wait(&d.running)
	d.raised = n.loadRaised()
	d.running.Go(func() { d.raised.keep(ctx) })
	d.offer(&bulletin{})
	stuck := stall{since: time.Now()}
	patience := n.Schedule.Window + wire.Deadline
	last, overdue := int64(0), time.Now().Add(patience+startup)
	if head := n.Store.Head(); head.Latest == 0 || head.Restored { // The first window then closes only after the lag.
		overdue = overdue.Add(n.Schedule.Lag)
	}
	var sent time.Time
	var raised string // the name of the alert, if any
	var number int64  // of the present outage's page, or 0
	missed := 0
	for ticks := time.Tick(look); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if window := latest(ctx); window > last {
			if next := time.Now().Add(patience); next.After(overdue) || window >= n.Schedule.LastClosed(n.Now()) {
				overdue = next // A window that is not the latest leaves the startup time alone.
			}
			last = window
		}
		if n.Apart != nil && n.Apart() { // The members have watchdogs of their own.
			overdue, stuck.since = time.Now().Add(patience+startup), time.Now()
		}
		if missed++; time.Now().Before(overdue) {
			missed, number = 0, 0
		}
		if missed == strikes {
			number = d.outageNumber(ctx, last+1, 0)
		}
		var a alert
		if missed >= strikes {
			a, stuck.since = n.outage(number, last, time.Since(overdue)), time.Now()
		} else if stuck.update(n.Store); time.Since(stuck.since) > patience+startup {
			a = n.untracked(stuck)
		}
		switch {
		case a.Labels.get().Name == "" && raised != "":
			d.offer(&bulletin{})
		case a.Labels.get().Name != "" && (a.Labels.get().Name != raised || time.Since(sent) >= resend):
			sent = time.Now()
			d.offer(&bulletin{raised: &a})
		}
		raised = a.Labels.get().Name
	}
}

// stall follows the last window whose changes to the incidents are committed.
type stall struct {
	tracked int64
	since   time.Time // when that last moved, or was as recent as it need be
	looked  time.Time
}

func (s *stall) update(store *state.Store) {
	behind := incidents.Overdue(store)
	woke := time.Since(s.looked) > startup // The tracker may have been frozen too.
	s.looked = time.Now()
	if tracked, _ := store.Tracked(); woke || behind == 0 || tracked != s.tracked { // A store that cannot be read is repaired, and has its own alert.
		s.tracked, s.since = tracked, time.Now()
	}
}

func (n *Notifier) untracked(s stall) alert {
	return alert{
		Labels:   labelSet{Name: stuckName, Cluster: n.Cluster, Severity: incident.Critical, Page: strconv.FormatInt(s.tracked+1, 10)}.shared(),
		StartsAt: n.Now().Add(-time.Since(s.since)), GeneratorURL: n.Console,
		Annotations: annotate(map[string]string{
			"summary":     "windows are decided, but new faults open no incident",
			"description": fmt.Sprintf("Incidents have followed no window after %d. See the leader's log.", s.tracked),
		}),
	}
}

func (n *Notifier) outage(number, last int64, age time.Duration) alert {
	return alert{
		Labels:   noticeLabels(n.Cluster, 0, state.Notice{Name: outageName, Severity: incident.Critical, Number: number}),
		StartsAt: n.Now().Add(-age), GeneratorURL: n.Console,
		Annotations: annotate(map[string]string{
			"summary":     "the cluster is not publishing on time",
			"description": fmt.Sprintf("The aggregator at %s can learn of no window after %d.", n.Console, last),
		}),
	}
}
