package incident

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// spells has the window since which each of some lines has been in one state. That can be far longer than Memory,
// so the diary has their beginnings for a new leader.
type spells struct {
	cohorts []Cohort       // oldest first
	lines   lineset.Bitmap // those of the cohorts
}

// keep ends the spells of the lines that a mask lacks. It comes before begin, in each window.
func (s *spells) keep(mask lineset.Mask, ids int) {
	s.lines = reset(s.lines, ids)
	for n := range s.cohorts {
		s.cohorts[n].Lines = s.cohorts[n].Lines.In(mask)
		s.lines.Include(s.cohorts[n].Lines)
	}
	s.cohorts = slices.DeleteFunc(s.cohorts, func(c Cohort) bool { return len(c.Lines) == 0 })
}

// begin starts the spells of some lines that have none.
func (s *spells) begin(c Cohort) {
	if len(c.Lines) == 0 {
		return
	}
	at, found := slices.BinarySearchFunc(s.cohorts, c.Onset, func(c Cohort, onset int64) int { return cmp.Compare(c.Onset, onset) })
	if !found {
		s.cohorts = slices.Insert(s.cohorts, at, Cohort{Onset: c.Onset})
	}
	s.cohorts[at].Lines = s.cohorts[at].Lines.Union(c.Lines)
	s.lines.Include(c.Lines)
}

// end ends the spells of some lines.
func (s *spells) end(lines lineset.Set) {
	ended := lines.Bitmap()
	s.keep(func(at int) uint64 { return ^ended.Word(at) }, 64*len(s.lines))
}

// through returns the lines whose spells began in a window or before it.
func (s *spells) through(window int64) lineset.Set {
	after, _ := slices.BinarySearchFunc(s.cohorts, window+1, func(c Cohort, onset int64) int { return cmp.Compare(c.Onset, onset) })
	return LinesOf(s.cohorts[:after])
}

// date sorts a part's lines by their spells. Those that have none keep its onset.
func (s *spells) date(p part) (parts []part) {
	known := p.Lines.In(s.lines.Word)
	if len(known) > 0 {
		wanted := known.Bitmap()
		for _, c := range s.cohorts {
			parts = append(parts, part{p.from, Cohort{c.Onset, c.Lines.In(wanted.Word)}})
		}
	}
	return slices.DeleteFunc(append(parts, p.with(p.Lines.Without(known))), part.empty)
}

// lastingSpell is after how many windows a line's onset goes into the diary. Until then the recent windows show it,
// and most spells are over far sooner.
const lastingSpell = Memory - recent

// noteOnsets writes down the onsets that the recent windows will soon not show, and those of some lines that they do not show now.
func (t *Tracker) noteOnsets(hidden lineset.Set, keep int64) {
	lasting := t.window - lastingSpell + 1
	for _, c := range t.onsets.cohorts {
		// A line that has just left an incident may have been down for all of Memory.
		if fresh := c.Onset > min(t.onsetsNoted, t.window-Memory); fresh && c.Onset <= lasting {
			t.diary.note(entry{topicOnsets, c.Onset}, keep, c.Lines)
		}
	}
	t.onsetsNoted = lasting
	for _, p := range t.onsets.date(part{nil, Cohort{t.window, hidden.In(t.onsets.lines.Word)}}) {
		t.diary.note(entry{topicOnsets, p.Onset}, keep, p.Lines)
	}
}

// beginOnsets starts the spells of some lines, as the recent windows show them.
func (t *Tracker) beginOnsets(lines lineset.Set) {
	var byAge [Memory + 1]lineset.Set
	for line := range lines.All() {
		byAge[t.history.sinceOnset(line)].Push(line)
	}
	for age, lines := range byAge {
		t.onsets.begin(Cohort{t.window - int64(age) + 1, lines})
	}
}

// sinceOnset returns how many windows have come since a line went down, with that one, up to Memory. A pause of under
// recent windows is no repair. One that is off has been down since it first alerted, as its equipment may say why a poll later.
func (h *history) sinceOnset(line uint32) (windows int) {
	down, off := h.alerts.past(line)|h.blind.past(line), h.off.past(line)
	if after := bits.TrailingZeros32(uint32(off)); (down &^ off).last(after) != 0 { // It has failed since it was off.
		down = down.last(after)
	}
	for age := 0; age < Memory && (windows == 0 || age-windows < recent); age++ {
		if down>>age&1 != 0 {
			windows = age + 1
		}
	}
	return max(1, windows)
}

// recallSpells takes up the spells that the last leader followed. The diary does not say when one ended, so the recent windows must.
func (t *Tracker) recallSpells() {
	h, ids := &t.history, 64*len(t.held)
	unwell := lineset.Select(ids, func(at int) uint64 { return t.free(at) & (h.alerted(at) | h.blind.any(at, recent)) })
	t.onsets.cohorts = t.diary.latest(topicOnsets, unwell)
	for n, c := range t.onsets.cohorts {
		t.onsets.cohorts[n].Lines = c.Lines.In(h.neverCalm(int(min(Memory, t.window-c.Onset+1))))
	}
	t.onsets.keep(all, ids)
	unknown := unwell.In(func(at int) uint64 { return ^t.onsets.lines.Word(at) })
	t.spellsUnknown = !t.diary.has(topicOnsets)
	if !t.spellsUnknown { // A lasting spell that it lacks began before all that it has.
		forgotten := unknown.Where(func(line uint32) bool { return h.sinceOnset(line) > lastingSpell })
		t.onsets.begin(Cohort{0, forgotten})
		unknown = unknown.Without(forgotten)
	}
	t.beginOnsets(unknown)

	// A ticket that was held before its line last went down was for another fault.
	held, down, onsets := t.diary.latest(topicHeld, unwell), lineset.NewBitmap(ids), t.onsets.cohorts
	for n, c := range held {
		for ; len(onsets) > 0 && onsets[0].Onset <= c.Onset; onsets = onsets[1:] {
			down.Include(onsets[0].Lines)
		}
		held[n].Lines = c.Lines.In(down.Word)
	}
	t.heldBack.cohorts = held
	t.heldBack.keep(all, ids)
}

// neverCalm gives the lines that have not been seen well for recent windows in a row, within the last so many.
func (h *history) neverCalm(windows int) lineset.Mask {
	return func(at int) uint64 {
		var calm uint64
		for age := 0; age+recent <= windows; age++ {
			if (h.deferred >> age).last(recent) == 0 {
				calm |= ^(h.alerts.between(at, age, age+recent) | h.blind.between(at, age, age+recent))
			}
		}
		return ^calm
	}
}

// adoptSpells guesses what 0.7.0 did not store, once the policy and the silences are known. A line that has alerted for all of
// Memory with no incident was being held: by a brief silence that could still cover it, or else for its ticket.
func (t *Tracker) adoptSpells(briefs []Silence) {
	oldest := t.window - Memory + 1
	lines := t.onsets.through(oldest).In(t.history.alerted).In(t.free)
	for _, s := range briefs {
		_, until := s.Span()
		last := min(oldest, t.schedule.At(until.Add(-time.Nanosecond))-1)
		if covers := t.coversOf(last, []Silence{s}); s.Every > 0 || len(covers.forLong)+len(covers.briefly) == 0 {
			continue
		}
		covered := t.heldBy([]Silence{s}, lines)
		lines = lines.Without(covered)
		t.onsets.end(covered)
		t.onsets.begin(Cohort{last, covered})
	}
	if t.policy.TicketAfter > 0 {
		covers := t.coversOf(oldest, briefs)
		lines = lines.Without(t.heldBy(slices.Concat(covers.forLong, covers.briefly), lines))
		t.holdBack(Cohort{oldest, lines})
	}
}
