package former

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// What is left of a large incident must not hide other trouble: its page was
// sent long ago, and says something else. So an incident that is mostly over
// takes in no new faults, and hands the lines that stay bad to new incidents.

// mostlyOver reports whether under a quarter is left of a storm.
func (t *Tracker) mostlyOver(c *tracked) bool {
	return c.storm() && !dominant(c.Lines, c.Peak) && !t.comingBack(c)
}

func (c *tracked) storm() bool {
	return c.Kind == Fault && siteOf(c.Scope).tier > tierPort && c.Peak >= stormLines
}

// handsOverFaults reports whether an incident's faulty lines should have other
// incidents. A storm waits until little is left, so that it does not page anew as it shrinks.
func (t *Tracker) handsOverFaults(c *tracked) bool {
	return c.Lines > c.Blind && t.mostlyOver(c) && siteOf(c.Scope).tier > tierNode && !notable(c.Lines, c.Peak)
}

// onlyBlindLeft reports whether nearly all of an incident's lines were seen to
// recover, and the rest are blind. So many modems are switched off at any time
// that it could otherwise never resolve.
func onlyBlindLeft(c *tracked) bool {
	share := 50
	if c.Kind == Blind {
		share = 20
	}
	return c.Lines > 0 && c.Lines == c.Blind && c.Lines*share <= c.Peak
}

// releaseFaulty frees the faulty lines that are to be grouped again.
func (t *Tracker) releaseFaulty() {
	t.releaseSeen()
	t.release(t.handsOverFaults, func(line *trace) bool {
		return line.blind.last(recent) == 0 && line.alerts&1 != 0 &&
			(line.alerts.last(recent).count() >= t.policy.Persist || t.clear(line))
	})
}

// releaseSeen frees the lines of blind incidents that have just alerted, and reports whether there were any.
func (t *Tracker) releaseSeen() bool {
	blind := func(c *tracked) bool { return c.Kind == Blind && c.Lines > 0 }
	return len(t.release(blind, func(line *trace) bool { return line.strength() != 0 })) > 0
}

// releaseBlind frees the last blind lines of incidents, and returns them. Those
// that look like a cut get an incident of their own.
func (t *Tracker) releaseBlind() []uint32 {
	return t.release(onlyBlindLeft, func(line *trace) bool { return line.blind&1 != 0 })
}

// release takes some lines out of some incidents, and returns them in order.
func (t *Tracker) release(from func(*tracked) bool, which func(*trace) bool) (lines []uint32) {
	if !slices.ContainsFunc(t.cases, from) {
		return nil
	}
	chosen := make([]bool, len(t.seats))
	for _, c := range t.cases {
		chosen[c.seat] = from(c)
	}
	for i := range t.history.traces {
		if line := &t.history.traces[i]; chosen[line.owner()] && which(line) {
			owner := t.seats[line.owner()]
			owner.released, lines = append(owner.released, line.line), append(lines, line.line)
			line.setOwner(0)
		}
	}
	return lines
}

// darkCommittees returns those of some lines that make up a quarter of their committee's.
func (t *Tracker) darkCommittees(lines []uint32) lineset.Bitmap {
	if len(lines) == 0 {
		return nil
	}
	all, dark := lineset.NewBitmap(t.topology.Len()), lineset.NewBitmap(t.topology.Len())
	all.Add(lines...)
	for _, committee := range t.epoch.Committees {
		own := slices.DeleteFunc(slices.Clone(committee.Lines), func(line uint32) bool { return !all.Has(line) })
		if dominant(len(own), len(committee.Lines)) {
			dark.Add(own...)
		}
	}
	return dark
}
