package publish

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/clock"
	"github.com/quorvet/quorvet/internal/gather"
	"github.com/quorvet/quorvet/internal/peer"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/shard"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/state/statetest"
	"github.com/quorvet/quorvet/internal/wire"
)

// When a host is suspended, its aggregators keep their leader and lose a stretch of time.
func TestALeapInTimeIsCaughtUpWithAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		epoch, err := placement.Synthetic(100, 3, 3, placement.Key{})
		if err != nil {
			t.Fatal(err)
		}
		schedule, now, mesh := wire.Schedule{Window: 10 * time.Second}, clock.New(), peer.NewMesh(1, nil)
		replica := statetest.New(t, schedule, epoch, schedule.At(now.Now()))
		replica.Must(t, &state.SetAggregators{Aggregators: []state.Aggregator{{ID: 1}}})
		own := shard.New(replica.Head, now.Now)
		own.Serve(mesh)
		p := Publisher{
			Gatherer:  &gather.Gatherer{Mesh: mesh, Own: own, Clock: now, Roster: gather.NewRoster(schedule), Streak: &gather.Streak{}, Since: now.Now()},
			Head:      replica.Head,
			Commit:    func(_ context.Context, command state.Command) ([]byte, error) { return replica.Commit(command) },
			Published: func(wire.Label, *gather.Set, time.Duration, time.Duration) {},
			Logger:    slog.New(slog.DiscardHandler),
		}
		ctx, stop := context.WithCancel(t.Context())
		go func() {
			if err := p.Run(ctx); ctx.Err() == nil {
				t.Error(err)
			}
		}()
		time.Sleep(time.Minute)
		now.Observe(1, clock.Wall().Add(48*time.Hour), time.Now(), 1)
		time.Sleep(wire.Deadline)
		if behind := schedule.LastClosed(now.Now()) - replica.Head().Last; behind > 2 {
			t.Errorf("%d windows behind", behind)
		}
		stop()
		time.Sleep(time.Minute)
	})
}
