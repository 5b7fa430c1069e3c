package former

import (
	"math/bits"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// past holds one bit for each of the last Memory windows; bit 0 is the newest.
type past uint32

func (p past) last(windows int) past { return p & (1<<windows - 1) }
func (p past) count() int            { return bits.OnesCount32(uint32(p)) }
func (p past) streak() int           { return bits.TrailingZeros32(^uint32(p)) }

// runs counts the stretches of set bits.
func (p past) runs() int { return (p &^ (p >> 1)).count() }

// fitful reports whether the bits have come and gone several times.
func (p past) fitful() bool { return p.runs() >= 4 }

// trace is the recent past of a line that is, or may soon be, in an incident. A storm makes
// one for every line, so it is small and holds no pointer.
type trace struct {
	line   uint32
	alerts past
	blind  past   // counts published windows only
	packed uint32 // the owner, above a byte for the strength
}

// strength is that of the newest window's alert, if any.
func (t *trace) strength() wire.Strength { return wire.Strength(t.packed) }

// owner is the seat of the incident that the line is now part of, or 0.
func (t *trace) owner() seat { return seat(t.packed >> 8) }

func (t *trace) setStrength(s wire.Strength) { t.packed = t.packed&^0xff | uint32(s) }
func (t *trace) setOwner(s seat)             { t.packed = t.packed&0xff | uint32(s)<<8 }

// A line is newly blind after so many windows without a verdict.
const (
	shortestDark = 2 // One window is a blip.
	longestDark  = 20
)

// newlyBlind reports whether the line has stopped having verdicts of late. A
// modem that is always off has no verdicts to lose.
func (t *trace) newlyBlind() bool {
	const seen = 3
	dark := t.blind.streak()
	return dark >= shortestDark && dark <= longestDark && (^t.blind>>dark).last(Memory-longestDark).count() >= seen
}

// alertedBefore reports whether the line alerted within Memory, but before the recent windows.
func (t *trace) alertedBefore() bool { return t.alerts>>recent != 0 }

// troubled reports whether the line may need an incident of a kind.
func (t *trace) troubled(kind Kind) bool {
	if kind == Blind {
		return t.blind&1 != 0 && t.newlyBlind()
	}
	return t.alerts.last(recent) != 0
}
