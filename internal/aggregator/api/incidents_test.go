package api_test

import (
	"bufio"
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

// withIncidents has a cut port (lines 0 to 47) as incident 1, and line-500 as incident 2.
func withIncidents(t *testing.T) *apitest.Cluster {
	c := start(t, apitest.Options{})
	c.Decide(apitest.Lines(0, 48), nil)
	c.Decide(append(apitest.Lines(0, 48), 500), nil)
	c.Track()
	return c
}

func TestIncidentsAreFilteredAndSearched(t *testing.T) {
	c := withIncidents(t)
	reader := c.Client(principal.Reader)
	for want, queries := range map[string][]client.IncidentQuery{
		"[2 1]": {{}, {States: []string{"live"}}, {Kind: "fault"}},
		"[1]":   {{Severity: "critical"}, {Line: "line-47"}, {Search: "48 LINES"}, {Period: client.Period{To: c.Now().Add(-5 * time.Second)}}},
		"[2]":   {{Search: "line-500"}},
		"[]":    {{States: []string{"resolved", "merged"}}, {Kind: "blind"}, {Line: "line-48"}},
	} {
		for _, query := range queries {
			var ids []uint64
			for _, i := range all(t, reader.Incidents(t.Context(), query)) {
				ids = append(ids, i.ID)
			}
			same(t, fmt.Sprintf("%+v", query), fmt.Sprint(ids), want)
		}
	}
	curl := newCaller(t, c, 0, principal.Reader)
	if one := curl.get(200, "/v1/incidents?limit=1"); !strings.HasSuffix(one, `"next":"2"}`+"\n") {
		t.Errorf("the first page is %s", one)
	}
	if two := curl.get(200, "/v1/incidents?limit=1&cursor=2"); !strings.Contains(two, `"id":1`) || strings.Contains(two, "next") {
		t.Errorf("the last page is %s", two)
	}
}

func TestALargeIncidentsLinesArePaged(t *testing.T) {
	c := start(t, apitest.Options{Inventory: topology.SyntheticInventory(2880)})
	c.Decide(apitest.Lines(0, 2880), nil)
	c.Track()
	lines := all(t, c.Client(principal.Reader).IncidentLines(t.Context(), 1))
	same(t, "count", len(lines), 2880)
	for i, line := range lines {
		same(t, "line", line, client.IncidentLine{Line: fmt.Sprint("line-", i), Affected: true, Place: client.Place{
			Region: "region-0", Node: fmt.Sprint("node-", i/960), Port: fmt.Sprint("port-", i%960/48), Line: fmt.Sprint("line-", i),
		}})
	}

	for range 6 {
		c.Decide(apitest.Lines(1500, 2700), nil)
		c.Track()
	}
	affected := all(t, c.Client(principal.Reader).AffectedLines(t.Context(), 1))
	same(t, "affected", affected, lines[1500:2700])
}

func TestOperatorsActsAreRecordedWithWhoAndWhen(t *testing.T) {
	c := withIncidents(t)
	c.Replicas[1].Set(apitest.Behind)
	operator, ctx := c.Client(principal.Operator).Pin(c.Replicas[1].Address), t.Context()
	window := must.Get(operator.Raw(ctx, "/v1/windows/latest"))
	stamp := client.Stamp{By: "ana", At: c.Now()}

	same(t, "acknowledged", must.Get(operator.Acknowledge(ctx, 1)).Acknowledged, &stamp)
	cut := must.Get(operator.AddNote(ctx, 1, "crew <sent>"))
	same(t, "notes", cut.Notes, []client.Note{{Stamp: stamp, Text: "crew <sent>"}})

	silence := must.Get(operator.AddSilence(ctx, client.SilenceRequest{Place: cut.Place, Seconds: 3600, Reason: "splicing"}))
	same(t, "silence", silence, client.Silence{ID: 1, State: "active", Place: cut.Place, From: stamp.At, Until: stamp.At.Add(time.Hour), Reason: "splicing", Created: stamp})
	same(t, "silenced", must.Get(operator.Incident(ctx, 1)).SilencedBy, 1)
	same(t, "elsewhere", must.Get(operator.Incident(ctx, 2)).SilencedBy, 0)
	same(t, "the window", must.Get(operator.Raw(ctx, "/v1/windows/latest")), window)

	same(t, "lifted", must.Get(operator.LiftSilence(ctx, 1)).Lifted, &stamp)
	same(t, "in force", len(all(t, operator.Silences(ctx, false))), 0)
	same(t, "kept", all(t, operator.Silences(ctx, true))[0].State, "lifted")

	types := func(events []client.Event) (names []string) {
		for _, e := range events {
			names = append(names, e.Type)
		}
		return names
	}
	same(t, "its events", types(all(t, operator.IncidentEvents(ctx, 1))), []string{"noted", "acknowledged", "opened"})
	same(t, "resumed events", types(all(t, operator.Events(ctx, 2))), []string{"acknowledged", "noted", "silenced", "unsilenced"})
}

func TestTheEventStreamResumesAndEndsOnRevocation(t *testing.T) {
	c := withIncidents(t)
	response := newCaller(t, c, 0, principal.Reader).with("Accept", "text/event-stream").with("Last-Event-ID", "1").open(http.MethodGet, "/v1/events", "")
	defer response.Body.Close()
	rows := bufio.NewScanner(response.Body)
	nextID := func() string {
		for rows.Scan() {
			if id, ok := strings.CutPrefix(rows.Text(), "id: "); ok {
				return id
			}
		}
		return "the end"
	}
	operator := c.Client(principal.Operator)
	same(t, "first", nextID(), "2")
	must.Get(operator.Acknowledge(t.Context(), 1))
	same(t, "live", nextID(), "3")
	c.Commit(&state.Revoke{Role: principal.Reader, Name: "ana"})
	colleague(t, c, principal.Operator).expect(200, http.MethodPost, "/v1/incidents/2/acknowledge", "")
	same(t, "after revocation", nextID(), "the end")
}

func TestExpiredEventsAreNotSkippedInSilence(t *testing.T) {
	c := withIncidents(t)
	expire := state.NewTrack(first+1, c.Decide(nil, nil), nil)
	expire.Expire = c.Now()
	c.Commit(expire)
	reader := c.Client(principal.Reader)
	_, err := reader.EventsAfter(t.Context(), 1, 0)
	fails(t, "resuming", err, client.ErrGone)
	same(t, "from the oldest kept", len(all(t, reader.Events(t.Context(), 0))), 0)
}

func TestAnAcknowledgementOfAMergedIncidentIsRefused(t *testing.T) {
	c := start(t, apitest.Options{})
	c.Decide([]uint32{0, 500}, nil)
	c.Decide(append(apitest.Lines(0, 48), apitest.Lines(480, 528)...), nil)
	c.Track()
	operator := c.Client(principal.Operator)
	same(t, "merged into", must.Get(operator.Incident(t.Context(), 2)).MergedInto, 1)
	_, err := operator.Acknowledge(t.Context(), 2)
	if fails(t, "its acknowledgement", err, client.ErrConflict); !strings.Contains(fmt.Sprint(err), "incident 1") {
		t.Errorf("%v does not name the survivor", err)
	}
}
