package fdr

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRoundingKeepsAPValueValidAndAClearFaultClear(t *testing.T) {
	for p := range P(math.MaxUint16) {
		level, ok := p.Coarse()
		if !ok {
			continue
		}
		rounded := level.P()
		again, _ := rounded.Coarse()
		tooWeak := rounded.Float() > 1.126*min(p, Strong).Float()
		if rounded > p || tooWeak || (p >= Strong) != (rounded >= Strong) || (p >= Flagrant) != (rounded >= Flagrant) || again != level {
			t.Fatalf("%v became %v", p.Float(), rounded.Float())
		}
	}
}

func TestALineIsOffOnlyByAMajority(t *testing.T) {
	rule := defaultRule(t, 1000, 21, 0.05)
	off, faulty := &Report{NoData: []uint32{0}, Off: []uint32{0}}, &Report{Lines: []uint32{0}, P: []P{Strong}}
	for name, c := range map[string]struct {
		offs                int
		rest                *Report
		off, blind, alerted int
	}{
		"ten call a healthy line off": {10, &Report{}, 0, 0, 0},
		"ten call a faulty line off":  {10, faulty, 0, 0, 1},
		"ten call an off line faulty": {11, faulty, 1, 0, 0},
		"ten, and no other verdict":   {10, &Report{NoData: []uint32{0}}, 0, 1, 0},
		"eleven, and no other report": {11, nil, 1, 0, 0},
	} {
		view := rule.Merge(2, append(slices.Repeat([]*Report{off}, c.offs), slices.Repeat([]*Report{c.rest}, 21-c.offs)...))
		if len(view.Off) != c.off || len(view.Blind) != c.blind || len(view.Candidates) != c.alerted || c.off == 1 && slices.Contains(view.Contested, 0) {
			t.Errorf("%s: %+v", name, view)
		}
	}
}

func TestAPlaceIsMergedAsALineIs(t *testing.T) {
	rng, merged := rand.New(rand.NewPCG(1, 2)), 0
	for range 300 {
		rule := defaultRule(t, 1000, pick(rng, 1, 4, 5, 21), 0.05)
		reports := make([]*Report, rule.params.PerLine)
		for seat := range reports {
			if rng.IntN(10) == 0 {
				continue
			}
			r := new(Report)
			for line := range uint32(8) {
				if p := rule.Cut() - 2000 + P(rng.IntN(40_000)); rng.IntN(4) > 0 {
					r.Lines, r.P, r.Places = append(r.Lines, line), append(r.P, p), append(r.Places, PlaceP{PlaceKey(line), p})
				}
			}
			reports[seat] = r
		}
		view := rule.Merge(8, reports)
		if !slices.EqualFunc(view.Candidates, view.Places, func(c Candidate, p PlaceCandidate) bool { return PlaceCandidate{PlaceKey(c.Line), c.E} == p }) {
			t.Fatalf("lines %v, places %v", view.Candidates, view.Places)
		}
		merged += len(view.Places)
	}
	if merged < 300 {
		t.Errorf("only %d places were compared", merged)
	}
}
