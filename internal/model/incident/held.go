package incident

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A line may be down for a while before it gets an incident. Neither kind of wait hides or adds anything:
//
//   - Under a silence with an UpTo it is spared, and counts for nothing. Once that cover ends, it counts if it is still down.
//   - Under the rules' TicketAfter only its ticket is held back. It counts wherever it would if it had that ticket.

// holds is what waits in one window.
type holds struct {
	spared     lineset.Bitmap // they get no incident yet
	soonDue    lineset.Set    // those of them whose cover ends within young windows
	uncovered  lineset.Bitmap // their cover has ended within young windows
	justDue    lineset.Set    // it has in this one
	stillBlind lineset.Set    // they have no verdict, and it has within longestPause
	unticketed lineset.Bitmap // they get no ticket of their own yet
}

// followOnsets notes when the lines that are down, and in no incident, went down. It then finds those that wait.
func (t *Tracker) followOnsets() {
	briefs := slices.DeleteFunc(slices.Clone(t.muting.briefs), func(s Silence) bool { return t.now.Sub(s.End()) > s.UpTo+longestPause*t.schedule.Window })
	t.holds = holds{}
	adopts := t.spellsUnknown
	t.spellsUnknown = false
	if t.policy.TicketAfter == 0 && len(briefs) == 0 && len(t.heldBack.cohorts) == 0 {
		t.onsets, t.heldBack = spells{}, spells{}
		return
	}
	h, ids := &t.history, t.topology.Len()
	lasts := func(at int) uint64 { return t.free(at) &^ h.calm(at) }
	afterOff := lineset.Select(ids, h.downAfterOff)
	anew := t.downAnew(afterOff, briefs).Bitmap()
	t.onsets.keep(func(at int) uint64 { return lasts(at) &^ anew.Word(at) }, ids)
	t.heldBack.keep(func(at int) uint64 { return lasts(at) &^ h.off.now(at) }, ids)
	t.beginOnsets(lineset.Select(ids, func(at int) uint64 { return t.troubled(at) &^ t.onsets.lines.Word(at) }))
	if adopts {
		t.adoptSpells(briefs)
	}
	t.noteOnsets(afterOff, t.windowsToKeep(t.longestWait()))
	t.spared, t.uncovered, t.unticketed = lineset.NewBitmap(ids), lineset.NewBitmap(ids), lineset.NewBitmap(ids)
	for _, c := range t.onsets.cohorts {
		t.hold(c, briefs)
	}
	t.unspareCutPorts()
}

// longestWait returns for how long a line can be held or spared.
func (t *Tracker) longestWait() time.Duration {
	longest := t.policy.TicketAfter
	for _, s := range t.muting.briefs {
		longest = max(longest, s.UpTo)
	}
	return longest
}

// windowsToKeep returns for how long a spell matters, if it may be held for some time.
func (t *Tracker) windowsToKeep(hold time.Duration) int64 {
	return int64(hold/t.schedule.Window) + 2*young
}

// troubled gives the lines that are down or off, and in no incident. One that has just come back could still get one.
func (t *Tracker) troubled(at int) uint64 {
	return t.free(at) & (t.history.alerted(at) | t.history.blind.word(at, 0))
}

// downAnew takes the lines that fail as their power returns. It returns those for which that is another trouble:
// the work that took their power does not cover them.
func (t *Tracker) downAnew(afterOff lineset.Set, briefs []Silence) (lines lineset.Set) {
	for _, p := range t.onsets.date(part{nil, Cohort{t.window, afterOff}}) {
		covers := t.coversOf(p.Onset, briefs)
		lines = lines.Union(p.Lines.Without(t.heldBy(slices.Concat(covers.forLong, covers.briefly), p.Lines)))
	}
	return lines
}

// downAfterOff gives the lines that have just gone down, and were off until a recent window.
func (h *history) downAfterOff(at int) uint64 {
	if h.off.lately.Word(at) == 0 {
		return 0
	}
	wasDown := h.alerts.word(at, 1) | h.blind.word(at, 1)&^h.off.word(at, 1)
	return h.down(at) &^ wasDown & h.off.between(at, 1, recent+1)
}

// unspareCutPorts lets a page that has just been sent take the spared lines of the ports that it has cut.
// Otherwise they would page for the same cut again, once their silence had run out.
func (t *Tracker) unspareCutPorts() {
	spared := lineset.Select(t.topology.Len(), t.spared.Word)
	for _, c := range t.cases {
		fresh := c.Kind == Fault && c.State.Live() && c.pagedForPlace() && t.window <= c.Settles
		if len(spared) == 0 || !fresh || c.silenced {
			continue
		}
		cut := t.topology.byHolder(LinesOf(c.cohorts))
		t.spared.Exclude(spared.Where(func(line uint32) bool {
			port := t.topology.holding(line)
			return dominant(cut[port].Len(), t.topology.size(port))
		}))
	}
}

// covers sorts the brief silences under which a spell began, by when they cease to spare it. Young windows count as brief.
type covers struct {
	forLong, briefly, justEnded, latelyEnded []Silence
	// ended has all that have within longestPause, and lastEnd is when the last of them did.
	ended   []Silence
	lastEnd time.Time
}

func (t *Tracker) coversOf(onset int64, briefs []Silence) (c covers) {
	began, youth := t.schedule.End(onset), young*t.schedule.Window
	for _, s := range briefs {
		end := began.Add(s.UpTo)
		if s.Lifted != nil && s.Lifted.At.Before(end) {
			end = s.Lifted.At
		}
		left := end.Sub(t.now)
		if left <= -longestPause*t.schedule.Window {
			continue
		}
		if _, inForce := s.at(began); !inForce {
			continue
		}
		if left <= 0 {
			c.ended = append(c.ended, s)
		}
		if left <= 0 && end.After(c.lastEnd) {
			c.lastEnd = end
		}
		switch {
		case left > youth:
			c.forLong = append(c.forLong, s)
		case left > 0:
			c.briefly = append(c.briefly, s)
		case left > -t.schedule.Window:
			c.justEnded = append(c.justEnded, s)
		case left > -youth:
			c.latelyEnded = append(c.latelyEnded, s)
		}
	}
	return c
}

// hold adds a cohort's lines to those that wait, or have lately ceased to. The longest cover of each counts.
func (t *Tracker) hold(c Cohort, briefs []Silence) {
	if t.now.Sub(t.schedule.End(c.Onset)) < t.policy.TicketAfter {
		t.unticketed.Include(c.Lines)
	}
	covers, rest := t.coversOf(c.Onset, briefs), c.Lines
	take := func(silences []Silence) lineset.Set {
		lines := t.heldBy(silences, rest)
		if len(lines) > 0 {
			rest = rest.Without(lines)
		}
		return lines
	}
	long, soon := take(covers.forLong), take(covers.briefly)
	just, lately := take(covers.justEnded), take(covers.latelyEnded)
	t.spared.Include(long.Union(soon))
	if due := just.Union(lately); len(due) > 0 {
		t.uncovered.Include(due)
		t.spared.Include(due.In(t.wellSince(t.schedule.At(covers.lastEnd.Add(-time.Nanosecond)))))
	}
	t.stillBlind = t.stillBlind.Union(t.heldBy(covers.ended, c.Lines.In(t.history.dark).Without(long).Without(soon)))
	t.soonDue, t.justDue = t.soonDue.Union(soon), t.justDue.Union(just)
}

// unexcused gives the lines that are still without verdicts, and whose excuse for that has ended within young windows.
// They count as newly blind, so they add up as they would have without it.
func (t *Tracker) unexcused() lineset.Mask {
	afterPower := t.diary.between(topicUnexcused, t.window-young+1, t.window).Bitmap()
	return func(at int) uint64 {
		if lines := afterPower.Word(at) | t.uncovered.Word(at); lines != 0 {
			return lines&t.history.gone(at) | afterPower.Word(at)&t.history.longDark(at)
		}
		return 0
	}
}

// justUnexcused returns those whose excuse has ended in this window.
func (t *Tracker) justUnexcused() lineset.Set {
	return t.justDue.Union(t.diary.lines[entry{topicUnexcused, t.window}])
}

// newlyDark gives the lines that have been without verdicts for at least so many windows, and are young or unexcused.
func (t *Tracker) newlyDark(shortest int) lineset.Mask {
	lost, unexcused := t.history.lost(shortest, longestDark), t.unexcused()
	return func(at int) uint64 { return lost(at) | unexcused(at) }
}

// withoutHeld leaves out the lines whose tickets are held, and gives those whose tickets are due the onsets that they would have had.
// A line that keeps coming and going is no reboot, and no page is held.
func (s side) withoutHeld(parts []part) (due []part) {
	if s.unticketed == nil {
		return parts
	}
	for _, p := range parts {
		if p.from != nil {
			due = append(due, p)
			continue
		}
		held := p.Lines.In(func(at int) uint64 { return s.unticketed.Word(at) &^ s.history.alerts.fitful(at) })
		held = held.Without(held.Where(s.pagesAlone))
		s.holdBack(Cohort{s.window, held})
		due = append(due, s.heldBack.date(p.with(p.Lines.Without(held)))...)
	}
	return due
}

// heldWith counts the lines whose tickets were held in the young windows up to a part's, and that still alert.
// They come due a few at a time, but are as many as if they had not been held.
func (t *Tracker) heldWith(p part) int {
	if p.from != nil || p.Onset == t.window || p.empty() {
		return 0
	}
	return t.diary.between(topicHeld, p.Onset-young+1, p.Onset).CountIn(t.history.clear.Word)
}

// holdBack notes when some lines would have got their tickets, unless that is known.
func (t *Tracker) holdBack(c Cohort) {
	c.Lines = c.Lines.In(func(at int) uint64 { return ^t.heldBack.lines.Word(at) })
	t.heldBack.begin(c)
	t.diary.note(entry{topicHeld, c.Onset}, t.windowsToKeep(t.policy.TicketAfter), c.Lines)
}

// heldFaults returns the lines that alert, and whose tickets are held, with the onsets that those would have.
func (t *Tracker) heldFaults() []part {
	loose := lineset.Select(t.topology.Len(), func(at int) uint64 {
		if lines := t.heldBack.lines.Word(at); lines != 0 {
			return lines & t.free(at) & t.history.failing(at) &^ t.history.dark(at)
		}
		return 0
	})
	return t.heldBack.date(part{nil, Cohort{t.window, loose}})
}
