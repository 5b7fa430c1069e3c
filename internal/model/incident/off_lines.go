package incident

import (
	"math/bits"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// offLines is the recent past of the lines that are off. It is empty until one has been.
type offLines struct {
	planes
	lately lineset.Bitmap // those that were within Memory
	some   bool           // lately has any
	lapsed lineset.Set    // those that have just left lately
	// undecided has each window's undecided lines, newest first. Those may have been off.
	undecided [Memory]lineset.Set
}

func (o *offLines) add(lines []uint32, undecided lineset.Set, ids int) {
	copy(o.undecided[1:], o.undecided[:])
	o.undecided[0] = undecided
	o.lapsed = nil
	if len(lines) == 0 && !o.some {
		return
	}
	oldest := lineset.Select(ids, o.windows[Memory-1].Word)
	o.lately, o.some = reset(o.lately, ids), false
	o.lately.Add(lines...)
	o.push(o.lately)
	for at := range o.lately {
		o.lately[at] = o.any(at, Memory)
		o.some = o.some || o.lately[at] != 0
	}
	o.lapsed = oldest.In(func(at int) uint64 { return ^o.lately.Word(at) })
}

// now gives the lines that are off.
func (o *offLines) now(at int) uint64 { return o.windows[0].Word(at) }

// wentOff gives those of them that have been seen with their power within so many windows. A modem that has long been off
// does not go off anew when a poll of it is lost.
func (h *history) wentOff(windows int) lineset.Mask {
	return func(at int) uint64 {
		lines := h.off.now(at) &^ h.never.Word(at) // Most have been off for hours.
		unseen := lines
		for age := 1; age <= windows && unseen != 0; age++ {
			unseen &= h.blind.word(at, age) | h.off.undecided[age].Word(at)
		}
		return lines &^ unseen
	}
}

// foundOff gives those that have lately been found off after lastingDark windows with no word on them. They may have been off for long.
func (h *history) foundOff(at int) uint64 {
	lines := h.off.now(at) &^ h.off.windows[2*recent].Word(at)
	if lines == 0 {
		return 0
	}
	return lines &^ (h.off.between(at, 2*recent, 2*recent+lastingDark) | h.wentOff(young)(at))
}

// longDark gives the lines that have been neither off nor had a verdict for lastingDark windows.
func (h *history) longDark(at int) uint64 {
	lines := h.dark(at)
	for age := 1; age < lastingDark && lines != 0; age++ {
		lines &= h.blind.word(at, age) &^ h.off.windows[age].Word(at)
	}
	return lines
}

// offSince gives the lines that have been off in some window, or in a later one.
func (h *history) offSince(window int64) lineset.Mask {
	ages := 0
	for ages < Memory && h.numbers[ages] >= window {
		ages++
	}
	return func(at int) uint64 {
		if h.off.lately.Word(at) == 0 {
			return 0
		}
		return h.off.between(at, 0, ages)
	}
}

// downFor returns for how many windows a line has been alerting or off, up to Memory. One whose alerts come late counts as still down.
func (h *history) downFor(line uint32) int {
	down := h.alerts.past(line) | h.off.past(line)
	if down != 0 && h.clear.Has(line) {
		down |= down - 1
	}
	return bits.TrailingZeros32(^uint32(down))
}

// unseenSinceAlert gives the lines that have alerted within Memory, and have had no other verdict since.
func (h *history) unseenSinceAlert(at int) (lines uint64) {
	still := ^uint64(0)
	for age := 0; age < Memory && still != 0; age++ {
		lines |= still & h.alerts.word(at, age)
		still &= h.blind.word(at, age)
	}
	return lines
}
