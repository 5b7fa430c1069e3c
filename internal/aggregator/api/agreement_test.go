package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAGraphHasTheSpellsOfItsLinesHistory(t *testing.T) {
	c := start(t, apitest.Options{Replicas: 1})
	c.Commit(&state.Retain{Windows: 3})
	for range 30 {
		c.Decide([]uint32{7}, nil)
	}
	reader := c.Client(principal.Reader)
	graph := must.Get(reader.Graph(t.Context(), "line-7", ""))
	same(t, "the spells", graph.Spells, all(t, reader.Spells(t.Context(), "line-7", client.Period{From: graph.From})))
	for _, from := range []time.Time{graph.From, time.Unix(0, 0), time.Unix(-1e9, 0)} {
		var states []string
		for _, spell := range all(t, reader.Spells(t.Context(), "line-7", client.Period{From: from})) {
			states = append(states, spell.State)
		}
		same(t, from.String(), states, []string{"alert", "unknown", "unwatched"})
	}
}

func TestNoReplicaShowsFewerLateAlertsThanAnotherHas(t *testing.T) {
	for _, part := range []string{"late/so-far", "late/addendum", "lines"} {
		c := start(t, apitest.Options{})
		window := c.Head().Last + 1
		add := func(line uint32, final bool) *state.Extend {
			return &state.Extend{Late: *state.NewLate(window, apitest.Alerts([]uint32{line}), final, false), Listed: int(line)}
		}
		c.Commit(state.NewDecide(window, 1, nil, nil, apitest.Lines(0, 5), 0), &state.AppendRecord{Window: window})
		if part == "late/addendum" {
			c.Commit(state.NewConclude(add(0, true), []uint32{0}))
		} else {
			c.Commit(add(0, false))
		}
		c.Commit(add(1, false))
		c.Replicas[0].Set(apitest.CutOff)
		c.Commit(add(2, false))
		reader, path := newCaller(t, c, 0, principal.Reader), fmt.Sprintf("/v1/windows/%d/%s", window, part)
		reader.get(http.StatusServiceUnavailable, path)
		reader.get(http.StatusOK, path+"?stale=true")
		c.Replicas[0].Set(apitest.Behind)
		same(t, part, reader.get(http.StatusOK, path), newCaller(t, c, 1, principal.Reader).get(http.StatusOK, path))

		c.Replicas[0].Set(apitest.Healthy)
		c.Commit(state.NewConclude(add(3, true), nil))
		c.Replicas[0].Set(apitest.CutOff)
		reader.get(http.StatusOK, path) // What is final needs no majority.
	}
}

func threeFaultyLines(t *testing.T) *apitest.Cluster {
	const file = "line,region,node,port\nL0,north,OLT-1,1/2\nL1,north,OLT-1,1/2\nL2,north,OLT-1,1/2\nL3,,,\nL4,north,OLT-2,1/2\n"
	c := apitest.New(t, apitest.Options{Replicas: 1, Inventory: must.Get(topology.ReadInventory(strings.NewReader(file), nil))})
	c.Decide([]uint32{0, 1, 2}, []uint32{4})
	c.Track()
	return c
}

func TestEveryFilterTakesWhatOtherViewsShowOrTake(t *testing.T) {
	reader := threeFaultyLines(t).Client(principal.Reader)
	for _, query := range []client.LineQuery{{Region: "-"}, {Node: "-"}, {Port: "-"}} {
		same(t, fmt.Sprint(query), all(t, reader.Inventory(t.Context(), query)), []client.Line{{Line: "L3"}})
	}
	for _, path := range []string{"north / OLT-1 / 1/2", "olt-1/1/2", "north / olt-1 /"} {
		same(t, "lines in "+path, len(all(t, reader.Inventory(t.Context(), client.LineQuery{Search: path}))), 3)
		same(t, "incidents in "+path, len(all(t, reader.Incidents(t.Context(), client.IncidentQuery{Search: path}))), 1)
	}
	same(t, "rows", len(all(t, reader.Report(t.Context(), client.ReportQuery{Within: client.Place{Line: " l1"}}))), 1)
}

func TestAFilterThatIsNotEncodedIsRefusedAndNotDropped(t *testing.T) {
	reader := newCaller(t, threeFaultyLines(t), 0, principal.Reader)
	for _, path := range []string{"inventory?search=50%", "inventory?label=cable=a;b", "report?node=a;b", "events?after=%1"} {
		reader.get(http.StatusBadRequest, "/v1/"+path)
	}
}

func TestAnIncidentHasALineOnceThoughItWasRetiredAndPutBack(t *testing.T) {
	c := threeFaultyLines(t)
	editor := c.Client(principal.Editor)
	retire, put := client.InventoryEdit{Retire: []string{"L2"}, AcceptRisks: true}, client.InventoryEdit{Put: []client.LinePut{{Line: "L2"}}}
	for step, edit := range []client.InventoryEdit{retire, put, retire, put} {
		must.Get(editor.EditInventory(t.Context(), edit))
		for range 5 {
			faulty, lines := []uint32{0, 1}, c.Head().Current.Inventory
			if id, _ := lines.Lookup("L2"); lines.Active(id) {
				faulty = append(faulty, id)
			}
			c.Decide(faulty, nil)
			c.Track()
		}
		lines := all(t, editor.IncidentLines(t.Context(), 1))
		same(t, "lines", len(lines), 3)
		same(t, "affected", lines[2].Affected, step%2 == 1)
		same(t, "ever", all(t, editor.IncidentPlaces(t.Context(), 1, "port"))[0].EverLines, 3)
	}
}

func TestEvidenceDoesNotClaimThatABlindLineHadReports(t *testing.T) {
	c := threeFaultyLines(t)
	for range 5 {
		c.Decide(nil, nil)
	}
	if _, err := c.Client(principal.Reader).Evidence(t.Context(), "L4", apitest.First); err == nil || !strings.Contains(err.Error(), "may have sent none") {
		t.Error(err)
	}
}
