package incidents_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAWarmUpThatNeverEndsPages(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		c.Runner.WhyBlind = func(context.Context, uint32) wire.Reason { return wire.Reason{Metric: wire.WarmingUp, Value: 20} }
		c.Lead()
		for want, windows := range []int{85, 25} {
			for range windows {
				c.Decide(nil, incidentstest.Lines(0, 9600, 1), nil)
			}
			if current := must.Get(c.Current(time.Now())); len(current) != want || want > 0 && !current[0].Paging() {
				t.Errorf("want %d pages: %+v", want, current)
			}
		}
	})
}
