package api_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// withLateAlert has line 1 alerting, 2 and 3 blind, 3 to 5 undecided, and 5 alerting late.
func withLateAlert(t *testing.T) (*apitest.Cluster, int64) {
	c := start(t, apitest.Options{Replicas: 1})
	c.Commit(state.NewDecide(first, 1, apitest.Alerts([]uint32{1}), []uint32{2, 3}, []uint32{3, 4, 5}, 4), &state.AppendRecord{Window: first},
		state.NewLate(first, apitest.Alerts([]uint32{5}), false, false))
	return c, first
}

func TestAWindowsLinesAreListedOnceEach(t *testing.T) {
	c, window := withLateAlert(t)
	for query, want := range map[[2]string]string{
		{"", ""}:          "line-5 late, line-1 alert, line-3 undecided, line-4 undecided, line-2 blind",
		{"", " LINE-2 "}:  "line-2 blind",
		{"alerts", ""}:    "line-1 alert",
		{"late", ""}:      "line-5 late",
		{"undecided", ""}: "line-5 late, line-3 undecided, line-4 undecided",
		{"blind", ""}:     "line-5 late, line-3 undecided, line-4 undecided, line-2 blind",
	} {
		var got []string
		for _, l := range all(t, c.Client(principal.Reader).SearchLines(t.Context(), window, query[0], query[1])) {
			got = append(got, l.Line+" "+l.State)
		}
		same(t, fmt.Sprint(query), strings.Join(got, ", "), want)
	}
	var page client.WindowLines
	must.Do(json.Unmarshal([]byte(newCaller(t, c, 0, principal.Reader).get(200, fmt.Sprintf("/v1/windows/%d/lines", window))), &page))
	same(t, "counts", []any{page.UndecidedLines, page.LateAlerts, page.LateFinal}, []any{3, 1, false})

	dark := c.Decide(nil, apitest.Lines(0, 960))
	same(t, "all blind", len(all(t, c.Client(principal.Reader).SearchLines(t.Context(), dark, "blind", ""))), 960)
}

func TestHistoryTellsLateAlertsAndUndecidedLines(t *testing.T) {
	c, window := withLateAlert(t)
	for range 2 {
		for line, want := range map[string]string{"line-2": "blind false false", "line-4": "blind true false", "line-5": "alert false true"} {
			spell := all(t, c.Client(principal.Reader).Spells(t.Context(), line, client.Period{}))[0]
			same(t, line, fmt.Sprint(spell.State, " ", spell.Undecided, spell.Late), want)
		}
		if len(c.Head().Open) > 0 {
			c.Commit(state.NewLate(window, nil, true, true))
		}
	}
}

func TestALineIsFoundThoughItsNameIsTypedLoosely(t *testing.T) {
	lines := topology.NewBuilder(nil)
	for _, name := range []string{"Oslo-1", "twin", "TWIN"} {
		must.Get(lines.Add(name, topology.Place{}))
	}
	c := start(t, apitest.Options{Inventory: lines.Build(), Replicas: 1})
	c.Decide([]uint32{0, 2}, nil)
	for typed, want := range map[string]string{" oslo-1\t": "Oslo-1", "twin ": "twin", "TWIN": "TWIN", "Twin": "", "oslo": ""} {
		found, err := c.Client(principal.Reader).Evidence(t.Context(), typed, client.FromLatest)
		if found.Line != want || (err != nil) != (want == "") {
			t.Errorf("%q found %q, %v", typed, found.Line, err)
		}
	}
}

func TestTheWorstIncidentsComeFirstAndSayWhatIsLeft(t *testing.T) {
	c := start(t, apitest.Options{Inventory: topology.SyntheticInventory(9600), Replicas: 1})
	node, port := apitest.Lines(0, 200), apitest.Lines(960, 1008)
	c.Decide(apitest.Lines(5000, 5012), nil)
	c.Decide(append(node, apitest.Lines(5000, 5012)...), nil)
	c.Decide(append(append(node, port...), 9000), nil)
	for range 6 {
		c.Decide(append(append(node, port[:7]...), 9000), nil)
	}
	c.Track()
	var got []string
	for _, i := range all(t, c.Client(principal.Reader).Incidents(t.Context(), client.IncidentQuery{WorstFirst: true})) {
		count, _, _ := strings.Cut(i.Title, " faulty")
		got = append(got, count)
	}
	same(t, "order", got, []string{"200 lines", "7 lines", "1 line", "0 lines"})
}
