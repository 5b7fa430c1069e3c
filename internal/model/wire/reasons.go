package wire

import "slices"

// LineReason is one of a line's reasons.
type LineReason struct {
	Line string
	Reason
}

// RecentReasons holds one collector's reasons, until it is asked for them. The zero value is empty.
type RecentReasons struct {
	windows []windowReasons // in the order of their coming
	bytes   int
}

type windowReasons struct {
	window  int64
	reasons []LineReason
	bytes   int
}

// EvidenceWindows is for how many windows evidence is held, while there is room.
const EvidenceWindows = 360

// Add keeps a window's reasons, as many of the first as fit in a budget of bytes, and drops the oldest windows to make room.
func (m *RecentReasons) Add(window int64, reasons []LineReason, budget int) {
	const overhead = 48
	added := windowReasons{window: window, bytes: overhead}
	n := 0
	for ; n < len(reasons) && added.bytes < budget; n++ {
		added.bytes += overhead + len(reasons[n].Line) + len(reasons[n].Metric)
	}
	if added.reasons = slices.Clone(reasons[:n]); n > 0 {
		m.windows, m.bytes = append(m.windows, added), m.bytes+added.bytes
	}
	for len(m.windows) > 1 && (m.bytes > budget || m.windows[0].window <= window-EvidenceWindows) {
		m.bytes -= m.windows[0].bytes
		m.windows = slices.Delete(m.windows, 0, 1)
	}
}

// Find returns a line's reasons in a window, and whether any line's are held for that window.
func (m *RecentReasons) Find(window int64, line string) (found []Reason, held bool) {
	at := slices.IndexFunc(m.windows, func(w windowReasons) bool { return w.window == window })
	if at < 0 {
		return nil, false
	}
	for _, r := range m.windows[at].reasons {
		if r.Line == line {
			found = append(found, r.Reason)
		}
	}
	return found, true
}
