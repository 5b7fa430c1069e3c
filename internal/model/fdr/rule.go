package fdr

import (
	"fmt"
	"math/bits"
	"slices"
)

// Rule decides windows. It is immutable and safe for concurrent use.
type Rule struct {
	params  Params
	cut     P
	need    int
	table   *calibrator
	network [][2]uint8 // sorts one line's p-values
	budget  uint64     // m/alpha as an E, rounded up
	least   E          // 1/alpha: no line with less can alert
}

// calibrator has the e-value of each P up to Strong.
type calibrator [int(Strong) + 1]E

// NewRule builds the rule that params describe. It refuses one under which a
// lying minority could hide a clear fault.
func NewRule(params Params) (*Rule, error) {
	if err := params.validate(); err != nil {
		return nil, err
	}
	params.Bands = slices.Clone(params.Bands)
	r := &Rule{
		params:  params,
		cut:     params.Cut(),
		need:    params.PerLine/2 + 1,
		table:   new(calibrator),
		network: sortingNetwork(params.PerLine),
	}
	for _, band := range params.Bands {
		band.addTo(r.table[:])
	}
	// Lines with m/(alpha (1-slack)) each are an alert set whatever their number.
	if float64(params.Lines)/params.Alpha()*WholeSlack/float64(WholeSlack-params.Slack) >= r.Clear().Float() {
		return nil, fmt.Errorf("with %d lines, %d collectors a line and alpha %v, a lone clear fault would not alert: raise alpha",
			params.Lines, params.PerLine, params.Alpha())
	}
	// That check keeps m/alpha under 2^40, so nothing from here on overflows.
	hi, lo := bits.Mul64(uint64(params.Lines)*uint64(One), billion)
	budget, rest := bits.Div64(hi, lo, uint64(params.AlphaPPB))
	r.budget = budget + min(rest, 1)
	r.least = r.threshold(uint64(params.Lines))
	return r, nil
}

// Params returns what the rule was built from. Do not change its Bands.
func (r *Rule) Params() Params { return r.params }

// Cut returns the weakest P that counts. A report may leave out weaker ones.
func (r *Rule) Cut() P { return r.cut }

// Need returns how many verdicts an alert needs: a strict majority.
func (r *Rule) Need() int { return r.need }

// Calibrate returns the e-value of one collector's p-value.
func (r *Rule) Calibrate(p P) E { return r.table[min(p, Strong)] }

// Clear returns the least merged e-value of a clear fault, whatever a minority
// of its collectors report.
func (r *Rule) Clear() E { return (r.table[Strong] / E(r.need)).rounded() }

// threshold returns m/(alpha n), rounded up: what plain e-BH asks of each of n
// alerts.
func (r *Rule) threshold(n uint64) E { return E((r.budget-1)/n + 1) }

// addTo adds the band's e-values to a table. The integral that scales them is
// taken over the rounded p-values and itself rounded up, so the band integrates
// to at most its share exactly, not just in the limit.
func (b Band) addTo(table []E) {
	const one = 1 << 32
	integral := uint64(one) // of 1/max(p, floor), from 0 to the cut
	for p := b.Cut; p < b.Floor; p++ {
		integral += mulDiv(p.units()-(p+1).units(), one, p.units()) + 1
	}
	scale := mulDiv(mulDiv(uint64(b.Share), 1<<63, WholeShare), one, integral)
	for p := b.Cut; p < b.Floor; p++ {
		table[p] += E(mulDiv(scale, uint64(One), p.units()))
	}
	top := E(mulDiv(scale, uint64(One), b.Floor.units()))
	for p := b.Floor; p <= Strong; p++ {
		table[p] += top
	}
}

// mulDiv returns a*b/c, rounded down. The result must fit in 64 bits.
func mulDiv(a, b, c uint64) uint64 {
	hi, lo := bits.Mul64(a, b)
	quotient, _ := bits.Div64(hi, lo, c)
	return quotient
}
