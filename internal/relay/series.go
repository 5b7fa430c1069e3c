package relay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/relayed"
)

// Only a collector's config says which series are states that are sent on change. So a relay holds the last values of all,
// even for lines that it has not been given yet: a device may send a line's only state before the inventory has that line.

const (
	// mostSeries bounds the memory, and mostOfLine what labels that keep changing can take of it.
	mostSeries, mostOfLine = 1 << 21, 1024
	// longestWord is more than any feed passes on.
	longestWord = 256
	// See tidy.
	strayFor, crowdedFor = 30 * 24 * time.Hour, 24 * time.Hour
)

// A shelf has the series.
type shelf struct {
	lines map[string]*line
	count int
	// strays counts the series of lines that are in no stream.
	strays     int
	lastNumber uint64
}

type line struct {
	series []*series
	// streams has two while the line moves, and none if it is a stray.
	streams []*stream
}

type series struct {
	relayed.Definition
	number uint64
	line   *line // nil once it is dropped
	// values has the last sample of each of its last values, newest first. words is nil unless one of them is a word.
	values [relayed.HeldValues]value
	words  *[relayed.HeldValues]string
	held   uint8
	// loggedIn is the journal's era in which it was last defined there.
	loggedIn uint32
	// taken is when this run last took a sample of it, by Relay.seconds. It is 0 if it has taken none.
	taken uint32
}

type value struct {
	at   int64
	bits uint64 // so that NaN, which stands for a malformed sample, equals itself
}

// note takes a sample.
func (s *series) note(e *relayed.Entry) {
	if e.Word != "" && s.words == nil {
		s.words = new([relayed.HeldValues]string)
	}
	bits, replaced := math.Float64bits(e.Value), 0
	for replaced < int(s.held) && (s.values[replaced].bits != bits || s.words != nil && s.words[replaced] != e.Word) {
		replaced++
	}
	replaced = min(replaced, relayed.HeldValues-1)
	s.held = max(s.held, uint8(replaced+1))
	if replaced > 0 {
		copy(s.values[1:], s.values[:replaced])
	}
	s.values[0] = value{e.At, bits}
	if s.words != nil {
		copy(s.words[1:], s.words[:replaced])
		s.words[0] = e.Word
	}
}

// addHeld appends its definition and its values, oldest first.
func (s *series) addHeld(to *relayed.Chunk) {
	e := relayed.Entry{Series: s.number, Definition: &s.Definition}
	for i, v := range slices.Backward(s.values[:s.held]) {
		e.At, e.Value = v.at, math.Float64frombits(v.bits)
		if s.words != nil {
			e.Word = s.words[i]
		}
		to.Add(&e)
		e.Definition = nil
	}
}

// find returns the series that a feed's stands for, or nil if there is no room for it.
func (h *shelf) find(of *feed.Series) *series {
	definition := relayed.Definition{Subject: of.Subject, Name: of.Name, Summed: of.Sum != nil}
	known := h.lines[of.Line].find(definition)
	if known != nil && !definition.Summed {
		known.Definition = definition // The feed's copy is kept anyway.
		return known
	}
	if known != nil { // The feed's total has begun again at zero.
		h.drop(known)
	}
	h.lastNumber++
	return h.add(h.lastNumber, definition)
}

func (l *line) find(d relayed.Definition) *series {
	if l == nil {
		return nil
	}
	for _, s := range l.series {
		if s.Labels == d.Labels && *s.Name == *d.Name {
			return s
		}
	}
	return nil
}

// add returns nil if there is no room. Strays may take only a quarter of it.
func (h *shelf) add(number uint64, d relayed.Definition) *series {
	l := h.lines[d.Line]
	if l != nil && len(l.series) == mostOfLine {
		h.drop(slices.MinFunc(l.series, func(a, b *series) int { return cmp.Compare(a.values[0].at, b.values[0].at) }))
	}
	stray := l == nil || l.streams == nil
	if h.count >= mostSeries || stray && h.strays >= mostSeries/4 {
		return nil
	}
	if l == nil {
		l = new(line)
		h.lines[d.Line] = l
	}
	s := &series{Definition: d, number: number, line: l}
	l.series = append(l.series, s)
	h.count++
	if stray {
		h.strays++
	}
	return s
}

func (h *shelf) drop(s *series) {
	l := s.line
	l.series, s.line = slices.DeleteFunc(l.series, func(other *series) bool { return other == s }), nil
	h.count--
	if l.streams == nil {
		h.strays--
	}
}

// dropAll makes every state unknown.
func (h *shelf) dropAll() {
	for _, l := range h.lines {
		for len(l.series) > 0 {
			h.drop(l.series[0])
		}
	}
}

// tidy forgets the strays that have long been silent. If room is short it forgets other silent series too, such as those
// whose labels have changed. A state that goes with them is unknown to a member once that connects again, and never wrong.
func (h *shelf) tidy(now time.Time) {
	crowded := h.count > mostSeries/2
	for name, l := range h.lines {
		keptFor := strayFor
		if crowded {
			keptFor = crowdedFor
		} else if l.streams != nil {
			continue
		}
		for _, s := range slices.Clone(l.series) {
			if s.values[0].at < now.Add(-keptFor).UnixNano() {
				h.drop(s)
			}
		}
		if l.streams == nil && len(l.series) == 0 {
			delete(h.lines, name)
		}
	}
}

// enter puts a line in a stream.
func (h *shelf) enter(name string, to *stream) *line {
	l := h.lines[name]
	if l == nil {
		l = new(line)
		h.lines[name] = l
	}
	if l.streams == nil {
		h.strays -= len(l.series)
	}
	l.streams = append(l.streams, to)
	return l
}

// leave is the inverse of enter.
func (h *shelf) leave(l *line, from *stream) {
	l.streams = slices.DeleteFunc(l.streams, func(s *stream) bool { return s == from })
	if len(l.streams) == 0 {
		l.streams = nil
		h.strays += len(l.series)
	}
}
