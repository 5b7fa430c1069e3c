package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestOnlyWindowsFromTheFirstAnnexOnCountOffLines(t *testing.T) {
	c := start(t, apitest.Options{})
	earlier := c.Decide(nil, nil)
	for i, annex := range []wire.Annex{{}, {Off: []uint32{2}}} {
		window := earlier + 1 + int64(i)
		c.Commit(state.NewDecide(window, 1, nil, nil, nil, 0).With(annex), &state.AppendRecord{Window: window})
	}
	reader := newCaller(t, c, 0, principal.Reader)
	for _, part := range []string{"", "/set"} {
		for i, want := range []string{`,"alerts"`, `"off_lines":0,"place_alerts":0,"alerts"`, `"off_lines":1,"place_alerts":0,`} {
			got := reader.get(http.StatusOK, windowPath(earlier+int64(i))+part)
			if !strings.Contains(got, want) || strings.Contains(got, "off_lines") != (i > 0) || strings.Contains(got, "annex_digest") != (i == 2 && part == "") {
				t.Errorf("window %d%s is %s", i, part, got)
			}
		}
	}
	same(t, "off", reader.get(http.StatusOK, windowPath(earlier+2)+"/off"), `{"window":179900002,"all":false,"lines":["line-2"]}`+"\n")
}

func TestAWindowsPlacesReadTheSameOnceTheyAreEditedAway(t *testing.T) {
	c := threeFaultyLines(t)
	window := c.Head().Last + 1
	annex := wire.Annex{Places: []wire.PlaceAlert{{Place: wire.DegradedPort(0).Dead(), E: 8}, {Place: wire.DegradedNode(1), E: 8}}}
	c.Commit(state.NewDecide(window, 1, nil, nil, nil, 0).With(annex), &state.AppendRecord{Window: window})
	editor := c.Client(principal.Editor)
	must.Get(editor.EditInventory(t.Context(), client.InventoryEdit{Retire: []string{"L0", "L1", "L2"}, AcceptRisks: true}))
	c.Decide(nil, nil)
	c.Decide(nil, nil)
	same(t, "lines left", c.Head().Current.Inventory.Count(), 2)
	reader := newCaller(t, c, 0, principal.Reader)
	same(t, "places", reader.get(http.StatusOK, windowPath(window)+"/places"), `{"window":179900001,"places":[`+
		`{"level":"port","name":"north/OLT-1/1/2","region":"north","node":"OLT-1","port":"1/2","trouble":"dead","e":32},`+
		`{"level":"node","name":"north/OLT-2","region":"north","node":"OLT-2","port":"","trouble":"degraded","e":32}]}`+"\n")
	same(t, "the client's", must.Get(editor.Places(t.Context(), window)).Places[0].Port, "1/2")
	same(t, "a calm window's", len(must.Get(editor.Places(t.Context(), window+1)).Places), 0)
}
