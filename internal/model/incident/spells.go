package incident

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// spells has the window since which each of some lines has been in one state. That can be far longer than Memory,
// so each beginning goes into the diary, where a new leader finds it. Only those lines cost memory.
type spells struct {
	topic   Topic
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

// begin starts the spells of some lines that have none. The diary keeps them for so many windows.
func (s *spells) begin(c Cohort, d *diary, windows int64) {
	if len(c.Lines) == 0 {
		return
	}
	at, found := slices.BinarySearchFunc(s.cohorts, c.Onset, func(c Cohort, onset int64) int { return cmp.Compare(c.Onset, onset) })
	if !found {
		s.cohorts = slices.Insert(s.cohorts, at, Cohort{Onset: c.Onset})
	}
	s.cohorts[at].Lines = s.cohorts[at].Lines.Union(c.Lines)
	s.lines.Include(c.Lines)
	d.note(entry{s.topic, c.Onset}, windows, c.Lines)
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

// recallSpells takes up the spells that the last leader followed. The diary does not say when one ended, so the recent windows must.
func (t *Tracker) recallSpells() {
	h, ids := &t.history, 64*len(t.held)
	troubled := lineset.Select(ids, t.troubled)
	cohorts := t.diary.latest(topicOnsets, troubled)
	for n, c := range cohorts {
		if c.Onset <= t.window-Memory {
			cohorts[n].Lines = c.Lines.In(h.neverCalm)
		}
	}
	if t.diary.has(topicOnsets) { // What it lacks began before all that it has.
		lasting := troubled.In(h.neverCalm).Without(LinesOf(cohorts))
		cohorts = slices.Insert(cohorts, 0, Cohort{0, lasting})
	}
	t.onsets.cohorts = cohorts
	t.onsets.keep(all, ids)

	// A ticket that was held before its line last went down was for another fault.
	held, down := t.diary.latest(topicHeld, troubled), lineset.NewBitmap(ids)
	cohorts = t.onsets.cohorts
	for n, c := range held {
		for ; len(cohorts) > 0 && cohorts[0].Onset <= c.Onset; cohorts = cohorts[1:] {
			down.Include(cohorts[0].Lines)
		}
		held[n].Lines = c.Lines.In(down.Word)
	}
	t.heldBack.cohorts = held
	t.heldBack.keep(all, ids)
}

// neverCalm gives the lines that have not been seen well for recent windows in a row, within Memory.
func (h *history) neverCalm(at int) uint64 {
	var calm uint64
	for age := 0; age+recent <= Memory; age++ {
		if (h.deferred >> age).last(recent) == 0 {
			calm |= ^(h.alerts.between(at, age, age+recent) | h.blind.between(at, age, age+recent))
		}
	}
	return ^calm
}
