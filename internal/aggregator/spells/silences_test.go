package spells

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/must"
)

// plannedSilence adds one by list or label, which may recur. The naive count gets a silence by name for each of its lines.
func (s *story) plannedSilence() {
	stamp, lines := incident.Stamp{By: fmt.Sprint(s.Uint64()), At: s.now()}, s.Head().Current.Inventory
	silence := incident.Silence{Place: s.anyArea(), From: stamp.At.Add(s.ticks(40) - 20*tick), Created: stamp}
	silence.Until, silence.Every = silence.From.Add(21*tick+s.ticks(20)), time.Duration(s.IntN(2))*60*tick
	picked := lines.ActiveIDs()
	if s.IntN(2) == 0 {
		picked = slices.DeleteFunc(picked, func(id uint32) bool { return id > 0 && s.IntN(2) == 0 })
		silence.Listed = incident.ListOf(picked...)
	}
	if value := s.pick("", "A", "b"); value != "" {
		silence.Label = facts.Label{Name: "model", Value: value}
		picked = slices.DeleteFunc(picked, func(id uint32) bool { return !strings.EqualFold(s.Head().Facts.Label(id, "model"), value) })
	}
	s.Must(s.t, &state.AddSilence{Silence: silence})
	for _, id := range picked {
		named := silence
		named.Place.Line = lines.Name(id)
		s.silences[uint64(len(s.silences))] = named
	}
}

func TestReportsCountSilencesByListAndLabelAsSilencesOfEachLine(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := newStory(t, seed)
		for _, id := range s.Head().Current.Inventory.ActiveIDs() {
			s.Must(t, statetest.Amend(id, facts.Patch{Labels: []facts.Label{{Name: "model", Value: s.pick("a", "b", "B", "c")}}}))
		}
		for window := range 30 {
			if s.decide(); window%4 == 0 {
				s.plannedSilence()
			}
		}
		s.checkAll()
		s.check(s.anyQuery())
	}
}

func TestAReportDoesNotFollowASilenceThatRecursForCenturies(t *testing.T) {
	s := newStory(t, 1)
	s.decide()
	far := Query{From: s.now(), To: time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC), By: ByRegion}
	must.Get(ledger(s.Replica).Count(t.Context(), far))
	daily := incident.Silence{From: s.now(), Until: s.now().Add(time.Hour), Created: incident.Stamp{At: s.now()}, Plan: incident.Plan{Every: 24 * time.Hour}}
	s.Must(t, &state.AddSilence{Silence: daily})
	if _, err := ledger(s.Replica).Count(t.Context(), far); !errors.Is(err, ErrTooLong) {
		t.Errorf("got %v", err)
	}
	year := Query{From: s.now(), To: s.now().AddDate(0, 0, 365), By: ByRegion}
	if got := must.Get(ledger(s.Replica).Count(t.Context(), year)).Whole.Silenced; got != 16*365*time.Hour.Milliseconds() {
		t.Errorf("the next year has %d ms of silence", got)
	}
}
