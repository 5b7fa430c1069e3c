package kafka

import "time"

// A hold is how open transactions hold a partition up. The records behind one cannot be read, so the partition is not read to its end.
// But a producer that writes in transactions nearly always has one open. So a hold is excused for as long as the last two both lasted, up to batching.
type hold struct {
	// Records below upTo have been waiting since a time, which is zero if none waits.
	since time.Time
	upTo  int64

	last, usual time.Duration
	endedAt     time.Time
}

// excuses takes each answer about a partition, and reports whether to read all that it allows counts as reading to the end.
func (h *hold) excuses(got chunk, asked time.Time) bool {
	if !h.since.IsZero() && got.end >= min(h.upTo, got.written) {
		lasted := asked.Sub(h.since)
		*h = hold{last: lasted, usual: min(lasted, h.last, batching), endedAt: asked}
	}
	if got.end >= got.written {
		return true
	}
	if h.since.IsZero() {
		if asked.Sub(h.endedAt) > longestPoll {
			*h = hold{}
		}
		h.since, h.upTo = asked, got.written
	}
	return asked.Sub(h.since) < h.usual
}
