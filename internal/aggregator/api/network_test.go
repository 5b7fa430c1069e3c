package api_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// smallNetwork has 40 lines in each of two regions, and 20 in none. Both regions have a node a, and each node has two ports.
func smallNetwork(t *testing.T) *apitest.Cluster {
	builder := topology.NewBuilder(nil)
	for line := range 100 {
		must.Get(builder.Add(fmt.Sprint("line-", line), topology.Place{Region: []string{"north", "south", ""}[line/40], Node: "abacd"[line/20:][:1], Port: fmt.Sprint(line / 10 % 2)}))
	}
	return start(t, apitest.Options{Replicas: 1, Inventory: builder.Build()})
}

func TestTheNetworkIsCountedByRegionNodeAndPort(t *testing.T) {
	c := smallNetwork(t)
	caller := newCaller(t, c, 0, principal.Reader)
	rows := func(region, node string) (rows []string) {
		for _, a := range all(t, c.Client(principal.Reader).Network(t.Context(), region, node)) {
			rows = append(rows, fmt.Sprintf("%s %d %d %d of %d", a.Place, a.FaultyLines, a.BlindLines, a.SilencedLines, a.TotalLines))
		}
		return rows
	}
	caller.get(404, "/v1/network")
	c.Decide(apitest.Lines(70, 80), apitest.Lines(80, 83))
	same(t, "regions", rows("", ""), []string{"south 10 0 0 of 40", "- 0 3 0 of 20", "north 0 0 0 of 40"})
	same(t, "without a region", rows("-", ""), []string{"-/d 0 3 0 of 20"})
	must.Get(c.Client(principal.Operator).AddSilence(t.Context(), client.SilenceRequest{Place: client.Place{Node: "c", Port: "0"}, Seconds: 3600, Reason: "work"}))
	same(t, "ports", rows("", "c"), []string{"south/c/1 10 0 0 of 10", "south/c/0 0 0 10 of 10"})

	window := c.Head().Last + 1
	c.Commit(state.NewDecide(window, 1, nil, nil, apitest.Lines(0, 5), 0), &state.AppendRecord{Window: window, NowMS: c.Head().Schedule.Close(window).UnixMilli()})
	same(t, "undecided", rows("north", ""), []string{"north/a 0 5 0 of 20", "north/b 0 0 0 of 20"})
	c.Commit(state.NewLate(window, apitest.Alerts(apitest.Lines(0, 2)), false, false))
	same(t, "late alerts", rows("north", ""), []string{"north/a 2 3 0 of 20", "north/b 0 0 0 of 20"})
	for query, status := range map[string]int{"region=north&node=a": 200, "node=a": 400, "node=z": 404, "region=z": 404, "region=north&node=c": 404, "cursor=1": 400} {
		caller.get(status, "/v1/network?"+query)
	}
}

func TestThePagesOfTheNetworkKeepToOneWindow(t *testing.T) {
	c := smallNetwork(t)
	caller := newCaller(t, c, 0, principal.Reader)
	var regions []string
	for next, line := "", uint32(0); line == 0 || next != ""; line += 40 {
		c.Decide([]uint32{line % 100}, nil)
		var page client.Glance
		must.Do(json.Unmarshal([]byte(caller.get(200, "/v1/network?limit=1&cursor="+next)), &page))
		regions, next = append(regions, page.Items[0].Place.Region), page.Next
	}
	if !slices.Equal(regions, []string{"north", "south", "-"}) {
		t.Error(regions)
	}
}
