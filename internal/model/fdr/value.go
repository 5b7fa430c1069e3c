package fdr

import (
	"fmt"
	"math"
	"math/bits"
)

// P is a p-value, rounded up to 10 bits of mantissa and counted down from 1:
// a larger P is stronger evidence, 0 is p=1, and every uint16 is valid.
// Rounding up keeps a valid p-value valid, and costs under 0.1% of it.
type P uint16

const (
	mantissaBits = 10
	droppedBits  = 52 - mantissaBits
	oneBits      = 1023 << mantissaBits // the IEEE bits of 1, less the dropped ones
)

// Strong is what 1e-12 parses to. A fault is clear when all of its line's
// honest collectors report at least Strong.
const Strong P = 40858

// ParseP rounds a p-value up to a P. Zero, and anything else under 2^-64,
// becomes the strongest P.
func ParseP(p float64) (P, error) {
	if !(p >= 0 && p <= 1) {
		return 0, fmt.Errorf("p-value %v is not between 0 and 1", p)
	}
	return roundUp(p), nil
}

func roundUp(p float64) P {
	kept := (math.Float64bits(math.Abs(p)) + 1<<droppedBits - 1) >> droppedBits
	return P(min(oneBits-kept, math.MaxUint16))
}

// Float returns the largest p-value that parses to p.
func (p P) Float() float64 {
	return math.Float64frombits((oneBits - uint64(p)) << droppedBits)
}

// units returns p.Float() as an exact count of 2^-63, for p up to Strong.
func (p P) units() uint64 {
	return uint64(p.Float() * (1 << 63))
}

// E is an e-value in fixed point, rounded down. On a normal line its
// expectation is at most 1, so a large one is evidence of a fault.
type E uint64

// One is the e-value 1.
const One E = 1 << 16

// Float returns e as an ordinary number.
func (e E) Float() float64 { return float64(e) / float64(One) }

// LogE numbers an e-value's first eight significant bits, in ascending order.
// Lines are ranked by it. That costs under 1% of each e-value, and lets a histogram stand in for a sort.
type LogE uint16

const (
	levelBits = 7
	// LogEs is one more than the highest LogE.
	LogEs = (64 - levelBits + 1) << levelBits
)

// LogE returns e's level.
func (e E) LogE() LogE {
	shift := max(bits.Len64(uint64(e))-levelBits-1, 0)
	return LogE(shift<<levelBits + int(e>>shift))
}

// E returns the least e-value of the level.
func (l LogE) E() E {
	shift := max(int(l)>>levelBits-1, 0)
	return E(int(l)-shift<<levelBits) << shift
}

// rounded returns the least e-value of e's level.
func (e E) rounded() E {
	return e &^ (math.MaxUint64 >> (levelBits + 1) >> bits.LeadingZeros64(uint64(e)))
}
