package wire

import "math/bits"

// Label says whether a window's set was committed within the Deadline.
type Label byte

// The labels.
const (
	Published Label = 1
	Deferred  Label = 2
)

func (l Label) String() string {
	if l == Published {
		return "published"
	}
	return "deferred"
}

// Strength is an alert's merged e-value in one byte: five bits of exponent and
// three of mantissa, in units of 4. It is rounded down, by at most an eighth
// above 32, and stops at 6.4e10, so it is still an e-value.
type Strength uint8

// StrengthOf rounds an e-value down.
func StrengthOf(e float64) Strength {
	units := uint64(min(e/4, 15<<30))
	if units < 8 {
		return Strength(units)
	}
	shift := bits.Len64(units) - 4
	return Strength((shift+1)<<3 | int(units>>shift&7))
}

// Value returns the e-value.
func (s Strength) Value() uint64 {
	if s < 8 {
		return 4 * uint64(s)
	}
	return 4 * (8 + uint64(s&7)) << (s>>3 - 1)
}

// Alert is one line in a window's set.
type Alert struct {
	Line uint32
	E    Strength
}

// Summary is a record without its lists.
type Summary struct {
	Window int64
	Epoch  uint64
	Status Label
	// LatencyMS runs from the window's close until a leader knew its set to be committed.
	LatencyMS int64

	AlertLines, BlindLines, DegradedLines int
	// AllBlind says that every line of the epoch is blind. The record then lists none.
	AllBlind bool

	Previous, Digest Digest
	// Link is its annex's.
	Link AnnexLink
}

// Record is a decided window. It never changes. Both lists ascend by line id.
type Record struct {
	Summary
	Alerts []Alert
	Blind  []uint32
	Annex
}
