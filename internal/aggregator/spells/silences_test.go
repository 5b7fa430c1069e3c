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
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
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

// retireOrReturn does so to one of the first lines, and keeps its labels as an edit of the inventory does.
func (s *story) retireOrReturn(among int) {
	head, latest := s.Head(), s.Head().Newest()
	name, editor := latest.Inventory.Name(uint32(s.IntN(among))), topology.NewEditor(latest.Inventory)
	id, _ := latest.Inventory.Lookup(name)
	edit := facts.Retiring(id)
	if latest.Inventory.Active(id) {
		_, _, _ = editor.Retire(name) // It is active.
	} else {
		must.Get(editor.Add(name, topology.Place{Node: "a"}))
		edit = facts.Edit{Line: uint32(latest.Inventory.Len()), Returns: &id}
	}
	edited := must.Get(latest.Edited(editor.Build(), head.NextNumber(), head.FirstEditable(), placement.Change{}))
	s.Must(s.t, must.Get(state.NewChangeEpoch(head, state.Plan{Edited: edited, Facts: facts.EncodeEdits([]facts.Edit{edit})})))
}

func (s *story) silencedTime(q Query) (ms int64) {
	report := must.Get(ledger(s.Replica).Count(s.t.Context(), q))
	for i := range report.Len() {
		_, times := report.Row(i)
		ms += times.Silenced
	}
	return ms
}

func TestRetiringALineOrPuttingItBackChangesNoReportOfThePast(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		s := newStory(t, seed)
		for _, id := range s.Head().Current.Inventory.ActiveIDs() {
			s.Must(t, statetest.Amend(id, facts.Patch{Labels: []facts.Label{{Name: "model", Value: s.pick("a", "b")}}}))
		}
		for range 10 {
			s.decide()
			s.plannedSilence()
		}
		past := Query{From: schedule.Start(first), To: schedule.End(s.Head().Last), By: ByRegion}
		want := s.silencedTime(past)
		for range 30 {
			s.retireOrReturn(6)
			pending := s.silencedTime(past)
			s.decide()
			s.decide()
			if got := s.silencedTime(past); got != want || pending != want {
				t.Fatalf("seed %d: %d ms were silenced, and %d are after an edit, and %d once it is in force", seed, want, pending, got)
			}
		}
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

func TestAReportChargesTheMemoryOfItsSilencesWhileItCounts(t *testing.T) {
	const lines = 50_000
	inventory := topology.SyntheticInventory(lines)
	r, began := found(t, inventory, 3), schedule.Start(first)
	r.Must(t, &state.AddSilence{Silence: incident.Silence{
		From: began, Until: began.Add(time.Hour), Created: incident.Stamp{By: "ops", At: began}, Plan: incident.Plan{Listed: incident.ListOf(inventory.ActiveIDs()...)},
	}})
	decide(t, r, nil, nil, nil)
	var charged, held int64
	charging := ledger(r)
	charging.Charge = func(bytes int64) func() {
		charged, held = bytes, bytes
		return func() { held = 0 }
	}
	must.Get(charging.Count(t.Context(), Query{From: began, To: schedule.End(r.Head().Last), By: ByRegion}))
	if charged < 4*lines || charged > 16*lines || held != 0 {
		t.Errorf("%d bytes were charged, and %d still are", charged, held)
	}
}
