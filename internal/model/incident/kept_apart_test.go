package incident_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// playUnder plays some windows under silences, as a leader would.
func (s *scene) playUnder(silences []incident.Silence, windows int, w seen) {
	for range windows {
		now := schedule.End(s.window + 1)
		s.tracker.Heed(silences, now, s.epoch.Inventory)
		s.silences = incident.InForce(silences, now)
		s.play(1, w)
		for _, mark := range s.tracker.NewMutes() {
			s.muted[mark.Incident] = mark.Muted.By != 0
		}
	}
}

// silenceFor starts one now.
func (s *scene) silenceFor(windows int, place incident.Place, plan incident.Plan) incident.Silence {
	from := schedule.End(s.window)
	return incident.Silence{ID: 1, Place: place, From: from, Until: from.Add(time.Duration(windows) * schedule.Window), Plan: plan}
}

// Each port has too few lines for a page, and each its own silence, cover or none.
func TestWhateverKeepsACutsPortsApartOnlyDelaysItsPage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 79))
		s, together := newCarrier(t, 10*node, []string{"{}", "ticket_after: 10m"}[seed%2]), seed%4 < 3
		var silences []incident.Silence
		for n := range 3 {
			plan := incident.Plan{UpTo: time.Duration(random.IntN(2)*(1+random.IntN(90))) * schedule.Window}
			silence := s.silenceFor(1+random.IntN(100), incident.Place{Node: "node-0", Port: fmt.Sprint("port-", n)}, plan)
			if silence.ID += uint64(n); random.IntN(4) > 0 {
				silences = append(silences, silence)
			}
		}
		var cut seen
		for n := range 3 {
			cut.clear = append(cut.clear, span(n*port, 4)...)
			s.playUnder(silences, map[bool]int{true: random.IntN(10), false: 120}[together], cut)
			if !together { // A line whose cover has just ended counts with those that fail then.
				s.playUnder(silences, 30, cut)
			}
		}
		s.playUnder(silences, 130, cut)
		if heard := s.heard(); together != slices.Equal(heard, []string{"node region-0/node-0"}) || !together && len(heard) > 0 {
			t.Errorf("seed %d: %q are heard of %q", seed, heard, s.titles())
		}
	}
}

func TestLinesThatAreBlindAfterTheirSecondRebootStayCoveredWhileTheyWork(t *testing.T) {
	for works, pages := range map[bool]int{true: 0, false: 1} {
		s, modems := newScene(t, 10*node), span(0, port)
		wave := []incident.Silence{s.silenceFor(7, incident.Place{Node: "node-0"}, incident.Plan{UpTo: 40 * time.Second})}
		s.playUnder(wave, 3, seen{clear: modems})
		for range 45 {
			s.tracker.Heed(wave, schedule.End(s.window+1), s.epoch.Inventory)
			w := s.record(seen{blind: modems})
			w.Paused = func(asked lineset.Set) lineset.Set { return asked.Where(func(uint32) bool { return works }) }
			s.step(w)
		}
		if s.playUnder(wave, 20, seen{}); s.pages() != pages {
			t.Errorf("they work: %t, and the incidents are %q", works, s.titles())
		}
	}
}

func TestLinesThatWorkLeavesDownGetTheirTicketsAfterTicketAfter(t *testing.T) {
	s := newCarrier(t, 10*node, "ticket_after: 5m")
	work, left := []incident.Silence{s.silenceFor(15, incident.Place{Node: "node-0"}, incident.Plan{})}, seen{clear: []uint32{0, port}}
	tickets := func() (n int) {
		for _, i := range s.saved {
			if i.State == incident.Open && !s.muted[i.ID] {
				n++
			}
		}
		return n
	}
	s.playUnder(work, 12, seen{clear: span(0, node)})
	if s.playUnder(work, 18, left); tickets() != 0 {
		t.Errorf("within 5 minutes: %q", s.titles())
	}
	if s.playUnder(work, 1, left); tickets() != 2 || len(s.heard()) > 0 {
		t.Errorf("after 5 minutes: %q", s.titles())
	}
}

func TestRetiringLinesUnderASilenceByLabelPagesNobody(t *testing.T) {
	s, cable := newScene(t, 10*node), span(0, 20)
	s.label("{}", map[string][]uint32{"cable=K1": cable})
	work := []incident.Silence{s.silenceFor(700, incident.Place{}, incident.Plan{Label: facts.Label{Name: "cable", Value: "K1"}})}
	s.playUnder(work, 10, seen{clear: cable})
	var edits []facts.Edit
	for _, line := range cable {
		edits = append(edits, facts.Retiring(line))
	}
	s.labels = must.Get(s.labels.Amend(facts.NewIndex(s.labels), 1, slices.Values(edits))).Table
	if s.playUnder(work, 10, seen{clear: cable}); len(s.heard()) > 0 {
		t.Errorf("%q", s.titles())
	}
}

func TestASilencesListFollowsItsLinesByTheirNames(t *testing.T) {
	for seed := range uint64(20) {
		random, inventory := rand.New(rand.NewPCG(seed, 79)), topology.SyntheticInventory(400)
		listed := incident.ListOf(every(1+random.IntN(3), 0, 2+random.IntN(120))...)
		silences := []incident.Silence{{ID: 1, Plan: incident.Plan{Listed: listed}}}
		index, names := incident.IndexSilences(silences), map[string]bool{}
		for line := range listed.All {
			names[inventory.Name(line)] = true
		}
		for range 30 {
			editor, line := topology.NewEditor(inventory), uint32(random.IntN(6))
			if id, _ := inventory.Lookup(inventory.Name(line)); inventory.Active(id) {
				_, _, _ = editor.Retire(inventory.Name(line)) // It is active.
			} else {
				must.Get(editor.Add(inventory.Name(line), inventory.Place(line)))
			}
			inventory = editor.Build()
			silenced, heirs := index.Lines(inventory, nil), listed.Heirs(inventory)
			for id := range uint32(inventory.Len()) {
				want := names[inventory.Name(id)]
				answers := []bool{listed.Has(id) || slices.Contains(heirs, id), silences[0].HoldsLine(inventory, nil, id)}
				if inventory.Active(id) {
					answers = append(answers, silenced.Has(id), index.Cover(lineset.SetOf(id), inventory, nil).By != 0)
				}
				if slices.Contains(answers, !want) {
					t.Fatalf("seed %d: %s, as %d, is listed: %t. The answers are %v", seed, inventory.Name(id), id, want, answers)
				}
			}
		}
	}
}

func TestAPortWhosePauseOutlastsAStormsRepairDoesNotPageAgain(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(3, seen{clear: span(0, 10*node)})
	for range 60 {
		w := s.record(seen{blind: span(0, port)})
		w.Paused = func(asked lineset.Set) lineset.Set { return asked }
		s.step(w)
	}
	s.play(30, seen{})
	s.expectPages(1)
}

func TestModemsThatAlertAndGoBlindOneByOneDoNotAddUpToAPage(t *testing.T) {
	s := newScene(t, 10*node)
	var gone []uint32
	for n := range 14 {
		next := span(n%4*port+n/4, 1)
		s.play(2, seen{clear: next, blind: gone})
		gone = append(gone, next...)
	}
	s.play(20, seen{blind: gone})
	s.expectPages(0)
}

func TestAnOutagePagesAfterItsSilenceThoughSomeOfItsLinesHaveGoneBlind(t *testing.T) {
	for blind := range 5 {
		s, cut := newScene(t, 10*node), slices.Concat(span(0, 4), span(port, 4), span(2*port, 4))
		silences := []incident.Silence{s.silenceFor(20, incident.Place{Node: "node-0", Port: "port-0"}, incident.Plan{})}
		s.playUnder(silences, 8, seen{clear: cut})
		s.playUnder(silences, 30, seen{clear: cut, blind: span(port, blind)})
		if heard := s.heard(); !slices.Equal(heard, []string{"node region-0/node-0"}) {
			t.Errorf("with %d blind lines, %q page of %q", blind, heard, s.titles())
		}
	}
}
