package evidence

import (
	"fmt"
	"math"
)

const (
	// MaxPerLine is the most collectors that one line can have.
	MaxPerLine = 255

	paramsVersion = 1
	billion       = 1_000_000_000
)

// Params fixes a rule completely and exactly. An epoch stores them, so a later
// change of the defaults changes no decision of an old epoch.
type Params struct {
	Version int `json:"version"`
	// Lines is m, the size of the inventory. It never shrinks to what arrived.
	Lines int `json:"lines"`
	// PerLine is k, the number of collectors that test each line.
	PerLine int `json:"per_line"`
	// AlphaPPB is the bound on the false discovery rate, in parts per billion.
	AlphaPPB uint32 `json:"alpha_ppb"`
	// Cut is the weakest p-value that counts as evidence.
	Cut P `json:"cut"`
}

// DefaultParams returns the recommended rule for an inventory of lines, each
// tested by perLine collectors, at false discovery rate alpha.
func DefaultParams(lines, perLine int, alpha float64) (Params, error) {
	if !(alpha >= 1e-6 && alpha < 1) {
		return Params{}, fmt.Errorf("alpha is %v: it must be at least 0.000001 and under 1", alpha)
	}
	cut, err := ParseP(1e-3)
	if err != nil {
		return Params{}, err
	}
	params := Params{
		Version:  paramsVersion,
		Lines:    lines,
		PerLine:  perLine,
		AlphaPPB: uint32(math.Round(alpha * billion)),
		Cut:      cut,
	}
	return params, params.validate()
}

// Alpha returns the bound on the false discovery rate.
func (p Params) Alpha() float64 { return float64(p.AlphaPPB) / billion }

func (p Params) validate() error {
	switch {
	case p.Version != paramsVersion:
		return fmt.Errorf("the rule has version %d, and this program knows only version %d", p.Version, paramsVersion)
	case p.Lines < 1 || int64(p.Lines) > math.MaxUint32:
		return fmt.Errorf("the rule needs from 1 to %d lines, not %d", uint32(math.MaxUint32), p.Lines)
	case p.PerLine < 1 || p.PerLine > MaxPerLine:
		return fmt.Errorf("the rule needs from 1 to %d collectors a line, not %d", MaxPerLine, p.PerLine)
	case p.AlphaPPB < 1 || p.AlphaPPB >= billion:
		return fmt.Errorf("alpha is %v: it must be between 0 and 1", p.Alpha())
	case p.Cut < 1 || p.Cut > Strong:
		return fmt.Errorf("the cut is %v: it must be under 1 and at least 1e-12", p.Cut.Float())
	}
	return nil
}
