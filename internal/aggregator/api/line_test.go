package api_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestALinesHistoryAgreesWithItsWindows(t *testing.T) {
	c := start(t, apitest.Options{Replicas: 1})
	random := rand.New(rand.NewPCG(1, 2))
	const line = 100
	want := map[int64]string{}
	for range 300 {
		// Most blind lines stay blind, so records store these as differences from a base.
		alerts, blind, is := []uint32{3, 700}, apitest.Lines(200+random.Uint32N(30), 400), ""
		switch random.IntN(7) {
		case 0, 1:
			alerts, is = slices.Insert(alerts, 1, line), "alert"
		case 2, 3:
			blind, is = slices.Insert(blind, 0, line), "blind"
		case 4:
			alerts, blind, is = nil, apitest.Lines(0, 960), "blind"
		}
		if window := c.Decide(alerts, blind); is != "" {
			want[window] = is
		}
	}
	spells := all(t, c.Client(principal.Reader).Spells(t.Context(), "line-100", client.Period{}))
	got := map[int64]string{}
	for _, spell := range spells {
		for window := spell.From; window <= spell.Through; window++ {
			got[window] = spell.State
		}
		if want[spell.From-1] == spell.State || (spell.PeakE > 0) != (spell.State == "alert") {
			t.Errorf("bad spell %+v", spell)
		}
	}
	same(t, "windows", got, want)

	var page client.History
	if err := json.Unmarshal([]byte(newCaller(t, c, 0, principal.Reader).get(200, "/v1/history?line=line-100&limit=2&cursor="+fmt.Sprint(spells[1].From))), &page); err != nil {
		t.Fatal(err)
	}
	same(t, "a page", page.Items, spells[2:4])
	same(t, "its cursor", page.Next, fmt.Sprint(spells[4].Through+1))
}

func TestEvidenceNamesCollectorsOnlyToOperators(t *testing.T) {
	c := withIncidents(t)
	for _, role := range []principal.Role{principal.Reader, principal.Operator} {
		caller := c.Client(role)
		recent := must.Get(caller.Evidence(t.Context(), "line-900", client.FromLatest))
		for _, evidence := range append(all(t, caller.IncidentEvidence(t.Context(), 1)), recent) {
			var verdicts []string
			for _, said := range evidence.Testimonies {
				verdicts = append(verdicts, said.Verdict)
				same(t, "named to "+string(role), said.Collector != "", role == principal.Operator)
			}
			same(t, "order, which is not the seats'", strings.Join(verdicts, " "), "outlier outlier outlier normal missing")
		}
	}
}

func TestOnlyOpeningEvidenceOutlivesItsReports(t *testing.T) {
	c := withIncidents(t)
	for range 5 {
		c.Decide(nil, nil)
	}
	reader := c.Client(principal.Reader)
	same(t, "opening", len(must.Get(reader.Evidence(t.Context(), "line-500", first+1)).Testimonies), 5)
	_, err := reader.Evidence(t.Context(), "line-500", first+2)
	fails(t, "a later window", err, client.ErrGone)
	_, err = reader.Evidence(t.Context(), "line-500", first+99)
	fails(t, "a future window", err, client.ErrNotFound)
}

func TestEvidenceFollowsALineThatWasRetiredAndAddedAgain(t *testing.T) {
	c := start(t, apitest.Options{})
	for _, lines := range []string{"line\nline-1\n", "line\nline-0\nline-1\n"} {
		c.Commit(statetest.ChangeLines(c.Head(), lines)...)
		c.Decide(nil, nil)
	}
	c.Decide(nil, nil)
	for window, want := range map[int64]error{first: nil, first + 1: client.ErrGone, first + 2: nil} {
		_, err := c.Client(principal.Reader).Evidence(t.Context(), "line-0", window)
		fails(t, fmt.Sprint("window ", window-first), err, want)
	}
}

func TestQuarantineAsksBeforeItBlindsLines(t *testing.T) {
	c := start(t, apitest.Options{})
	operator, ctx := c.Client(principal.Operator), t.Context()
	committee := c.Head().Current.Committees[0]
	var seats []string
	for _, id := range committee.Members {
		seats = append(seats, c.Head().Current.Collectors[id].Name)
	}
	quarantine := func(accept int, names ...string) (client.QuarantineResult, error) {
		return operator.Quarantine(ctx, client.QuarantineRequest{Collectors: names, Reason: "lying", AcceptBlindLines: accept})
	}
	same(t, "one of five", must.Get(quarantine(0, seats[0])), client.QuarantineResult{Quarantined: 1})

	c.Suspect(suspects.Finding{Collector: seats[4], Behaviour: suspects.Withholding, Stance: suspects.Silent},
		suspects.Finding{Collector: seats[0], Behaviour: suspects.Flooding, Stance: suspects.Contradicting})
	_, err := quarantine(0, seats[1])
	fails(t, "a second, with a third silent", err, client.ErrConflict)
	suspects := all(t, operator.Suspects(ctx))
	same(t, "marked", []bool{suspects[0].Quarantined, suspects[1].Quarantined}, []bool{false, true})

	c.Suspect()
	_, err = quarantine(len(committee.Lines)-1, seats[1], seats[2])
	fails(t, "three of five", err, client.ErrConflict)
	same(t, "so far", all(t, operator.Quarantined(ctx)), []client.Quarantined{{Collector: seats[0], Stamp: client.Stamp{By: "ana", At: c.Now()}, Reason: "lying"}})
	same(t, "accepted", must.Get(quarantine(len(committee.Lines), seats[1], seats[2])), client.QuarantineResult{Quarantined: 3, BlindLines: len(committee.Lines)})
	same(t, "released", must.Get(operator.Release(ctx, seats[0], seats[1])).Quarantined, 1)
	same(t, "status", must.Get(operator.Status(ctx)).Quarantined, 1)
}

func TestALineIsBlindInLostWindows(t *testing.T) {
	c := start(t, apitest.Options{Replicas: 1})
	first := c.Decide(nil, nil)
	c.Commit(&state.Lose{Through: first + 5})
	c.Decide(nil, nil)
	c.Commit(&state.Lose{Through: first + 9})
	var got [][2]int64
	for _, spell := range all(t, c.Client(principal.Reader).Spells(t.Context(), "line-100", client.Period{})) {
		same(t, "state", spell.State, "blind")
		got = append(got, [2]int64{spell.From - first, spell.Through - first})
	}
	same(t, "spells", got, [][2]int64{{7, 9}, {1, 5}})
}

func TestALineIsNotBlindWhileItIsOutOfTheInventory(t *testing.T) {
	c := start(t, apitest.Options{Replicas: 1})
	dark := func() int64 { // A window with every line blind, and two that are lost.
		window := c.Decide(nil, c.Head().Current.Inventory.ActiveIDs())
		c.Commit(&state.Lose{Through: window + 2})
		c.Decide(nil, nil)
		return window
	}
	change := func(lines string) {
		c.Commit(statetest.ChangeLines(c.Head(), lines)...)
		c.Decide(nil, nil)
	}
	dark()
	change("line\nline-1\nnew\n")
	watched := dark()
	change("line\nline-1\n")
	dark()
	spells := all(t, c.Client(principal.Reader).Spells(t.Context(), "new", client.Period{}))
	same(t, "states", statesOf(spells), "unwatched blind unwatched")
	if len(spells) == 3 && (spells[1].From != watched || spells[1].Through != watched+2) {
		t.Errorf("it was blind in %+v, want only from window %d to %d", spells, watched, watched+2)
	}
}

func statesOf(spells []client.Spell) string {
	var states []string
	for _, spell := range spells {
		states = append(states, spell.State)
	}
	return strings.Join(states, " ")
}

func TestATimeWithoutARecordOfALineDoesNotReadAsHealthy(t *testing.T) {
	c := start(t, apitest.Options{Replicas: 1})
	begun, reader := c.Head().Schedule.Start(first), c.Client(principal.Reader)
	states := func(line string, from, to time.Duration) string {
		return statesOf(all(t, reader.Spells(t.Context(), line, client.Period{From: begun.Add(from), To: begun.Add(to)})))
	}
	for range 5 {
		c.Decide(nil, nil)
	}
	c.Commit(statetest.ChangeLines(c.Head(), "line\nline-1\nnew\n")...)
	for range 10 {
		c.Decide(nil, nil)
	}
	for range 2 { // The second time, the epochs are known.
		same(t, "before the cluster", states("line-1", -48*time.Hour, -24*time.Hour), "unwatched")
		same(t, "since it began", states("line-1", 0, time.Hour), "")
		same(t, "before the line was added", states("new", 0, 30*time.Second), "unwatched")
		same(t, "before both", states("new", -time.Hour, time.Hour), "unwatched")
		same(t, "after it was retired", states("line-2", 100*time.Second, time.Hour), "unwatched")
		same(t, "tomorrow", states("line-1", 24*time.Hour, 48*time.Hour), "unknown")
	}
	c.Commit(&state.Retain{Windows: 3})
	for range 3 {
		c.Track()
		c.Decide(nil, nil)
	}
	same(t, "expired", states("line-1", -time.Hour, time.Hour), "unknown unwatched")
}
