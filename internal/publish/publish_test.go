package publish

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/clock"
	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/gather"
	"github.com/quorvet/quorvet/internal/peer"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/shard"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/state/statetest"
	"github.com/quorvet/quorvet/internal/wire"
)

// rig is a lone leader without collectors, whose every commit takes a while.
type rig struct {
	Publisher
	replica *statetest.Replica
	labels  map[int64]wire.Label
	// committed has when each window's set was committed.
	committed map[int64]time.Time
}

// play runs a publisher, whose first window starts at the given distance from now, while act runs.
func play(t *testing.T, schedule wire.Schedule, first, trip time.Duration, act func(r *rig)) *rig {
	epoch, err := placement.Synthetic(100, 3, 3, placement.Key{})
	if err != nil {
		t.Fatal(err)
	}
	now, mesh := clock.New(), peer.NewMesh(1, nil)
	r := &rig{replica: statetest.New(t, schedule, epoch, schedule.At(now.Now().Add(first))), labels: map[int64]wire.Label{}, committed: map[int64]time.Time{}}
	r.replica.Must(t, &state.SetAggregators{Aggregators: []state.Aggregator{{ID: 1}}})
	own := shard.New(r.replica.Head, now.Now)
	own.Serve(mesh)
	r.Publisher = Publisher{
		Gatherer: &gather.Gatherer{Mesh: mesh, Own: own, Clock: now, Roster: gather.NewRoster(schedule), Streak: &gather.Streak{}, Since: now.Now()},
		Head:     r.replica.Head,
		Commit: func(_ context.Context, commands []state.Command) (err error) {
			time.Sleep(trip)
			var outcome []byte
			for _, command := range commands {
				if outcome, err = r.replica.Commit(command); err != nil {
					t.Errorf("%T: %v", command, err)
				}
				switch c := command.(type) {
				case *state.Decide:
					r.committed[c.Window] = now.Now()
				case *state.Settle:
					r.labels[c.Window] = wire.Label(outcome[0])
				}
			}
			return err
		},
		Published: func(wire.Label, *gather.Set, time.Duration, time.Duration) {},
		Logger:    slog.New(slog.DiscardHandler),
	}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := r.Run(ctx); ctx.Err() == nil {
			t.Error(err)
		}
	}()
	act(r)
	stop()
	<-ended
	time.Sleep(time.Minute)
	return r
}

// When a host is suspended, its aggregators keep their leader and lose a stretch of time.
func TestALeapInTimeIsCaughtUpWithAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedule := wire.Schedule{Window: 10 * time.Second}
		play(t, schedule, 0, 0, func(r *rig) {
			time.Sleep(time.Minute)
			r.clock().Observe(1, clock.Wall().Add(48*time.Hour), time.Now(), 1)
			time.Sleep(wire.Deadline)
			if behind := schedule.LastClosed(r.now()) - r.Head().Last; behind > 2 {
				t.Errorf("%d windows behind", behind)
			}
		})
	})
}

// No report comes, so the backlog's first window waits a whole cutoff from the outage's end.
func TestABacklogDefersNoWindowThatClosesAfterTheOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedule, resumed := wire.Schedule{Window: 500 * time.Millisecond}, time.Now()
		r := play(t, schedule, -30*time.Second, 200*time.Millisecond, func(*rig) { time.Sleep(time.Minute) })
		if len(r.labels) < 150 {
			t.Errorf("%d windows were labelled", len(r.labels))
		}
		for window, label := range r.labels {
			closed := schedule.Close(window)
			if inTime := r.committed[window].Sub(closed) <= wire.Deadline; inTime != (label == wire.Published) || closed.After(resumed) && !inTime {
				t.Errorf("a window that closed at %v was committed at %v, and is %v", closed.Sub(resumed), r.committed[window].Sub(resumed), label)
			}
		}
	})
}

// Every window of the outage has its reports but the first, which waits a whole cutoff.
func TestALongBacklogIsGatheredWhileItsFirstWindowWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedule, resumed := wire.Schedule{Window: 500 * time.Millisecond}, time.Now()
		first, last := schedule.At(resumed.Add(-4*time.Minute)), schedule.LastClosed(resumed)
		r := play(t, schedule, -4*time.Minute, 200*time.Millisecond, func(r *rig) {
			for window := first + 1; window <= last; window++ {
				for collector := range uint32(3) {
					if refusal := r.Gatherer.Own.Take(collector, shard.Key{Window: window, Epoch: 1}, wire.AppendFindings(nil, &evidence.Report{})); refusal != nil {
						t.Fatal(refusal)
					}
				}
			}
			time.Sleep(time.Minute)
		})
		overdue := schedule.LastClosed(resumed.Add(wire.Cutoff - wire.Deadline))
		if took := r.committed[overdue].Sub(resumed); took < wire.Cutoff || took > wire.Cutoff+time.Second {
			t.Errorf("the last overdue window was committed %v after the outage", took)
		}
	})
}
