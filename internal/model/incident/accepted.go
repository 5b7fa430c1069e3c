package incident

import (
	"math"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A dead line that the operator accepts turns blind, so it is never seen well, and its incident would stay open for good.
// It is out of service instead: it leaves its incident, and gets none for being blind until it has been seen again.

// releaseAccepted lets go of those lines, and spares them.
func (t *Tracker) releaseAccepted(w Window) {
	h, before := &t.history, t.diary.newest(topicOutOfService)
	lines := before.In(func(at int) uint64 { return t.active.Word(at) & h.unseen.Word(at) &^ h.alerted(at) })
	for _, acceptance := range w.Accepted {
		lines = lines.Union(t.release(acceptance, w))
	}
	if lines.Len() != before.Len() || len(lines.Without(before)) > 0 {
		t.diary.replace(entry{topicOutOfService, t.window}, lines)
	}
	t.spare(lines.In(h.dark))
}

// askedIfAlive is about how many of an acceptance's blind lines their collectors are asked.
const askedIfAlive = 16

// release takes an acceptance's dead lines out of the faults that they had then, and returns them. One that has failed again stays.
// A line that is learning its new level is blind too, and must still page if it dies meanwhile.
// So lines are judged only as their alerts or the acceptance cease to be recent, and all stay if any has samples.
func (t *Tracker) release(acceptance Cohort, w Window) (released lineset.Set) {
	held := acceptance.Lines.In(t.history.resting).In(t.held.Word).Where(func(line uint32) bool { return !w.Faulty(line) })
	if t.window != acceptance.Onset+recent {
		held = held.In(func(at int) uint64 { return t.history.alerts.word(at, recent) })
	}
	if len(held) == 0 || w.Mending != nil && len(w.Mending(sampleOf(held, askedIfAlive))) > 0 {
		return nil
	}
	anyHeld, longBlind := held.Bitmap().Word, held.In(func(at int) uint64 { return ^t.history.alerts.any(at, Memory) }).Bitmap().Word
	for _, c := range t.cases {
		if c.Kind != Fault {
			continue
		}
		mask := anyHeld
		if c.Causes.areLevels() { // Those that alerted for a level were alive as they were accepted, even if they have died since.
			mask = longBlind
		}
		for _, p := range c.parts(math.MinInt64, mask) {
			if p.Onset <= acceptance.Onset {
				t.move(nil, p)
				released = released.Union(p.Lines)
			}
		}
	}
	return released
}

// spare keeps some lines from getting an incident in this window.
func (t *Tracker) spare(lines lineset.Set) {
	if len(lines) > 0 && t.spared == nil {
		t.spared = lineset.NewBitmap(t.topology.Len())
	}
	t.spared.Include(lines)
}
