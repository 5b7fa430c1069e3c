package detect

import "github.com/quorvet/quorvet/internal/collector/stream"

// Two targets that are polled in alternate runs are never seen side by side, so each seems to replace the other.
// But a label that has changed for good does not keep coming back, and one that names a modem's steps does so only during trouble.

const (
	// longestRound is the most polls from one of a target's runs to its next.
	longestRound = 128
	// roundMemory is about how many polls it takes to forget a pause.
	roundMemory = 256
)

// runMove returns what becomes of a rival with other labels whose source has stopped.
// It gets a series of its own if it has lately taken over before, and all was well both times.
func (d *Detector) runMove(st *Stream, one stream.Sample) stream.Move {
	m, s, o := d.view(st.ref)
	if m.role != noRole || s.unlike(m, one.Value, o.Source.Newest.Value) || d.showsTrouble(int(o.Line)) {
		return stream.TakeOver
	}
	odd := st.oddities()
	before := odd.tookOverAt
	odd.tookOverAt = one.Time
	if before != 0 && float32(one.Time-before) <= longestRound*s.Reader.Interval {
		return stream.Split
	}
	return stream.TakeOver
}

// noteRun follows each window, for a series with siblings. Replaced says that another stands in for it whenever it stops.
// If it comes back all the same, it is polled in runs. Its verdict then stands through such a pause, as it does between any two polls.
func (s *series) noteRun(o *binding, current, replaced bool) {
	r, pausedAt := &s.Reader, o.rare().pausedAt
	switch {
	case !current && replaced && pausedAt == 0:
		o.editRare().pausedAt = r.LastTime
	case pausedAt != 0 && r.LastTime > pausedAt:
		o.Rare.pausedAt = 0
		if pause := float32(r.LastTime - pausedAt); pause <= longestRound*r.Interval {
			r.Round = max(r.Round, pause)
			s.Until = max(s.Until, r.LastTime+int64(1.5*r.Round))
		}
	}
}

// awaitsRun reports whether a series that has stopped may only be waiting for another's run to end. If so, that one is not its heir.
func (s *series) awaitsRun(other *series, end int64) bool {
	inRuns := s.Reader.Round > 0 || other.Reader.Round > 0
	return inRuns && float32(end-s.Reader.LastTime) <= longestRound*s.Reader.Interval
}

// fadeRound follows each poll. A round that is no longer than one says nothing.
func (r *reader) fadeRound() {
	r.Round -= r.Round / roundMemory
	if r.Round <= r.Interval {
		r.Round = 0
	}
}
