package incident

import (
	"math/bits"
	"slices"

	"github.com/quorvet/quorvet/internal/wire"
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

// trace is the recent past of a line that has one worth keeping. A storm makes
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

// newlyBlind reports whether the line has stopped having verdicts of late. One
// window is a blip, and a modem that is always off has no verdicts to lose.
func (t *trace) newlyBlind() bool {
	const before, seen = 12, 3
	dark := t.blind.streak()
	return dark >= 2 && dark+before <= Memory && (^t.blind>>dark).last(before).count() >= seen
}

// history is the recent past of all lines. Apart from the owners, it is a
// function of the last records alone, so a new leader rebuilds it by reading them.
type history struct {
	traces   []trace // ascending by line
	deferred past
	issued   int // the line ids that existed at the last published window
}

// add shifts one window in. A deferred window says nothing about which lines
// are blind, since it is the cluster that could not see.
func (h *history) add(record *wire.Record, inventory topology) {
	published := record.Status == wire.Published
	h.deferred <<= 1
	if !published {
		h.deferred |= 1
	}
	h.age(published)

	h.touch(len(record.Alerts), func(i int) uint32 { return record.Alerts[i].Line }, func(i int, t *trace) {
		t.alerts |= 1
		t.setStrength(record.Alerts[i].E)
	})
	if !published {
		return
	}
	blind := record.Blind
	if record.AllBlind {
		blind = inventory.ActiveIDs()
	}
	h.touch(len(blind), func(i int) uint32 { return blind[i] }, func(_ int, t *trace) {
		t.blind |= 1
		if int(t.line) >= h.issued {
			t.blind = ^past(0) // It has never been seen.
		}
	})
	h.issued = inventory.Len()
}

// age makes room for a window in every trace, and drops those left empty.
func (h *history) age(published bool) {
	kept := h.traces[:0]
	for _, t := range h.traces {
		t.alerts <<= 1
		t.setStrength(0)
		if published {
			t.blind <<= 1
		}
		if t.alerts|t.blind != 0 || t.owner() != 0 {
			kept = append(kept, t)
		}
	}
	h.traces = kept
	if cap(kept) > 1024+4*len(kept) {
		h.traces = slices.Clone(kept) // Give a storm's memory back.
	}
}

// touch updates the traces of n ascending lines, and creates those that are
// missing. It merges from the back, in place, since a storm's traces are large.
func (h *history) touch(n int, line func(i int) uint32, update func(i int, t *trace)) {
	old, missing := len(h.traces), h.missing(n, line)
	h.traces = slices.Grow(h.traces, missing)[:old+missing]
	for i, to := n-1, len(h.traces)-1; i >= 0; to-- {
		id := line(i)
		if old == 0 || h.traces[old-1].line < id {
			h.traces[to] = trace{line: id}
		} else if old--; old != to {
			h.traces[to] = h.traces[old]
		}
		if h.traces[to].line == id {
			update(i, &h.traces[to])
			i--
		}
	}
}

// missing counts those of n ascending lines that have no trace.
func (h *history) missing(n int, line func(i int) uint32) (missing int) {
	at := 0
	for i := range n {
		if at == len(h.traces) {
			return missing + n - i
		}
		id := line(i)
		for at < len(h.traces) && h.traces[at].line < id {
			at++
		}
		if at == len(h.traces) || h.traces[at].line != id {
			missing++
		}
	}
	return missing
}

// well reports whether the line has been seen, and quiet, for long enough.
// A window in which it was blind, or the cluster late, is not recovery.
func (h *history) well(t *trace) bool {
	if (t.alerts | t.blind | h.deferred).last(recent) != 0 {
		return false
	}
	return !t.alerts.fitful() || t.alerts.last(restless) == 0
}
