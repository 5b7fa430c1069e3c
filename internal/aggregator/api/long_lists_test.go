package api_test

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAnyNumberOfLinesCanBeAccepted(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"L", strings.Repeat("<long>", 10)} {
		names := make([]string, state.MaxAccepted+1)
		for n := range names {
			names[n] = fmt.Sprint(prefix, n)
		}
		lines := must.Get(topology.ReadInventory(strings.NewReader("line\n"+strings.Join(names, "\n")), nil))
		c := start(t, apitest.Options{Inventory: lines, Replicas: 1})
		must.Do(c.Client(principal.Operator).Accept(t.Context(), client.Acceptance{Lines: names}))
		accepted := 0
		for _, a := range c.Head().Accepted {
			accepted += len(a.Lines)
		}
		same(t, "the accepted lines", accepted, len(names))
	}
}

func TestThousandsOfIncidentsAreListedInOrder(t *testing.T) {
	t.Parallel()
	lines, storm := incidentstest.Cabinets(3500)
	c := start(t, apitest.Options{Inventory: lines, Replicas: 1})
	c.Decide(storm, nil)
	c.Track()
	id := func(i client.Incident) string { return fmt.Sprint(i.ID) }
	var want []string
	for n := range incident.ID(3499) {
		want = append(want, fmt.Sprint(n+1))
	}
	slices.Reverse(want) // They are all alike, so the newest is the worst.
	for _, order := range []string{"newest", "worst"} {
		same(t, order, paged(t, c, "/v1/incidents?limit=900&order="+order, id, func(int) {}), want)
	}
	same(t, "one node's", paged(t, c, "/v1/incidents?node=n1", id, func(int) {}), want[len(want)-1:])
}

func TestAPageOfLinesWithLongLabelsIsShort(t *testing.T) {
	t.Parallel()
	c := start(t, apitest.Options{Replicas: 1})
	var patch facts.Patch
	for n := range 8 {
		patch.Labels = append(patch.Labels, facts.Label{Name: fmt.Sprint("note", n), Value: strings.Repeat("x", 1000)})
	}
	for line := range uint32(400) {
		c.Commit(statetest.Amend(line, patch))
	}
	const path = "/v1/inventory?limit=10000"
	if size := len(newCaller(t, c, 0, principal.Reader).get(200, path)); size > 1200<<10 {
		t.Errorf("the first page has %d bytes", size)
	}
	names := paged(t, c, path, func(l client.Line) string { return l.Line }, func(int) {})
	same(t, "the lines", len(slices.Compact(names)), 960)
}

func TestAPageOfLongEventsIsShort(t *testing.T) {
	t.Parallel()
	const acts = 600
	c := start(t, apitest.Options{Replicas: 1})
	for range acts {
		c.Commit(state.NewRecorded(state.Act{Type: incident.EventChanged, By: "ops", Text: "edited lines", Detail: strings.Repeat("x", 4000)}))
	}
	for _, path := range []string{"/v1/events?limit=10000", "/v1/activity?limit=10000"} {
		if size := len(newCaller(t, c, 0, principal.Operator).get(200, path)); size > 1200<<10 {
			t.Errorf("the first page of %s has %d bytes", path, size)
		}
	}
	operator := c.Client(principal.Operator)
	for _, events := range []iter.Seq2[client.Event, error]{operator.Events(t.Context(), 0), operator.Activity(t.Context())} {
		read := 0
		for _, err := range events {
			must.Do(err)
			read++
		}
		same(t, "the events", read, acts)
	}
}

func TestKnownIssueAPageOfIncidentsWithLongNotesIsLong(t *testing.T) {
	t.Parallel()
	c := start(t, apitest.Options{Replicas: 1})
	var faulty []uint32
	for port := range uint32(20) {
		faulty = append(faulty, 48*port)
	}
	for range 2 {
		c.Decide(faulty, nil)
	}
	c.Track()
	for id := range incident.ID(len(faulty)) {
		for n := range 28 {
			note := incident.Note{Stamp: incident.Stamp{By: "ops", At: c.Now()}, Text: fmt.Sprint(n, strings.Repeat("x", 4000))}
			c.Commit(&state.AddNote{Incident: id + 1, Note: note})
		}
	}
	size := len(newCaller(t, c, 0, principal.Reader).get(200, "/v1/incidents?limit=10000"))
	knownbug.Shows(t, size > 2<<20, "the first page has %d bytes", size)
}
