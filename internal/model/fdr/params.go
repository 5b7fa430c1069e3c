package fdr

import (
	"fmt"
	"math"
)

const (
	// MaxPerLine is the most collectors that one line can have.
	MaxPerLine = 255
	// WholeShare is the sum of shares that spends all of a calibrator's mass.
	WholeShare = 1_000_000
	// WholeSlack is the denominator of [Params.Slack].
	WholeSlack = 32

	paramsVersion = 1
	maxBands      = 64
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
	// Bands is the calibrator: a p-value's e-value is the sum over them.
	Bands []Band `json:"bands"`
	// Slack is the part of alpha, in 32nds, that the weakest alerts of a large
	// set may draw on without evidence of their own. It is at most a half.
	Slack uint32 `json:"slack"`
	// Discount limits that help: no alert's e-value is under the plain e-BH
	// threshold divided by Discount. Slack 0 with Discount 1 is plain e-BH.
	Discount uint32 `json:"discount"`
}

// Band is one part of a calibrator. It is 0 for p-values weaker than Cut, grows
// as 1/p from there to Floor, is flat beyond, and integrates to at most its
// Share, in millionths.
type Band struct {
	Cut   P      `json:"cut"`
	Floor P      `json:"floor"`
	Share uint32 `json:"share"`
}

// NewBand returns the band between two p-values, with a share from 0 to 1. The
// floor is kept between the cut and 1e-12.
func NewBand(cut, floor, share float64) Band {
	return Band{Cut: nearP(cut), Floor: nearP(min(cut, floor)), Share: uint32(share * WholeShare)}
}

func nearP(p float64) P { return min(roundUp(min(p, 0.5)), Strong) }

// Alpha returns the bound on the false discovery rate.
func (p Params) Alpha() float64 { return float64(p.AlphaPPB) / billion }

// Cut returns the weakest P that counts. A report may leave out weaker ones.
func (p Params) Cut() P {
	cut := Strong
	for _, band := range p.Bands {
		cut = min(cut, band.Cut)
	}
	return cut
}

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
	case p.Slack > WholeSlack/2:
		return fmt.Errorf("the rule's slack is %d/%d: it must be at most a half", p.Slack, WholeSlack)
	case p.Discount < 1:
		return fmt.Errorf("the rule's discount is %d: it must be at least 1", p.Discount)
	case len(p.Bands) < 1 || len(p.Bands) > maxBands:
		return fmt.Errorf("the rule needs from 1 to %d bands, not %d", maxBands, len(p.Bands))
	}
	var shares uint64
	for _, band := range p.Bands {
		if band.Cut < 1 || band.Cut > band.Floor || band.Floor > Strong {
			return fmt.Errorf("the rule has a band from %v to %v: it must run down from under 1 to no less than 1e-12",
				band.Cut.Float(), band.Floor.Float())
		}
		shares += uint64(band.Share)
	}
	if shares > WholeShare {
		return fmt.Errorf("the shares of the rule's bands sum to %d, more than %d", shares, WholeShare)
	}
	return nil
}
