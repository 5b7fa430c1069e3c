// Package incidentstest plays windows to an in-memory cluster that tracks
// incidents. Use it within a testing/synctest bubble.
package incidentstest

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Schedule is that of a Cluster without a lag.
var Schedule = wire.Schedule{Window: 10 * time.Second}

// Cluster is a replica of ten synthetic nodes' lines, and a runner for it.
type Cluster struct {
	*statetest.Replica
	Runner incidents.Runner
	t      *testing.T
}

// New returns a cluster whose first window is the present one, and that has no leader yet.
func New(t *testing.T) *Cluster { return NewWithLag(t, 0) }

// NewWithLag is New for windows that close so long after their ends.
func NewWithLag(t *testing.T, lag time.Duration) *Cluster {
	epoch, err := placement.Synthetic(9600, 3, 3, placement.Key{})
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{Replica: statetest.New(t, wire.Schedule{Window: Schedule.Window, Lag: lag}, epoch, Schedule.At(time.Now())), t: t}
	c.Runner = incidents.Runner{
		Store: c.Store, Now: time.Now, Policy: incident.DefaultPolicy(), Logger: slog.New(slog.DiscardHandler),
		Commit: func(_ context.Context, command state.Command) ([]byte, error) { return c.Commit(command) },
		CommitAll: func(ctx context.Context, commands []state.Command) (outcome []byte, err error) {
			for ; len(commands) > 0 && err == nil; commands = commands[1:] {
				outcome, err = c.Runner.Commit(ctx, commands[0])
			}
			return outcome, err
		},
		Evidence: func(_ context.Context, _ int64, line uint32) ([]wire.Testimony, error) {
			return []wire.Testimony{{Collector: line, Verdict: wire.Outlier}}, nil
		},
		Why:   func(context.Context, int64, uint32, []wire.Testimony) wire.Reason { return wire.Reason{} },
		Holds: incidents.NewHolds(),
	}
	return c
}

// Go runs work until stop is called or the test ends.
func (c *Cluster) Go(work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	go work(ctx)
	synctest.Wait()
	return func() {
		cancel()
		synctest.Wait()
	}
}

// Lead runs a copy of the runner, again after each failure, as an aggregator does.
func (c *Cluster) Lead() (stop func()) {
	runner := c.Runner
	return c.Go(func(ctx context.Context) {
		for ctx.Err() == nil {
			_ = runner.Run(ctx) // The tests look at what was committed.
		}
	})
}

// Play decides the next windows as they close, with clear faults on some lines.
func (c *Cluster) Play(windows int, faulty ...uint32) {
	for range windows {
		c.Decide(faulty, nil, nil)
	}
}

// Undecided decides the next window with some lines undecided, and returns its number.
func (c *Cluster) Undecided(lines ...uint32) int64 { return c.Decide(nil, nil, lines) }

// Decide decides the next window as it closes, and returns its number.
func (c *Cluster) Decide(faulty, blind, undecided []uint32) int64 {
	return c.decide(faulty, blind, undecided, wire.Annex{})
}

// PlayOff is Play while some other lines are off.
func (c *Cluster) PlayOff(windows int, off []uint32, faulty ...uint32) {
	for range windows {
		c.decide(faulty, nil, nil, wire.Annex{Off: off})
	}
}

// PlayPlace decides the next windows with a clear alert on one place.
func (c *Cluster) PlayPlace(windows int, claim wire.PlaceClaim) {
	for range windows {
		c.decide(nil, nil, nil, wire.Annex{Places: []wire.PlaceAlert{{Place: claim, E: wire.StrengthOf(1e10)}}})
	}
}

func (c *Cluster) decide(faulty, blind, undecided []uint32, annex wire.Annex) int64 {
	window := c.Head().Last + 1
	time.Sleep(time.Until(c.Head().Schedule.Close(window)))
	c.Must(c.t, state.NewDecide(window, c.Head().Current.Number, clearFaults(faulty), blind, undecided, 0).With(annex),
		&state.AppendRecord{Window: window, NowMS: time.Now().UnixMilli()})
	synctest.Wait()
	return window
}

// Late makes some undecided lines late alerts, and leaves the window's list open.
func (c *Cluster) Late(window int64, faulty ...uint32) {
	c.Must(c.t, state.NewLate(window, clearFaults(faulty), false, false))
	synctest.Wait()
}

func clearFaults(lines []uint32) (alerts []wire.Alert) {
	for _, line := range lines {
		alerts = append(alerts, wire.Alert{Line: line, E: wire.StrengthOf(1e10)})
	}
	return alerts
}

// Lines returns count line ids from first, a step apart.
func Lines(first, count, step int) (lines []uint32) {
	for n := range count {
		lines = append(lines, uint32(first+n*step))
	}
	return lines
}
