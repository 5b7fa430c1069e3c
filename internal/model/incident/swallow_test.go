package incident_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// pagesFor plays an outage of some lines, each of which is polled every so many windows, on top
// of a background. It reports whether a fault that holds some of them began to page meanwhile.
func (s *scene) pagesFor(lines []uint32, poll int, background func() seen) (paged bool) {
	for window := range poll + 1 {
		w := background()
		w.clear = slices.Clone(w.clear)
		for n, line := range lines {
			if n%poll <= window {
				w.clear = append(w.clear, line)
			}
		}
		before := slices.Clone(s.saved)
		for _, change := range s.step(s.record(w)) {
			i := s.saved[change.Incident.ID-1]
			anew := int(i.ID) > len(before) || i.pages > before[i.ID-1].pages
			paged = paged || anew && i.Kind == incident.Fault && i.Paging() && slices.ContainsFunc(lines, func(line uint32) bool {
				_, holds := slices.BinarySearch(i.Members, line)
				return holds
			})
		}
	}
	return paged
}

func (s *scene) titles() (titles []string) {
	for _, i := range s.saved {
		if i.Severity == incident.Critical {
			titles = append(titles, fmt.Sprintf("%d %s: %s", i.ID, i.State, i.Headline()))
		}
	}
	return titles
}

func TestAFaultAmidBlindnessPagesAsAFault(t *testing.T) {
	for _, age := range []int{3, 70} {
		s, dark := newSmallCarrier(t), seen{blind: every(3, 0, smallCarrier/3)}
		s.play(age, dark)
		dark.clear = span(5*node, node)
		s.play(1, dark)
		s.expect("blind open critical network 4800", "fault open critical node region-1/node-5 640")
	}
}

func TestACutAmidOldBlindnessPages(t *testing.T) {
	for _, poll := range []int{1, 6, 30} {
		s, dark := newSmallCarrier(t), seen{blind: every(3, 0, smallCarrier/3)}
		s.play(70, dark)
		for window := range poll + 2 {
			dark.blind = append(dark.blind, every(poll, 5*node+window%poll, node/poll)...)
			s.play(1, dark)
		}
		if cut := s.holder(5*node + 1); cut.ID == 1 || !cut.Paging() {
			t.Errorf("polled every %d windows: %q", poll, s.titles())
		}
	}
}

func TestADeadPortPagesWhileModemsAreSwitchedOff(t *testing.T) {
	for _, poll := range []int{1, 6, 30} {
		s, random := newScene(t, 20*node), rand.New(rand.NewPCG(1, 1))
		var modems []uint32
		for _, line := range random.Perm(20*node - port) {
			modems = append(modems, uint32(port+line))
		}
		off := 3000
		s.play(46, seen{clear: modems[:off]})
		evening := func() seen {
			off += 8
			return seen{clear: modems[:off]}
		}
		for range 12 {
			s.play(1, evening())
		}
		if !s.pagesFor(span(0, port), poll, evening) || s.holder(0).Lines != port || len(s.titles()) != 2 {
			t.Errorf("polled every %d windows: %q", poll, s.titles())
		}
	}
}

func TestAStormOfSlowlyPolledPortsPagesAFewTimes(t *testing.T) {
	s := newScene(t, 2*region)
	var lines []uint32
	for n := range 100 {
		lines = append(lines, span(2*n*node, port)...)
	}
	s.pagesFor(lines, 6, func() seen { return seen{} })
	if s.play(60, seen{clear: lines}); len(s.titles()) > 12 {
		t.Errorf("%d pages", len(s.titles()))
	}
}

func TestAnOldFaultThatWasOutOfSightDoesNotPageAgain(t *testing.T) {
	for name, unseen := range map[string]seen{"blind": {blind: span(0, node)}, "deferred": {deferred: true}} {
		s := newScene(t, 10*node)
		s.play(40, seen{clear: span(0, node)})
		s.play(200, unseen)
		if s.pagesFor(span(0, node), 6, func() seen { return seen{deferred: unseen.deferred} }) {
			t.Errorf("%s: %q", name, s.titles())
		}
	}
}

// Whatever has been open for over 5 minutes, a port, node or region that dies pages.
func TestLinesThatWouldPageByThemselvesPageWhateverElseIsOpen(t *testing.T) {
	lengthy.Test(t)
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 27))
		s := newSmallCarrier(t)
		size := []int{port, port, 2 * port, node, smallRegion}[random.IntN(5)]
		first := random.IntN(smallCarrier/size) * size
		dead := span(first, size)
		others := func(lines []uint32) []uint32 {
			return slices.DeleteFunc(lines, func(line uint32) bool { return int(line) >= first && int(line) < first+size })
		}
		var modems []uint32
		for _, line := range random.Perm(smallCarrier) {
			modems = append(modems, uint32(line))
		}
		modems = others(modems)

		var standing seen
		around := []int{node, smallRegion, smallCarrier}[random.IntN(3)]
		storm := others(span(first/around*around, around))
		if random.IntN(2) == 0 {
			standing.blind = every(3, 0, smallCarrier/3)
		}
		if random.IntN(2) == 0 {
			standing.clear = storm[:len(storm)*(1+random.IntN(4))/4]
		}
		off, rate := []int{0, 300, 2000, 4500}[random.IntN(4)], []int{0, 0, 3, 8}[random.IntN(4)]
		background := func() seen {
			off += rate
			return seen{clear: slices.Concat(standing.clear, modems[:off]), blind: standing.blind}
		}
		for range 31 + random.IntN(15) {
			s.play(1, background())
		}
		if random.IntN(4) == 0 { // The storm is over, or nearly.
			standing.clear = nil
			s.play(random.IntN(25), background())
		}
		if poll := []int{1, 6, 30}[random.IntN(3)]; !s.pagesFor(dead, poll, background) {
			t.Errorf("seed %d: %d lines from %d, polled every %d windows, paged nobody: %q", seed, size, first, poll, s.titles())
		}
	}
}

// Two lines are faulty, every committee is replaced, and a line elsewhere alerts by chance as its verdicts return.
func TestAFaultNeverMergesIntoBlindness(t *testing.T) {
	s := newScene(t, 10*node)
	faulty := []uint32{0, 5 * node}
	s.play(2, seen{clear: faulty})
	s.play(3, seen{blind: span(0, 10*node)})
	s.play(1, seen{clear: span(9*node, 1), blind: span(0, 9*node)})
	for _, line := range append(faulty, 9*node) {
		if holder := s.holder(line); holder.Kind != incident.Fault || holder.Scope.Level != incident.LevelLine {
			t.Errorf("line %d is in %q", line, holder.Title())
		}
	}
}
