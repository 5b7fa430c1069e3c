package fdr

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Each line of some committees has a fault between two p-values, and its collectors differ by up to a factor of ten. Two of the 21 hide all.
func TestCoarseReportsLoseFewWeakFaults(t *testing.T) {
	lengthy.Test(t)
	const lines = 3500
	r := must.Get(NewRule(must.Get(DefaultParams(2_000_000, 21, 0.05))))
	for _, c := range []struct {
		committees         int
		weakest, strongest float64
	}{{1, 1e-3, 1e-12}, {1, 1e-4, 1e-8}, {10, 1e-3, 1e-12}, {10, 1e-3, 1e-8}, {100, 1e-3, 1e-12}, {100, 1e-3, 1e-7}} {
		random := rand.New(rand.NewPCG(62, uint64(c.committees)))
		var exact, coarse []Candidate
		merge := func(all []Candidate, committee int, reports []*Report) []Candidate {
			for _, candidate := range r.Merge(lines, reports).Candidates {
				all = append(all, Candidate{uint32(committee*lines) + candidate.Line, candidate.E})
			}
			return all
		}
		for committee := range c.committees {
			reports := make([]*Report, 21)
			for seat := range reports {
				reports[seat] = new(Report)
			}
			for line := range uint32(lines) {
				level := roundUp(c.weakest * math.Pow(c.strongest/c.weakest, random.Float64()))
				for _, report := range reports[2:] {
					report.Lines, report.P = append(report.Lines, line), append(report.P, level+P(random.IntN(3400)))
				}
			}
			exact = merge(exact, committee, reports)
			for _, report := range reports {
				report.Coarsen()
			}
			coarse = merge(coarse, committee, reports)
		}
		weak := func(candidates []Candidate) float64 {
			return float64(len(slices.DeleteFunc(r.Rank(candidates), func(c Candidate) bool { return c.E >= r.Clear() })))
		}
		before, after := weak(exact), weak(coarse)
		t.Logf("%+v: %.0f weak alerts become %.0f, or %.2f%% fewer", c, before, after, 100*(1-after/before))
		if !(after >= 0.99*before) {
			t.Errorf("%+v: over 1%% of the weak alerts are lost", c)
		}
	}
}
