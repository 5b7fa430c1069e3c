package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestPagesOfTheFleetHaveEachCollectorOnceWhileRanksChange(t *testing.T) {
	t.Parallel()
	c := start(t, apitest.Options{})
	c.Decide(nil, nil)
	c.Commit(&state.SetAggregators{Aggregators: []state.Aggregator{{ID: 1, Address: "a:1"}, {ID: 2, Address: "b:1"}}})
	c.Unasked.Store(2)
	names := paged(t, c, "/v1/collectors?limit=3", func(one client.Collector) string { return strings.TrimPrefix(one.Name, "collector-") }, func(int) {
		for _, id := range []uint32{0, 4} {
			c.Book.Told(id, c.Now(), wire.About{Config: "x", ConfigError: "y", Blind: [3]wire.BlindReason{{Lines: 1, Why: "z"}}})
			c.Book.Presented(id, c.Now(), c.Now(), c.Now().Add(time.Hour))
			c.Book.Reported(id, c.Now(), apitest.First, 1)
		}
	})
	same(t, "collectors", strings.Join(names, ""), "0123567894")
}

func TestAMetricConfigIsServedAsItWasSet(t *testing.T) {
	t.Parallel()
	operator := start(t, apitest.Options{CheckMetricConfig: profile.Check}).Client(principal.Operator)
	set := must.Get(operator.SetMetricConfig(t.Context(), "", "version: 1\n"))
	same(t, "its author", set.By, "ana")
	same(t, "configs", must.Get(operator.MetricConfigs(t.Context())), []client.MetricConfig{set})
}
