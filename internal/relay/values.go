package relay

import (
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/relayed"
)

// held is what a member needs of a series' past if the series is a state:
//
//   - Its newest sample, by that sample's own time.
//   - The last to arrive, if that casts doubt on the newest. It is dated before it, or in the future, or is malformed.
//   - Its other recent values, which show whether a link has ever worked.
type held struct {
	// values has one sample of each value, the last to arrive first. words is nil unless one of them is a word.
	values [relayed.HeldValues]value
	words  *[relayed.HeldValues]string
	// step is the time from the sample before the newest to the newest. repeats says that the two have the same value.
	step    int64
	count   uint8
	repeats bool
}

type value struct {
	at   int64
	bits uint64 // so that NaN, which stands for a malformed sample, equals itself
}

// usable reports whether a collector would take the sample at some time.
func (v value) usable(now time.Duration) bool {
	return v.at <= int64(now+relayed.FarAhead) && !math.IsNaN(math.Float64frombits(v.bits))
}

func (h *held) word(i int) string {
	if h.words == nil {
		return ""
	}
	return h.words[i]
}

// newest returns the position of the sample with the latest time. Of two with the same, that is the last to arrive.
func (h *held) newest() (found int) {
	for i := 1; i < int(h.count); i++ {
		if h.values[i].at > h.values[found].at {
			found = i
		}
	}
	return found
}

// holds returns the position of a value, or else the count.
func (h *held) holds(bits uint64, word string) (at int) {
	for at < int(h.count) && (h.values[at].bits != bits || h.word(at) != word) {
		at++
	}
	return at
}

// note takes a sample that arrived at some Unix time. It reports whether that follows an older one as the newest.
func (h *held) note(e *relayed.Entry, arrived time.Duration) (follows bool) {
	if h.count > 0 && !h.values[0].usable(arrived) { // It was refused, and any later sample ends the doubt.
		h.remove(0)
	}
	one := value{e.At, math.Float64bits(e.Value)}
	same, newest := h.holds(one.bits, e.Word), h.newest()
	lead := e.At - h.values[newest].at
	switch {
	case h.count == 0:
	case e.At > h.values[newest].at && one.usable(arrived):
		h.step, h.repeats, follows = lead, same == newest, true
	case same == newest: // It confirms the newest, whatever its date.
		one.at = h.values[newest].at
	case e.At >= h.values[newest].at:
	case same < int(h.count) && h.values[same] == one: // Its write was repeated.
		return false
	case h.repeats && -lead < h.step: // It was overtaken by a sample that undid it.
		return false
	}
	if same == relayed.HeldValues { // The earliest makes room, unless it is the newest by its time.
		same--
		if same == newest {
			same--
		}
	}
	h.putFirst(one, e.Word, same)
	return follows
}

// putFirst adds a sample in place of the one at some position, which may be the first that is free.
func (h *held) putFirst(one value, word string, replaced int) {
	h.count = max(h.count, uint8(replaced+1))
	for i := replaced; i > 0; i-- {
		h.values[i] = h.values[i-1]
	}
	h.values[0] = one
	if word != "" && h.words == nil {
		h.words = new([relayed.HeldValues]string)
	}
	if h.words != nil {
		copy(h.words[1:], h.words[:replaced])
		h.words[0] = word
	}
}

func (h *held) remove(i int) {
	copy(h.values[i:], h.values[i+1:])
	if h.words != nil {
		copy(h.words[i:], h.words[i+1:])
	}
	h.count--
}

// restore takes one of the entries that addHeld wrote.
func (h *held) restore(e *relayed.Entry) {
	if e.Definition != nil {
		h.count = 0
	}
	h.putFirst(value{e.At, math.Float64bits(e.Value)}, e.Word, min(int(h.count), relayed.HeldValues-1))
}

// addHeld appends a series' definition and its values, in the order of their arrival.
func (s *series) addHeld(to *relayed.Chunk) {
	e := relayed.Entry{Series: s.number, Definition: &s.Definition}
	for i, v := range slices.Backward(s.values[:s.count]) {
		e.At, e.Value, e.Word = v.at, math.Float64frombits(v.bits), s.word(i)
		to.Add(&e)
		e.Definition = nil
	}
}
