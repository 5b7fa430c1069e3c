package relay

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/relayed"
	identities "github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// When each series was sent is the evidence for whether a state has been replaced: see replaced.go. It goes by the samples' own dates, as a member's does.
// A series has one spell, unless another began while it paused, as when a job is renamed and renamed back.

// mostEarlier bounds a line's earlier spells. A later pause is overlooked, so whatever ran meanwhile passes for a second link.
const mostEarlier = 256

type spell struct {
	of          *series
	first, last int64
}

// begin takes the date of a sample, which may be a series' first.
func (s *series) begin(at int64) {
	if s.since == 0 {
		s.since, s.line.changedAt = at, max(s.line.changedAt, at)
	}
}

// after returns a new series that has the spell of one with the same labels, which has been dropped for it and may be nil.
func (s *series) after(dropped *series) *series {
	if dropped != nil && dropped.count > 0 && len(s.line.earlier) < mostEarlier {
		s.line.earlier = append(s.line.earlier, spell{s, dropped.since, dropped.values[dropped.newest()].at})
	}
	return s
}

// beginAnew is for a replaced state that is sent again. Its earlier words were of another turn, and so ran beside nothing.
func (h *shelf) beginAnew(s *series) {
	var others []identities.Spell
	for _, other := range s.line.series {
		isCurrent := other.Metric == s.Metric && !other.replaced && other.count > 0
		if isCurrent && h.identity(other).Part == h.identity(s).Part {
			others = append(others, h.whole(other))
		}
	}
	if identities.ShowsTwoLinks(h.whole(s), others) {
		return
	}
	s.line.earlier = slices.DeleteFunc(s.line.earlier, func(one spell) bool { return one.of == s })
	s.since = 0
}

// resume takes the dates of the samples before and after a pause, and the step before that. Another series may have begun in its last poll.
func (s *series) resume(last, next, step int64) {
	l := s.line
	if l.changedAt > last-step/2 && len(l.earlier) < mostEarlier {
		l.earlier = append(l.earlier, spell{s, s.since, last})
		s.since, l.changedAt = next, max(l.changedAt, next)
	}
}

// spells yields the dates of each spell's first and last sample, in order.
func (s *series) spells(yield func(first, last int64) bool) {
	for _, one := range s.line.earlier {
		if one.of == s && !yield(one.first, one.last) {
			return
		}
	}
	last := s.values[s.newest()].at
	yield(min(s.since, last), last)
}

func (s *series) firstKnown() int64 {
	for first := range s.spells {
		return first
	}
	return s.since
}

// whole returns all a series' spells as one.
func (h *shelf) whole(s *series) identities.Spell {
	id := h.identity(s)
	all := identities.Spell{Part: id.Part, Rest: id.Rest, First: s.since}
	for first, last := range s.spells {
		all.First, all.Last = min(all.First, first), last
	}
	return all
}

func (h *shelf) history(l *line, metric string) identities.History {
	history := identities.History{Metric: metric}
	for _, s := range l.series {
		if s.Metric != metric {
			continue
		}
		id := h.identity(s)
		if s.beganEarlier {
			history.Forgotten = max(history.Forgotten, s.firstKnown())
		}
		for first, last := range s.spells {
			history.Spells = append(history.Spells, identities.Spell{Part: id.Part, Rest: id.Rest, First: first, Last: last, Step: s.step})
		}
	}
	return history
}

func (one spell) add(to *relayed.Chunk) {
	first := relayed.Entry{Series: one.of.number, At: one.first}
	if one.of.beganEarlier && one.first == one.of.firstKnown() {
		first.Value = identities.BeganEarlier
	}
	to.Add(&first)
	to.Add(&relayed.Entry{Series: one.of.number, At: one.last})
}

func (s *series) addSpells(to *relayed.Chunk) {
	for first, last := range s.spells {
		spell{s, first, last}.add(to)
	}
}

// spellsInOrder is how a member needs them. It joins two of one series unless it knows of another in between.
func (l *line) spellsInOrder() (all []spell) {
	for _, s := range l.series {
		for first, last := range s.spells {
			all = append(all, spell{s, first, last})
		}
	}
	slices.SortStableFunc(all, func(a, b spell) int { return cmp.Compare(a.first, b.first) })
	return all
}

// readSpells gives the series of a recordSpells theirs. It passes over those that are gone.
func readSpells(chunk []byte, byNumber map[uint64]*series) error {
	var before spell
	entries := 0
	return relayed.ReadChunk(chunk, func(e *relayed.Entry) {
		entries++
		s := byNumber[e.Series]
		switch {
		case s == nil || s.line == nil:
		case entries%2 == 0:
			before = spell{s, s.since, e.At}
		case before.of == s:
			s.line.earlier = append(s.line.earlier, before)
			s.since, s.line.changedAt = e.At, max(s.line.changedAt, e.At)
		default:
			s.line.earlier = slices.DeleteFunc(s.line.earlier, func(one spell) bool { return one.of == s })
			s.since, s.beganEarlier = e.At, e.Value == identities.BeganEarlier
		}
	})
}

// differ reports whether some series differ in more than their pollers.
func (h *shelf) differ(alike []*series) bool {
	return slices.ContainsFunc(alike, func(s *series) bool { return h.identity(s).Rest != h.identity(alike[0]).Rest })
}

// spellFrames returns the KindSpells of the lines on which a state may have been replaced, or may be when it is next sent.
func (h *shelf) spellFrames(lines []*line, now second) (frames []byte) {
	var chunk relayed.Chunk
	for _, l := range lines {
		hasEnded := func(s *series) bool { return s.beats >= fewBeats && s.overdue(now) }
		if len(l.earlier) == 0 && !slices.ContainsFunc(l.series, hasEnded) && !slices.ContainsFunc(h.rivals(l), h.differ) {
			continue
		}
		for _, one := range l.spellsInOrder() {
			one.add(&chunk)
			if len(chunk.Bytes) >= relayed.FullChunk {
				frames = append(frames, wire.Frame(relayed.KindSpells, chunk.Bytes)...)
				chunk.Reset()
			}
		}
	}
	return append(frames, wire.Frame(relayed.KindSpells, chunk.Bytes)...)
}
