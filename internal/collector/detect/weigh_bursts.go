package detect

import (
	"cmp"
	"math"
	"time"
)

// A new collector does not know yet whether its healthy lines lose probes in bursts. This file says when that costs a line its verdict.

const (
	// The usual bursts are known from firstProbes on all the lines. Until then, loss waits for a line's firstWindows.
	firstWindows = 6
	firstProbes  = 20_000
	// Under fewestLines, waiting so long would teach nothing.
	fewestLines = 40
	// A burst of outageRun probes is an outage, and teaches nothing.
	outageRun = 15
	// One of shortestHint to longestHint is too long for chance, and too short for a clear fault, if polls are under hintPoll apart.
	shortestHint, longestHint, hintPoll = 3, 6, 4 * time.Second
	// Once hintLines have had such a burst, a longer one alerts only if it lasts for longestBurst.
	hintLines    = 2
	longestBurst = time.Minute
)

// hints is what a metric's lines have shown of bursts that may be harmless. It is ahead of their habits, which learn no burst that alerted.
type hints struct {
	lines       int
	first, last int64 // of the bursts' ends
}

func (h *hints) add(s *series) {
	if s.hintAt != 0 {
		h.lines, h.first, h.last = h.lines+1, min(cmp.Or(h.first, s.hintAt), s.hintAt), max(h.last, s.hintAt)
	}
}

// noteHint takes a window's samples before their count does. A burst is a hint only once answers have followed it,
// since it may be the start of a fault. A line whose loss keeps coming back gives none.
func (s *series) noteHint(badness []float64) {
	c := &s.Counts[limit]
	if c.state() == calm {
		s.hintAt = s.burstAt
	}
	run := int(c.Run)
	for i, bad := range badness {
		if bad >= burstShare {
			run++
			continue
		}
		if run >= shortestHint && run <= longestHint && s.Reader.Interval < float32(hintPoll) {
			s.burstAt = s.Reader.LastTime - int64(len(badness)-i)*int64(s.Reader.Interval)
		}
		run = 0
	}
	if c.Lull.Doubt {
		s.burstAt, s.hintAt = 0, 0
	}
}

// hinted reports whether a series' loss may be a burst or two like those of other lines. Bursts that ended together were one outage.
func (s *series) hinted(m *metric) bool {
	h := &m.hints
	return h.lines >= hintLines && float32(h.last-h.first) > shortestHint*s.Reader.Interval &&
		s.Counts[limit].Lull.Pauses < 2 && time.Duration(s.Reader.LastTime-s.calmAt) <= longestBurst
}

// loneBurst reports whether a series' loss, with some p-value, is one burst of some seconds that is too short for a clear fault.
func (s *series) loneBurst(p float64) bool {
	r := &s.Reader
	return p > certain && s.calmAt < r.LastTime && s.Counts[limit].Lull.Latest == 0 && r.Interval < float32(hintPoll)
}

// tooEarly reports whether lost probes, with some p-value, may be a harmless burst that a new collector has not yet learnt of.
func (s *series) tooEarly(m *metric, p float64) bool {
	return m.role != noRole && m.role != linkState && m.config.Burst == 0 && s.Reader.Interval < float32(slowPoll) && m.habits[limit].samples < firstProbes &&
		(m.series.len() >= fewestLines && s.Counts[limit].History.Windows < firstWindows || s.hinted(m) || s.loneBurst(p))
}

// excusedUnsurely reports whether the present burst would alert, but for usual bursts that may have been learnt from faulty lines.
func (s *series) excusedUnsurely(m *metric) bool {
	run := s.Counts[limit].Run
	return run > 0 && m.habits[limit].unsure && math.Pow(m.allowed()+math.Exp(-float64(s.Reader.Interval)/float64(m.burst())), float64(run)) <= alertAt
}
