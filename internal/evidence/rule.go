package evidence

import (
	"fmt"
	"math/bits"
)

// Rule decides windows. It is immutable and safe for concurrent use.
type Rule struct {
	params Params
	need   int
	table  []E // the e-value of each P up to Strong
}

// NewRule builds the rule that params describe. It refuses one under which a
// lying minority could hide a clear fault.
func NewRule(params Params) (*Rule, error) {
	if err := params.validate(); err != nil {
		return nil, err
	}
	r := &Rule{params: params, need: params.PerLine/2 + 1, table: calibrate(params.Cut)}
	if r.rankNeeded(r.Clear()) > 1 {
		return nil, fmt.Errorf("with %d lines, %d collectors a line and alpha %v, a lone clear fault would not alert: raise alpha",
			params.Lines, params.PerLine, params.Alpha())
	}
	return r, nil
}

// Params returns what the rule was built from.
func (r *Rule) Params() Params { return r.params }

// Cut returns the weakest P that counts. A report may leave out weaker ones.
func (r *Rule) Cut() P { return r.params.Cut }

// Need returns how many verdicts an alert needs: a strict majority.
func (r *Rule) Need() int { return r.need }

// Calibrate returns the e-value of one collector's p-value.
func (r *Rule) Calibrate(p P) E { return r.table[min(p, Strong)] }

// Clear returns the least merged e-value of a clear fault, whatever a minority
// of its collectors report.
func (r *Rule) Clear() E { return r.table[Strong] / E(r.need) }

// calibrate tabulates e(p), proportional to 1/p between the cut and Strong.
func calibrate(cut P) []E {
	table := make([]E, int(Strong)+1)
	var mass uint64 // the integral of 1/p, in units of 2^-32, rounded up
	for p := cut; p < Strong; p++ {
		width := p.units() - (p + 1).units()
		share, _ := bits.Div64(width>>32, width<<32, p.units())
		mass += share + 1
	}
	mass += 1 << 32
	scale, _ := bits.Div64(1<<31, 0, mass) // 2^63 / the integral
	for p := cut; p <= Strong; p++ {
		e, _ := bits.Div64(scale>>48, scale<<16, p.units())
		table[p] = E(e)
	}
	return table
}
