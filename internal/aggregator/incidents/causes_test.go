package incidents_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestASlowAnswerIsAwaitedForThreeSeconds(t *testing.T) {
	t.Parallel()
	for trip, wantsPage := range map[time.Duration]bool{350 * time.Millisecond: false, 2900 * time.Millisecond: false, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			c, port := incidentstest.New(t), incidentstest.Lines(0, 48, 1)
			c.Runner.Cause = func(ctx context.Context, _ int64, _ uint32) (wire.Cause, wire.Reason) {
				if clock.Sleep(ctx, trip) != nil {
					return wire.CauseUnanswered, wire.Reason{}
				}
				return wire.CauseAwaited, wire.Reason{}
			}
			c.Lead()
			c.Play(8)
			for window := range 6 {
				c.Play(1, port...)
				time.Sleep(3 * time.Second)
				synctest.Wait()
				pages := slices.ContainsFunc(must.Get(c.Current(time.Now())), func(i incident.Incident) bool { return i.Paging() })
				if pages != wantsPage {
					t.Fatalf("with answers after %v, it pages in window %d: %t", trip, window, pages)
				}
			}
		})
	}
}
