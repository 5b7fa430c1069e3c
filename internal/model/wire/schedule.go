// Package wire defines what crosses the network: assignments, reports, the
// frames that carry them, and the record of a decided window.
package wire

import "time"

const (
	// Deadline is how long after its close a window may be committed and still be called published.
	Deadline = 15 * time.Second
	// Cutoff is how long after its close a window waits for reports, at most.
	// The rest of the Deadline is left for a failover.
	Cutoff = 10 * time.Second
)

// Schedule divides time into numbered windows. Window is a whole number of milliseconds.
type Schedule struct {
	Window time.Duration `json:"window_ns"`
	// Lag is the time that feeds are given to deliver a window's samples after its end.
	Lag time.Duration `json:"lag_ns"`
}

// At returns the window that contains t.
func (s Schedule) At(t time.Time) int64 { return t.UnixMilli() / s.Window.Milliseconds() }

// Start returns a window's first instant, in UTC.
func (s Schedule) Start(window int64) time.Time {
	return time.UnixMilli(window * s.Window.Milliseconds()).UTC()
}

// End returns the first instant after a window.
func (s Schedule) End(window int64) time.Time { return s.Start(window + 1) }

// Close returns when a window's reports are due.
func (s Schedule) Close(window int64) time.Time { return s.End(window).Add(s.Lag) }

// LastClosed returns the latest window that has closed at t.
func (s Schedule) LastClosed(t time.Time) int64 { return s.At(t.Add(-s.Lag)) - 1 }

// LastOverdue returns the latest window whose deadline has passed at t.
func (s Schedule) LastOverdue(t time.Time) int64 {
	return s.LastClosed(t.Add(-Deadline - time.Millisecond))
}

// Overdue reports whether a window's deadline has passed at t.
func (s Schedule) Overdue(window int64, t time.Time) bool { return window <= s.LastOverdue(t) }

// Horizon is for how many windows the cluster waits for a report: 90, or five minutes if
// that is more. It counts from the close, or from the end of an outage that came in between.
func (s Schedule) Horizon() int64 { return max(90, int64(5*time.Minute/s.Window)) }

// ReportLife is the age, in windows, up to which the cluster waits for any report that may still come: a day of 10 s windows and a horizon.
// Beyond it, it waits only for committees that were silent, or for the end of an outage. Collectors then keep their reports on disk alone.
func (s Schedule) ReportLife() int64 { return max(8640, s.Horizon()) + s.Horizon() }

// FirstAnnounceable returns the first window by whose close every collector has had time to hear of what is announced at some time.
func (s Schedule) FirstAnnounceable(at time.Time) int64 {
	return max(s.LastClosed(at)+3, s.LastClosed(at.Add(10*time.Second))+1)
}

// Lull is how long after its close an undecided window keeps spare links from
// being made. It covers a failover, and leaves most of any window to them.
func (s Schedule) Lull() time.Duration { return min(3*time.Second, 3*s.Window/10) }
