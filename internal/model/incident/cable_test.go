package incident_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func withCables(t *testing.T, cables ...[]uint32) *scene {
	s, draft := newSmallCarrier(t), facts.NewDraft()
	for line := range uint32(smallCarrier) {
		for n, cable := range cables {
			if slices.Contains(cable, line) {
				must.Do(draft.Put(line, facts.Patch{Labels: []facts.Label{{Name: "cable", Value: "ab"[n:][:1]}}}))
			}
		}
	}
	s.labels = draft.Table()
	return s
}

func TestEachCutCableHasOneTicketWheneverItsLinesShow(t *testing.T) {
	t.Parallel()
	a, b := every(node, 100, 6), every(node, 500, 4)
	for seed := range uint64(10) {
		s, random, lines := withCables(t, a, b), rand.New(rand.NewPCG(seed, 0)), slices.Concat(a, b, []uint32{7})
		random.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
		for n := range lines {
			s.play(random.IntN(3), seen{clear: slices.Sorted(slices.Values(lines[:n]))})
		}
		slices.Sort(lines)
		s.play(3, seen{clear: lines})
		opened := len(s.saved)
		for range 2 { // The second cut brings the same tickets back.
			if !slices.Equal(s.holder(a[0]).Members, a) || !slices.Equal(s.holder(b[0]).Members, b) || s.holder(b[0]).Shared.Value != "b" || len(s.saved) != opened || s.pages() > 0 {
				t.Fatalf("seed %d: %q", seed, s.titles())
			}
			s.play(60, seen{})
			s.play(3, seen{clear: lines})
		}
	}
}

func TestACablesTicketHidesNoOutage(t *testing.T) {
	t.Parallel()
	cable := every(node, 0, 6)
	s := withCables(t, cable)
	s.play(2, seen{clear: cable})
	if s.play(1, seen{clear: append(span(0, 10), cable[1:]...)}); s.pages() != 1 || len(s.holder(0).Members) != 10 {
		t.Error(s.titles())
	}
}

func TestModemsThatAreSwitchedOffShareNoTicketByChance(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	labels, random := labelled(), rand.New(rand.NewPCG(1, 2))
	for down := 3; down < 40; down++ {
		s, lines := newSmallCarrier(t), []uint32{}
		for _, line := range random.Perm(smallCarrier)[:down] {
			lines = append(lines, uint32(line))
		}
		s.labels = labels
		if s.play(1, seen{clear: slices.Sorted(slices.Values(lines))}); slices.ContainsFunc(s.saved, func(i saved) bool { return i.Scattered }) {
			t.Errorf("%d lines: %q", down, s.titles())
		}
	}
}
