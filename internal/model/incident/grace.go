package incident

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A line that was down under a silence has a minute after it, whether or not it has an incident. Until then it counts
// for nothing, and afterwards only if it is still down.

// graceWindows returns how long that is.
func (t *Tracker) graceWindows() int64 {
	return min(recent, int64((grace+t.schedule.Window-1)/t.schedule.Window))
}

// findGraced finds those lines. It needs nothing but the silences and the recent windows.
func (t *Tracker) findGraced() {
	t.graced = nil
	oldest := t.schedule.End(t.window - t.graceWindows() - recent)
	var ended []Silence
	for n := range t.muting.begun {
		s := &t.muting.begun[n]
		if s.Lifted == nil && s.Until.After(oldest) && !s.Until.After(t.now) {
			ended = append(ended, *s)
		}
	}
	if len(ended) == 0 {
		return
	}
	h := &t.history
	down := lineset.Select(t.topology.Len(), func(at int) uint64 { return (h.alerted(at) | h.dark(at)) &^ t.silenced.Word(at) })
	t.graced = lineset.NewBitmap(t.topology.Len())
	for _, held := range lastToEnd(ended).finder(t.topology.Inventory, t.labels).heldUntil(down, time.Time{}) {
		if held.by == nil {
			continue
		}
		last := t.schedule.At(held.by.Until) - 1
		lines := held.lines.In(t.downBy(last))
		if due := last + t.graceWindows(); t.window >= due {
			lines = lines.In(t.wellSince(due))
		}
		t.graced.Include(lines)
	}
}

// downBy gives the lines that were not well in a window, or just before it. If that was missed, any may have been.
func (t *Tracker) downBy(window int64) lineset.Mask {
	h, age := &t.history, int(t.window-window)
	published := slices.Index(h.numbers[:], window)
	if published < 0 || age+recent > Memory {
		return all
	}
	return func(at int) uint64 { return h.alerts.between(at, age, age+recent) | h.blind.word(at, published) }
}

// wellSince gives the lines that have a verdict, and have not alerted from some window on. Their recent alerts are older.
func (t *Tracker) wellSince(window int64) lineset.Mask {
	alerted := t.alertedSince(window)
	return func(at int) uint64 { return ^(alerted(at) | t.history.blind.word(at, 0)) }
}

// ungraced narrows a mask to the lines that have no such minute.
func (t *Tracker) ungraced(mask lineset.Mask) lineset.Mask {
	if t.graced == nil {
		return mask
	}
	return func(at int) uint64 { return mask(at) &^ t.graced.Word(at) }
}
