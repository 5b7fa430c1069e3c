package relay

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/relayed"
	identities "github.com/quorvet/quorvet/internal/collector/stream"
)

// Only a collector's config says which series are states that are sent on change. So a relay holds the last values of all,
// even for lines that it has not been given yet: a device may send a line's only state before the inventory has that line.

const (
	// mostSeries bounds the memory. mostOfLine is what one line can take of it, and mostStrays what the lines can that are in no stream.
	// A line may have one more than a collector tests, which shows a member of any release that it has too many.
	mostSeries, mostOfLine, mostStrays = 1 << 23, 1024 + 1, 1 << 20
	// longestWord is more than any feed passes on.
	longestWord = 256
)

// A shelf has the series.
type shelf struct {
	lines map[string]*line
	count int
	// strays counts the series of lines that are in no stream.
	strays     int
	lastNumber uint64
	// bases has what is added to the totals that the feed has begun again.
	bases map[*series]float64
	// outdated has the streams whose members have yet to learn that a line is crowded, or no longer is.
	outdated []*stream
	reaper
}

type line struct {
	// series is in the order in which they began.
	series []*series
	// streams has two while the line moves, and none if it is a stray.
	streams []*stream
	// left is when it last became a stray, if it did in this run.
	left second
	// refusedAt is 0 unless it is crowded: see crowded.go.
	refusedAt second
	// earlier has the spells before its series' last pauses, and changedAt is when the last of all began.
	earlier   []spell
	changedAt int64
}

type series struct {
	relayed.Definition
	number uint64
	line   *line // nil once it is dropped
	// id is nil until it is needed.
	id *identities.Identity
	held
	pace
	// loggedIn is the journal's era in which it was last defined there.
	loggedIn uint32
}

// find returns the series that a feed's stands for, given its first sample. That is nil if there is no room for it.
func (h *shelf) find(first *feed.Sample, now second) *series {
	definition := relayed.Definition{Subject: first.Subject, Name: first.Name, Summed: first.Sum != nil}
	l := h.lines[first.Line]
	known := l.find(definition)
	if known != nil && known.Summed == definition.Summed && (!known.Summed || h.continues(known, first)) {
		known.Definition = definition // The feed's copy is kept anyway.
		return known
	}
	if known != nil {
		h.drop(known)
	}
	if !h.admits(l, now) {
		return nil
	}
	h.lastNumber++
	return h.add(h.lastNumber, definition, now).after(known)
}

// continues reports whether a total of deltas can go on with a sample. The feed's own begins at zero after a restart.
func (h *shelf) continues(total *series, first *feed.Sample) bool {
	if first.Sum.Continued {
		return true
	}
	last := total.values[total.newest()]
	since := first.Time.UnixNano() - last.at
	if !first.Sum.Rated || since < 0 {
		return false
	}
	h.bases[total] = math.Float64frombits(last.bits) + math.Round(first.Sum.Rate*float64(since)) - first.Value
	return true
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

// add does not ask whether there is room.
func (h *shelf) add(number uint64, d relayed.Definition, now second) *series {
	l := h.lines[d.Line]
	if l == nil {
		l = new(line)
		h.lines[d.Line] = l
	}
	s := &series{Definition: d, number: number, line: l, pace: pace{born: now, heard: now}}
	l.series = append(l.series, s)
	h.count++
	if l.streams == nil {
		h.strays++
	}
	return s
}

func (h *shelf) drop(s *series) {
	l := s.line
	l.series, s.line = slices.DeleteFunc(l.series, func(other *series) bool { return other == s }), nil
	l.earlier = slices.DeleteFunc(l.earlier, func(one spell) bool { return one.of == s })
	delete(h.bases, s)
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
		l.streams, l.left = nil, secondOf(unixNow())
		h.strays += len(l.series)
	}
}
