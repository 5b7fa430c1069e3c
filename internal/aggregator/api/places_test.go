package api_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// withRegionalIncident has one incident in three nodes. Part of the third fails later, and a port of the second is repaired.
func withRegionalIncident(t *testing.T) (c *apitest.Cluster, began int64) {
	c = start(t, apitest.Options{Replicas: 1, Inventory: topology.SyntheticInventory(4800)})
	began = c.Decide(apitest.Lines(0, 1920), nil)
	for range 7 {
		c.Decide(slices.Concat(apitest.Lines(0, 1872), apitest.Lines(2880, 2976)), nil)
	}
	c.Track()
	return c, began
}

func TestAnIncidentIsBrokenDownByNodeAndPort(t *testing.T) {
	c, began := withRegionalIncident(t)
	reader := c.Client(principal.Reader)
	i := all(t, reader.Incidents(t.Context(), client.IncidentQuery{States: []string{"live"}}))[0]
	same(t, "where", i.Where, "region-0/node-0 (960 of 960), region-0/node-1 (912 of 960), region-0/node-3 (96 of 960)")
	same(t, "its place's lines", i.TotalLines, 4800)
	rows := func(by string) (rows []string) {
		for _, p := range all(t, reader.IncidentPlaces(t.Context(), i.ID, by)) {
			same(t, "onset", p.Onset.Equal(c.Head().Schedule.End(p.Window)), true)
			rows = append(rows, fmt.Sprintf("%s %d/%d/%d +%d", p.Place, p.Lines, p.EverLines, p.TotalLines, p.Window-began))
		}
		return rows
	}
	same(t, "nodes", rows(""), []string{"region-0/node-0 960/960/960 +0", "region-0/node-1 912/960/960 +0", "region-0/node-3 96/96/960 +1"})
	same(t, "the last ports", rows("port")[40:], []string{"region-0/node-3/port-1 48/48/48 +1", "region-0/node-1/port-19 0/48/48 +0"})
	same(t, "a line's place", all(t, reader.IncidentLines(t.Context(), i.ID))[50].Place.Port, "port-1")
	newCaller(t, c, 0, principal.Reader).get(400, fmt.Sprintf("/v1/incidents/%d/places?by=card", i.ID))
}

func TestASearchFindsAnIncidentByAnyOfItsLines(t *testing.T) {
	c, _ := withRegionalIncident(t)
	operator := c.Client(principal.Operator)
	id := all(t, operator.Incidents(t.Context(), client.IncidentQuery{States: []string{"live"}}))[0].ID
	must.Get(operator.Acknowledge(t.Context(), id))
	for search, want := range map[string]int{
		"node-3": 1, "NODE-3/port-1": 1, "region-0 / node-3 / port-1": 1, "ne-297": 1, "line-2900": 1, "ana": 1,
		"node-2": 0, "node-3/port-7": 0, "line-3000": 0, "ne-300": 1, "ne-4799": 0,
	} {
		same(t, search, len(all(t, operator.Incidents(t.Context(), client.IncidentQuery{States: []string{"live"}, Search: search}))), want)
	}
}
