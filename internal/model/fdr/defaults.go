package fdr

import (
	"fmt"
	"math"
)

// The default rule's constants. journal/rule-power.md has the search that chose
// them, and `go run ./lab/rules frontier` repeats it.
const (
	// clearPerLine times m is the e-value that opens an incident at once, with a
	// margin for rounding.
	clearPerLine = 2020
	// The share that buys that e-value for a clear fault stays within these. At
	// 21 collectors a line, the larger is enough for 6.7 million lines.
	minClearShare, maxClearShare = 0.045, 0.15

	// focusShare of the rest goes to windows in which about focusFaults of the
	// lines are faulty.
	focusShare  = 0.5
	focusFaults = 0.001

	defaultSlack    = 4
	defaultDiscount = 2

	// Focus and slack pay only in large alert sets. An inventory of under
	// largeLines gets less of both, in proportion.
	largeLines = 20_000
)

// DefaultParams returns the recommended rule for an inventory of lines, each
// tested by perLine collectors, at false discovery rate alpha.
func DefaultParams(lines, perLine int, alpha float64) (Params, error) {
	if !(alpha >= 1e-6 && alpha < 1) {
		return Params{}, fmt.Errorf("alpha is %v: it must be at least 0.000001 and under 1", alpha)
	}
	large := min(float64(max(lines, 0))/largeLines, 1)
	params := Params{
		Version:  paramsVersion,
		Lines:    lines,
		PerLine:  perLine,
		AlphaPPB: uint32(math.Round(alpha * billion)),
		Slack:    uint32(defaultSlack * large),
		Discount: defaultDiscount,
	}
	params.Bands = params.FocusedBands(focusShare * large)
	return params, params.validate()
}

// FocusedBands returns a calibrator of the default form for p's sizes. A safe
// rule has one unit of evidence to spread over all sizes of alert set, and must
// do so before it sees the window. After the clear faults are paid for, focus is
// the part that goes to one size, and the rest is spread evenly over all sizes.
func (p Params) FocusedBands(focus float64) []Band {
	lines, alpha := float64(max(p.Lines, 1)), max(p.Alpha(), 1.0/billion)
	// With a minority hiding it, a clear fault keeps one e-value out of Need.
	diluted := lines * float64(max(p.PerLine, 1)/2+1)

	clearShare := min(max(clearPerLine*diluted*1e-12, minClearShare), maxClearShare)
	clearShare = min(max(clearShare, 1.2/alpha*diluted*1e-12), 1) // It must alert, too.
	rest := 1 - clearShare

	// Plain BH would ask this p-value of each of the faults in focus.
	plain := alpha * max(focusFaults, 1/lines)
	// A tiny inventory can afford to report weaker p-values, and can use them.
	cut := alpha * min(max(1/lines, 0.02), 0.2)
	// The even band stops growing about where one e-value in Need alerts alone.
	even := rest * (1 - focus)
	floor := even * alpha / diluted / (3 + math.Log(cut*diluted/alpha))
	return []Band{
		NewBand(cut, floor, even),
		NewBand(0.3*focus*rest*plain, 0.1*focus*rest*plain, rest*focus),
		NewBand(clearShare/(clearPerLine*diluted), 1e-12, clearShare),
	}
}
