package incidents_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAStormOfIncidentsAsksFewQuestionsAtOnceAndHoldsUpNoLaterPage(t *testing.T) {
	const cabinets = 1500
	lines, storm := incidentstest.Cabinets(cabinets)
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.NewOf(t, lines)
		var mu sync.Mutex
		var open, most int
		count := func(more int) {
			mu.Lock()
			defer mu.Unlock()
			open += more
			most = max(most, open)
		}
		c.Runner.Why = func(context.Context, int64, uint32, []wire.Testimony) wire.Reason {
			count(1)
			defer count(-1)
			time.Sleep(200 * time.Millisecond)
			return wire.Reason{Metric: "up", Expected: 1}
		}
		stop := c.Lead()
		c.Play(2, storm...)
		stop()
		c.Lead() // It takes up what the last has left.
		c.Play(1, append(incidentstest.Lines(0, incidentstest.CabinetLines, 1), storm...)...)
		time.Sleep(time.Second)
		page := must.Get(c.Incident(cabinets, time.Now()))
		if !page.Paging() || !page.Reason.Valid() || must.Get(c.OpeningEvidence(page.ID)) == nil {
			t.Errorf("after a second, the page is %+v", page)
		}
		c.Play(10, storm...)
		for id := range incident.ID(cabinets) {
			if !must.Get(c.Incident(id+1, time.Now())).Reason.Valid() || must.Get(c.OpeningEvidence(id+1)) == nil {
				t.Fatalf("incident %d lacks its reason or its evidence", id+1)
			}
		}
		if most > 200 {
			t.Errorf("%d questions were out at once", most)
		}
	})
}
