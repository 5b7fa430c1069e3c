package evidence

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// Candidate is a line with its merged e-value.
type Candidate struct {
	Line uint32
	E    E
}

// Rank is the global step, e-BH: it finds the largest R for which R candidates
// have an e-value of at least m/(alpha R), and returns those in ascending order
// of line. Each line must appear once at most. The argument is left unchanged.
func (r *Rule) Rank(candidates []Candidate) []Candidate {
	// Counting candidates by the smallest R that admits them avoids a sort.
	admitted := make([]uint32, len(candidates)+1)
	for _, c := range candidates {
		if rank := r.rankNeeded(c.E); rank < uint64(len(admitted)) {
			admitted[rank]++
		}
	}
	size, total := 0, 0
	for rank, count := range admitted {
		if total += int(count); total >= rank {
			size = rank
		}
	}
	if size == 0 {
		return nil
	}
	threshold := r.Threshold(size)
	alerts := make([]Candidate, 0, size)
	for _, c := range candidates {
		if c.E >= threshold {
			alerts = append(alerts, c)
		}
	}
	slices.SortFunc(alerts, func(a, b Candidate) int { return cmp.Compare(a.Line, b.Line) })
	return alerts
}

// Threshold returns the least e-value that a line needs to be one of so many
// alerts: m/(alpha alerts), rounded up.
func (r *Rule) Threshold(alerts int) E { return E(r.budgetOver(uint64(alerts))) }

// rankNeeded returns the size of the smallest alert set that can hold e.
func (r *Rule) rankNeeded(e E) uint64 { return r.budgetOver(uint64(e)) }

// budgetOver returns m/(alpha x) in fixed point, rounded up and saturating.
// Rounding up twice is exact: ceil(ceil(a/b)/c) = ceil(a/(bc)).
func (r *Rule) budgetOver(x uint64) uint64 {
	hi, lo := bits.Mul64(uint64(r.params.Lines)*uint64(One), billion)
	if x == 0 || hi >= uint64(r.params.AlphaPPB) {
		return math.MaxUint64
	}
	budget, rest := bits.Div64(hi, lo, uint64(r.params.AlphaPPB))
	budget += min(rest, 1)
	return (budget-1)/x + 1
}
