package stream

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A Spell is a time in which a metric of a line came under one set of labels.
type Spell struct {
	Part, Rest Labels
	// First and Last are the times of samples, and Step is the time between two of them, or 0.
	First, Last, Step int64
}

// value looks among the declared labels too, since one metric's profile may name a label that another's does not.
func (s *Spell) value(name string) string { return cmp.Or(s.Rest.Get(name), s.Part.Get(name)) }

// fits reports whether a spell shares any name with some labels, and whether it has none of them with another value.
func (s *Spell) fits(labels [][2]string) (shared, fits bool) {
	for _, label := range labels {
		own := s.Part.Get(label[0])
		if own == "" {
			own = s.Rest.Get(label[0])
		}
		if own != "" && own != label[1] {
			return true, false
		}
		shared = shared || own != ""
	}
	return shared, true
}

func (s *Spell) sameLabels(other *Spell) bool { return s.Rest == other.Rest && s.Part == other.Part }

// fills reports whether a spell has had two polls, and lies wholly between two times. One poll may be of a slower link beside the others.
// A longer spell may share its first and last polls, as in a rolling update.
func (s *Spell) fills(from, to int64) bool {
	if s.Last-s.First > s.Step+s.Step/2 {
		return from < to && from-s.Step/2 <= s.First && s.Last <= to+s.Step/2
	}
	return from < s.First && s.First < s.Last && s.Last < to
}

// overlaps reports whether two spells have more in common than one's last poll and the other's first.
func (s *Spell) overlaps(other *Spell) bool {
	step := min(cmp.Or(s.Step, other.Step), cmp.Or(other.Step, s.Step)) // The longer may be of a pause, or of slower polls since.
	onePoll := min(step/2, int64(LastWord))
	precedes := func(a, b *Spell) bool { return a.Last < b.First || a.Last <= b.First+onePoll && a.First < b.First }
	return !precedes(s, other) && !precedes(other, s)
}

func (s *Spell) join(other *Spell) {
	if other.Last > s.Last {
		if twoPolls := s.First == s.Last && other.First == other.Last; twoPolls {
			s.Step = other.Last - s.Last
		}
		s.Last, s.Step = other.Last, cmp.Or(other.Step, min(s.Step, other.Last-s.Last))
	}
	s.First = min(s.First, other.First)
}

// BeganEarlier is the value of a bygone sample whose spell may have begun before its known start.
const BeganEarlier = 1

// A History has the spells of one metric of a line. Exported fields are saved.
type History struct {
	Metric string
	Spells []Spell
	// Forgotten is the end of the last spell that had to go, or that an earlier release did not note. Whatever ended by then may have had another beside it.
	Forgotten int64

	unsaved *unsavedPast
}

// An unsavedPast is what an earlier release did not note. A relay or Kafka may tell it again.
type unsavedPast struct {
	// until is its end, and lost that of what is forgotten for any other reason.
	until, lost int64
	// The old polls that have come since go back to retoldFrom. They leave no gap once they have reached until.
	retoldFrom int64
	hasNoGap   bool
}

// Forget says that the history is not whole up to some time.
func (h *History) Forget(until int64) {
	if h.Forgotten = max(h.Forgotten, until); h.unsaved != nil {
		h.unsaved.lost = max(h.unsaved.lost, until)
	}
}

// ForgetUnsaved is Forget for a time that Retell may fill.
func (h *History) ForgetUnsaved(until int64) {
	if h.unsaved == nil {
		h.unsaved = &unsavedPast{lost: h.Forgotten, retoldFrom: math.MaxInt64}
	}
	h.Forgotten, h.unsaved.until = max(h.Forgotten, until), max(h.unsaved.until, until)
}

// Retell takes the times of some old polls, which have been added.
func (h *History) Retell(first, last int64) {
	past := h.unsaved
	if past == nil || first > past.until {
		return
	}
	past.retoldFrom, past.hasNoGap = min(past.retoldFrom, first), past.hasNoGap || last >= past.until
	if past.hasNoGap {
		h.Forgotten = max(past.lost, past.retoldFrom)
	}
}

// A history keeps fewSpells however old they are, and up to mostSpells for spellsKeptFor.
const (
	fewSpells, mostSpells = 4, 512
	spellsKeptFor         = int64(24 * time.Hour)
)

// Add takes a spell, which may be of one poll. It goes on from the last with its labels, unless others had their turn in between.
func (h *History) Add(s Spell) {
	var before *Spell
	for i := range h.Spells {
		own := &h.Spells[i]
		if own.sameLabels(&s) && own.First <= s.First && (before == nil || own.First > before.First) {
			before = own
		}
	}
	if before != nil && !h.hasTurn(before.Last, s.First) {
		before.join(&s)
		return
	}
	for len(h.Spells) >= fewSpells {
		oldest := slices.MinFunc(h.Spells, func(a, b Spell) int { return cmp.Compare(a.Last, b.Last) })
		if len(h.Spells) < mostSpells && oldest.Last > s.Last-spellsKeptFor {
			break
		}
		h.Forget(oldest.Last)
		h.Spells = slices.DeleteFunc(h.Spells, func(other Spell) bool { return other == oldest })
	}
	h.Spells = append(h.Spells, s)
}

// hasTurn reports whether some labels came and went between two times.
func (h *History) hasTurn(from, to int64) bool {
	return slices.ContainsFunc(h.Spells, func(s Spell) bool { return s.fills(from, to) })
}

// has reports whether any spell has a label with some value.
func (h *History) has(name, value string) bool {
	return slices.ContainsFunc(h.Spells, func(s Spell) bool { return s.value(name) == value })
}

// overlapsOnOnePort reports whether two spells with the same declared labels have had two values of another at once.
func (h *History) overlapsOnOnePort(name, one, other string) bool {
	for i := range h.Spells {
		s := &h.Spells[i]
		if s.Part == "" || s.value(name) != one {
			continue
		}
		for j := range h.Spells {
			if its := &h.Spells[j]; its.Part == s.Part && its.value(name) == other && s.overlaps(its) {
				return true
			}
		}
	}
	return false
}

// turns returns when a label had some value, in order, whatever the other labels were. A pause ends a turn only if another value filled it.
func (h *History) turns(name, value string) []Spell {
	var own, others []Spell
	for _, s := range h.Spells {
		if s.value(name) == value {
			own = append(own, s)
		} else {
			others = append(others, s)
		}
	}
	slices.SortFunc(own, func(a, b Spell) int { return cmp.Compare(a.First, b.First) })
	turns := own[:1]
	for _, s := range own[1:] {
		last := &turns[len(turns)-1]
		if s.First > last.Last && slices.ContainsFunc(others, func(other Spell) bool { return other.fills(last.Last, s.First) }) {
			turns = append(turns, s)
		} else {
			last.join(&s)
		}
	}
	return turns
}
