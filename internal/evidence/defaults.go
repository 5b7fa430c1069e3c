package evidence

import (
	"fmt"
	"math"
)

// DefaultParams returns the recommended rule for an inventory of lines, each
// tested by perLine collectors, at false discovery rate alpha.
func DefaultParams(lines, perLine int, alpha float64) (Params, error) {
	if !(alpha >= 1e-6 && alpha < 1) {
		return Params{}, fmt.Errorf("alpha is %v: it must be at least 0.000001 and under 1", alpha)
	}
	params := Params{
		Version:  paramsVersion,
		Lines:    lines,
		PerLine:  perLine,
		AlphaPPB: uint32(math.Round(alpha * billion)),
		Bands:    []Band{NewBand(1e-3, 1e-12, 1)},
		Discount: 1,
	}
	return params, params.validate()
}
