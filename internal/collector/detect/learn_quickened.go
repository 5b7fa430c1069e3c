package detect

// A counter that is polled far more often must learn its noise afresh: see quickened. But its mean rate does not depend on the polls.
// So the rates that were healthy are kept through that warm-up, or a fault that began in it would be learnt as normal.

// healthyRates are those that a counter had before it was polled more often.
type healthyRates struct {
	Least, Most float64 // 0 where there is no such bound
	Until       int64   // the time of its last slow poll, or 0 if nothing is kept
}

// relearn begins that warm-up.
func (s *series) relearn(m *metric) {
	b, y := &s.Baseline, s.lastReference(m)
	kept := healthyRates{Until: s.Reader.LastTime}
	switch {
	case s.Reader.Earlier.Until != 0: // The present baseline may be a fault's.
		kept = s.Reader.Earlier
	case m.errors():
		kept.Most = y.anchor + 2*max(y.bound, y.harm[high]+y.least)
	case s.traffic(m) && max(m.use, b.Sessions.Use) == steadyUse && b.Noise < erraticAt*b.Level:
		kept.Least = b.Least
	}
	s.forgetBaseline()
	s.Reader.Span, s.Reader.Earlier = span{}, kept
}

func (h *healthyRates) exclude(rate float64) bool {
	return h.Most > 0 && rate > h.Most || farUnder(rate, h.Least)
}

// relearnt reports whether the new baseline is ready to be compared. One that is zero never warms up, and a cache may keep it so for a while.
func (s *series) relearnt() bool {
	b := &s.Baseline
	stayedZero := b.Age >= seeds && b.Level == 0 && s.Reader.LastTime-s.Reader.Earlier.Until > int64(slowestBeat)
	return b.Age >= WarmUp || stayedZero
}

// checkRelearnt follows a window's test. The earlier rates are dropped once the new baseline agrees with them.
func (s *series) checkRelearnt() {
	if earlier := &s.Reader.Earlier; earlier.Until != 0 && s.Baseline.Age >= WarmUp && !earlier.exclude(s.Baseline.Level) {
		*earlier = healthyRates{}
	}
}

// relearntFault reports whether the new baseline is a fault by the earlier one, and the counter is still there. Its line is blind until it is back, or accepted.
func (s *series) relearntFault() bool {
	earlier := &s.Reader.Earlier
	return earlier.Until != 0 && s.Reader.Counter && s.relearnt() && earlier.exclude(s.Baseline.Level) && earlier.exclude(s.Baseline.Last)
}
