package api_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestAFollowerPassesTheLongestBacklog(t *testing.T) {
	lengthy.Test(t)
	c := start(t, apitest.Options{})
	schedule, first := c.Head().Schedule, c.Head().Last+1
	last := first + schedule.ReportLife() - 1
	for _, through := range []int64{(first + last) / 2, last} {
		c.Commit(&state.Defer{Through: through, NowMS: schedule.Close(last).UnixMilli()})
	}
	awaited := map[int64]bool{c.Decide(nil, nil): true}
	for _, window := range []int64{first + 1, (first + last) / 2, last} {
		ended := state.NewLate(window, nil, true, true)
		ended.NowMS, awaited[window] = c.Now().UnixMilli(), true
		c.Commit(ended)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for late, err := range c.Client(principal.Operator).FollowLate(ctx, first) {
		if err != nil {
			t.Fatal(err)
		}
		if delete(awaited, late.Number); len(awaited) == 0 {
			return
		}
	}
	t.Errorf("the lists of %v have ended, and did not come", slices.Sorted(maps.Keys(awaited)))
}
