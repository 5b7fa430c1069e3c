package fdr

import (
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

// Every way of splitting the liars among strong outliers, weak ones, no data and silence is tried.
func TestLiarsCannotBlindALineThatEveryHonestMemberPasses(t *testing.T) {
	const seats, liars = 21, 10
	r := must.Get(NewRule(must.Get(DefaultParams(2_000_000, seats, 0.05))))
	says := func(members int, p P) []*Report {
		return slices.Repeat([]*Report{{Lines: []uint32{0}, P: []P{p}}}, members)
	}
	for strong := range liars + 1 {
		for weak := range liars - strong + 1 {
			for noData := range liars - strong - weak + 1 {
				reports := slices.Concat(
					says(seats-liars, r.Cut()-1), says(strong, Strong), says(weak, r.Cut()),
					slices.Repeat([]*Report{{NoData: []uint32{0}}}, noData), make([]*Report, liars-strong-weak-noData),
				)
				if view := r.Merge(1, reports); len(view.Blind)+len(view.Contested)+len(view.Candidates) > 0 {
					t.Fatalf("%d strong, %d weak and %d with no data give %+v", strong, weak, noData, view)
				}
			}
		}
	}
}

// One honest member has some p-value under the cut, as it has in one window of a thousand, and the other ten pass the line.
func TestMembersWithoutDataBlindOnlyALineThatTheyCouldHaveMadeAlert(t *testing.T) {
	r := defaultRule(t, 2_000_000, 21, 0.05)
	spared := 0
	for p := r.Cut(); p < Strong; p++ {
		beside := func(minority *Report) View {
			weak := []*Report{{Lines: []uint32{0}, P: []P{p}}}
			return r.Merge(1, slices.Concat(weak, slices.Repeat([]*Report{{}}, 10), slices.Repeat([]*Report{minority}, 10)))
		}
		candidates, contested := beside(&Report{Lines: []uint32{0}, P: []P{Strong}}).Candidates, beside(&Report{NoData: []uint32{0}}).Contested
		if len(candidates) != len(contested) {
			t.Fatalf("at p = %g, ten strong members give the candidates %v, and ten with no data contest %v", p.Float(), candidates, contested)
		}
		spared += 1 - len(contested)
	}
	if spared == 0 {
		t.Error("every p-value under the cut blinds the line")
	}
}
