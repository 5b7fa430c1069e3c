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
