package incident

import (
	"math/bits"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A line may be down for a while before it gets an incident: a single one for the rules' TicketAfter, and any for the UpTo of a silence.
// Both can be longer than Memory, so the Tracker keeps the onsets of such lines. A new leader knows at most Memory windows of
// each, so it holds them for longer.

// followOnsets notes when the lines that are down, and in no incident, went down.
func (t *Tracker) followOnsets() {
	briefs := slices.DeleteFunc(slices.Clone(t.muting.briefs), func(s Silence) bool { return t.now.Sub(s.End()) > t.youngFor(s) })
	wereSpared := t.spared
	t.spared, t.unticketed, t.overdue = nil, nil, nil
	if t.policy.TicketAfter == 0 && len(briefs) == 0 {
		t.onsets = nil
		return
	}
	h, known := &t.history, lineset.NewBitmap(t.topology.Len())
	stillDown := func(at int) uint64 { return t.free(at) &^ (h.calm(at) | h.off.now(at)) }
	for n := range t.onsets {
		t.onsets[n].Lines = t.onsets[n].Lines.In(stillDown)
		known.Include(t.onsets[n].Lines)
	}
	t.onsets = slices.DeleteFunc(t.onsets, func(c Cohort) bool { return len(c.Lines) == 0 })
	var byAge [Memory + 1]lineset.Set
	// A line that has just come back could still get an incident, and a new leader has not seen it go down.
	troubled := func(at int) uint64 { return (h.down(at) | h.alerted(at)&^h.off.now(at)) & t.free(at) &^ known.Word(at) }
	for line := range lineset.Select(t.topology.Len(), troubled).All() {
		byAge[h.sinceOnset(line)].Push(line)
	}
	for age, lines := range byAge {
		if len(lines) > 0 {
			t.onsets = append(t.onsets, Cohort{t.window - int64(age) + 1, lines})
		}
	}
	t.spared, t.unticketed, t.overdue = known, lineset.NewBitmap(t.topology.Len()), lineset.NewBitmap(t.topology.Len())
	clear(t.spared)
	for _, c := range t.onsets {
		t.hold(c, briefs)
	}
	t.unspareCutPorts()
	t.unspared = t.unspared.Union(lineset.Select(t.topology.Len(), func(at int) uint64 { return wereSpared.Word(at) &^ t.spared.Word(at) }))
}

// sinceOnset returns how many windows have come since a line last went down, with that one, up to Memory.
func (h *history) sinceOnset(line uint32) int {
	down := uint32(h.alerts.past(line) | h.blind.past(line)&^h.off.past(line))
	well := bits.TrailingZeros32(down)
	return min(Memory, well+bits.TrailingZeros32(^(down>>well)))
}

// unspareCutPorts lets a page that has just been sent take the spared lines of the ports that it has cut.
// Otherwise they would page for the same cut again, once their silence had run out.
func (t *Tracker) unspareCutPorts() {
	spared := lineset.Select(t.topology.Len(), t.spared.Word)
	for _, c := range t.cases {
		fresh := c.Kind == Fault && c.Paging() && !c.Scattered && t.window <= c.Settles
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

// youngFor returns for how long a line that goes down under a brief silence is young. That begins once it is no longer spared.
func (t *Tracker) youngFor(s Silence) time.Duration { return s.UpTo + young*t.schedule.Window }

// hold adds a cohort's lines to those that wait, if they still do.
func (t *Tracker) hold(c Cohort, briefs []Silence) {
	downFor := time.Duration(t.window-c.Onset) * t.schedule.Window
	if downFor < t.policy.TicketAfter {
		t.unticketed.Include(c.Lines)
	}
	if t.window-c.Onset > young {
		t.overdue.Include(c.Lines)
	}
	var excusing, sparing []Silence
	for _, s := range briefs {
		if _, began := s.at(t.schedule.End(c.Onset)); !began || downFor > t.youngFor(s) {
			continue
		}
		excusing = append(excusing, s)
		if downFor < s.UpTo && (s.Lifted == nil || t.now.Before(s.Lifted.At)) {
			sparing = append(sparing, s)
		}
	}
	t.overdue.Exclude(t.heldBy(excusing, c.Lines))
	t.spared.Include(t.heldBy(sparing, c.Lines))
}

// notePassedOver runs once a window's faults have been placed.
func (t *Tracker) notePassedOver() {
	before := t.passedOver
	t.passedOver = nil
	if t.unticketed == nil {
		return
	}
	t.passedOver = lineset.Select(t.topology.Len(), func(at int) uint64 {
		return t.history.clear.Word(at) & t.free(at) & (before.Word(at) | ^t.waiting.Word(at))
	}).Bitmap()
}

// newlyDark gives the lines that have just lost their verdicts, and those that are still without as their excuse ends.
// The second kind would otherwise be found port by port, with a page for each.
func (t *Tracker) newlyDark() lineset.Mask {
	h := &t.history
	lost, unexcused := h.lost(shortestDark, longestDark), t.unspared.Union(h.off.lapsed).Bitmap()
	return func(at int) uint64 { return lost(at) | unexcused.Word(at)&h.gone(at) }
}

// withoutHeld leaves out the lines whose tickets are held. One that keeps coming and going is no reboot, and no page is held.
func (s side) withoutHeld(parts []part) []part {
	if s.unticketed == nil {
		return parts
	}
	parts = slices.Clone(parts)
	for n, p := range parts {
		if p.from == nil {
			held := p.Lines.In(func(at int) uint64 { return s.unticketed.Word(at) &^ s.history.alerts.fitful(at) })
			parts[n].Lines = p.Lines.Without(held).Union(held.Where(s.pagesAlone))
		}
	}
	return parts
}

// heldSince returns the lines that went down before a window, and have had no incident since.
func (t *Tracker) heldSince(window int64) lineset.Set {
	return LinesOf(slices.DeleteFunc(slices.Clone(t.onsets), func(c Cohort) bool { return c.Onset >= window }))
}
