package incident_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// ways are the two in which lines can be down.
var ways = map[incident.Kind]func([]uint32) seen{
	incident.Fault: func(lines []uint32) seen { return seen{clear: lines} },
	incident.Blind: func(lines []uint32) seen { return seen{blind: lines} },
}

// oneByOne fails lines almost 6 minutes apart, beside some that are down already. It returns how many it took to page, or 0.
func (s *scene) oneByOne(kind incident.Kind, down, lines []uint32) int {
	before := s.pages()
	for n := range lines {
		if s.play(35, ways[kind](slices.Concat(down, lines[:n+1]))); s.pages() > before {
			return n + 1
		}
	}
	return 0
}

func shuffled(lines []uint32, seed uint64) []uint32 {
	rand.New(rand.NewPCG(seed, 9)).Shuffle(len(lines), func(a, b int) { lines[a], lines[b] = lines[b], lines[a] })
	return lines
}

func TestAPlaceThatDiesLineByLinePagesAndEnds(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		kind          incident.Kind
		lines, within int
		scope         string
	}{
		{incident.Fault, 16, 10, "port r/n0/p0"}, {incident.Blind, 16, 10, "port r/n0/p0"},
		{incident.Fault, 128, 10, "node r/n0"}, {incident.Blind, 128, 32, "node r/n0"},
	} {
		s, lines := newSmallPortsOf(t, 16, 8), shuffled(span(0, test.lines), 1)
		took := s.oneByOne(test.kind, nil, lines[:test.within])
		if took != test.within {
			t.Errorf("%+v: it paged after %d lines", test, took)
			continue
		}
		if got := s.holder(lines[0]); got.Scope.String() != test.scope || got.Lines != took || got.Kind != test.kind {
			t.Errorf("%+v: its first line is in %q", test, got.Title())
		}
		s.play(100, ways[test.kind](lines[:took]))
		if s.play(20, seen{}); s.pages() != 1 || slices.ContainsFunc(s.saved, func(i saved) bool { return i.State.Live() }) {
			t.Errorf("%+v: after the repair and %d pages, the incidents are %q", test, s.pages(), s.titles())
		}
	}
}

func TestARegionThatDiesTooSlowlyForASurgePages(t *testing.T) {
	t.Parallel()
	s, down := newSmallCarrier(t), []uint32(nil)
	for round := 0; s.pages() == 0; round++ {
		if down = append(down, every(80, round*7%80, smallRegion/80)...); len(down) > smallRegion/4 {
			t.Fatal("a quarter of it paged nobody")
		}
		s.play(35, seen{clear: down})
	}
	if got := s.holder(0); got.Scope.String() != "region region-0" || got.Lines != len(down) {
		t.Errorf("%d lines are down: %q", len(down), s.titles())
	}
}

func TestModemsThatAreOffPageNobodyAndHideNoDyingPort(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for kind, down := range ways {
		s, off := newSmallPortsOf(t, 32, 4), shuffled(span(32, 5088), 2)[:500]
		for n := range off {
			s.play(1, down(off[:n+1]))
			s.play(1, down(off[:n+1]))
		}
		s.silences = silenceOf(incident.Place{Node: "n3"}) // Its modems are the only silenced ones, and no more than their neighbours.
		s.play(20, down(off))
		if s.silences = nil; s.pages() != 0 {
			t.Fatalf("%s: a tenth of the modems gave %q", kind, s.titles())
		}
		if s.oneByOne(kind, off, span(0, 26)) == 0 || s.holder(0).Scope.Level != incident.LevelPort {
			t.Errorf("%s: %q", kind, s.titles())
		}
	}
}

func TestLinesThatWereNeverMeasuredAreNoPartOfASlowDeath(t *testing.T) {
	t.Parallel()
	s := newScene(t, 10*node)
	s.epoch = newScene(t, 11*node).epoch
	s.play(40, seen{blind: span(10*node+1, node-1)})
	s.play(40, seen{blind: span(10*node, node)})
	s.expect()
}

func TestAPortThatDiesLineByLinePagesThoughSomeAlertAndOthersHaveNoData(t *testing.T) {
	t.Parallel()
	for name, goesBlind := range map[string]func(line, newest uint32) bool{
		"every other line":  func(line, _ uint32) bool { return line%2 == 0 },
		"after their alert": func(line, newest uint32) bool { return line < newest },
	} {
		s := newTown(t)
		for newest := range uint32(16) {
			var now seen
			for line := range newest + 1 {
				if now.clear = append(now.clear, line); goesBlind(line, newest) {
					now.blind = append(now.blind, line)
				}
			}
			if s.play(35, now); s.pages() != int(newest+1)/10 {
				t.Errorf("%s: %d pages for %d lines: %q", name, s.pages(), newest+1, s.titles())
				break
			}
		}
		if s.play(20, seen{}); slices.ContainsFunc(s.saved, func(i saved) bool { return i.State.Live() }) {
			t.Errorf("%s: after the repair, %q", name, s.titles())
		}
	}
}

func TestAPortPagesOnceTheFewLinesThatItHasInServiceAreDown(t *testing.T) {
	t.Parallel()
	s := newScene(t, 10*node)
	s.epoch = newScene(t, 10*node+port).epoch
	unused := span(10*node+11, port-11)
	s.play(40, seen{blind: unused})
	if took := s.oneByOne(incident.Blind, unused, span(10*node, 11)); took != 10 {
		t.Errorf("it paged after %d lines: %q", took, s.titles())
	}
	if s.play(20, seen{blind: unused}); len(s.saved) != 1 || s.saved[0].State.Live() {
		t.Errorf("after the repair, %q", s.titles())
	}
}
