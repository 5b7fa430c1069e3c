package incident

import "github.com/quorvet/quorvet/internal/model/wire"

// Late takes late alerts of a window up to the last, and returns their changes.
// Each counts as an alert of its own window, so it is never counted twice.
func (t *Tracker) Late(window int64, alerts []wire.Alert) []Change {
	// However late it is, a clear fault must be recent enough to be placed.
	unplaced := t.history.addLate(alerts, min(t.window-window, recent-1))
	if released := t.releaseSeen(); !unplaced && !released {
		return nil
	}
	t.source = window
	t.place(Fault, nil)
	t.split()
	return t.changes()
}

// Last returns the last window that the Tracker has taken or recalled, or 0.
func (t *Tracker) Last() int64 { return t.window }

// Followed returns how many lines the Tracker follows. Its work grows with that.
func (t *Tracker) Followed() int { return len(t.history.traces) }

// addLate marks alerts of so many windows ago, and reports whether any is in no
// incident. Only they have a strength afterwards, as after a restore.
func (h *history) addLate(alerts []wire.Alert, age int64) (unplaced bool) {
	h.want(alerts)
	for i := range h.traces {
		t := &h.traces[i]
		t.setStrength(0)
		h.wanted[t.line/64] &^= 1 << (t.line % 64)
	}
	h.admitWanted()
	return h.mark(alerts, age)
}
