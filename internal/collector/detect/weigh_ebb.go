package detect

import "time"

// Evidence of errors is pooled over many polls, so it comes after a fault's start and outlives its repair.
// This file keeps both stretches blind: the first would read healthy, and the second would be a false alert.

const (
	// An alert for bursts needs one in the window. One for errors that come one by one stands through a pause
	// of lullGaps of their usual ones, or until there is lullEvidence that their rate is back.
	lullGaps, lullEvidence = 1, 2
	// From risingEvidence of more errors, a line is no longer healthy.
	risingEvidence = 6
	// A flood lasts for at least briefestFlood.
	briefestFlood = 25 * time.Second
)

// ebbed reports whether a fault's window has far fewer errors than the one before. They may be a harmless burst after a repair, so they continue no run.
func (t *sideTest) ebbed() bool {
	return t.m.errors() && t.series.Departed && breakBy*t.series.Baseline.Last <= t.previous
}

// restartedClean reports whether a faulty counter has restarted, and has had far fewer errors since than its fault would bring.
// A restart is often the repair, so its alert may not stand in for the rate that is missing.
func (s *series) restartedClean(m *metric) bool {
	seconds := float64(s.Skipped) * float64(s.Reader.Interval) / 1e9
	byDesign := m.config.Restarts > 0 || m.kinds.restartByDesign() // Its new period may have only just begun.
	return m.errors() && s.Departed && !byDesign && breakBy*s.Reader.LastValue <= s.Baseline.Last*seconds
}

// lulled reports whether the p-values of the count and of the rate rest only on errors that have since paused.
func (t *sideTest) lulled(counted, rated float64) bool {
	c, r := &t.series.Counts[t.side], &t.series.Baseline.Rate
	betweenBursts := t.series.Baseline.Lasting.BetweenBursts
	recent := int(c.Clean) < len(t.values) || !betweenBursts && float32(c.Clean) <= lullGaps*c.Gap+0.5
	counting := counted <= suspectAt && recent
	rating := rated <= suspectAt && r.steady(t.m) && r.Repair < lullEvidence && !betweenBursts
	return t.m.errors() && !counting && !rating
}

// errorsRising reports whether some test of errors is on its way to an alert.
func (s *series) errorsRising(m *metric) bool {
	if !m.errors() {
		return false
	}
	l, r, c := &s.Baseline.Lasting, &s.Baseline.Rate, &s.Counts[high]
	bySpans := l.Evidence >= risingEvidence && !l.paused()
	byRate := r.Fault >= risingEvidence && r.Repair < signEvidence
	byPolls := c.partial() >= risingEvidence && s.Sides[high].Harmful && float32(c.Clean) <= heldGaps*c.Gap
	return bySpans || byRate || s.errorsStayRisen() || (byPolls || s.floodedYoung()) && !s.inBriefBurst()
}

// inBriefBurst reports whether the bad polls are one run that is too short for a flood. Quick polls see many of any burst.
func (s *series) inBriefBurst() bool {
	c := &s.Counts[high]
	return c.Gap == 0 && c.Pause == 0 && float32(c.Run)*s.Reader.Interval < float32(briefestFlood)
}

// errorsStayRisen reports whether errors come more often than healthy ones may, though perhaps never often enough for an alert.
func (s *series) errorsStayRisen() bool {
	return s.Baseline.Rate.Rise.unhealthy() || s.Baseline.Lasting.Often >= risingEvidence
}

// floodedYoung reports whether a run of bad polls is excused only because the series' history is too short to say how rare they are.
func (s *series) floodedYoung() bool {
	c := &s.Counts[high]
	return c.Run >= grossSamples && s.Sides[high].Harmful && c.History.Healthy.Samples < quarantine
}
