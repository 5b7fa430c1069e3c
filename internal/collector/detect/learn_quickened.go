package detect

import "slices"

// A counter that is polled far more often must learn its noise afresh: see quickened. But its mean rate does not depend on the polls.
// So the rates that were healthy are kept through that warm-up, or a fault that began in it would be learnt as normal.

// healthyRates are those that a counter had before it was polled more often.
type healthyRates struct {
	Least, Most float64 // 0 where there is no such bound
	Until       int64   // the time of its last slow poll, or 0 if nothing is kept
}

// relearn begins that warm-up.
func (s *series) relearn(m *metric) {
	kept := s.Reader.Earlier
	if kept.Until == 0 { // Otherwise the present baseline may be a fault's.
		kept = s.healthyRates(m)
	}
	s.forgetBaseline()
	s.Reader.Span, s.Reader.Earlier = span{}, kept
}

func (s *series) healthyRates(m *metric) healthyRates {
	b, y := &s.Baseline, s.lastReference(m)
	rates := healthyRates{Until: s.Reader.LastTime}
	if most := max(b.Most, b.Last) + 2*max(y.bound, y.harm[high]+y.least); slices.Contains(m.sides, high) && most < MaxValue {
		rates.Most = most
	}
	steady := max(m.use, b.Sessions.Use) == steadyUse && b.Noise < erraticAt*b.Level
	if steady && s.traffic(m) {
		rates.Least = min(b.Least, b.Last) // At slow polls, a baseline lags far behind the evening.
	}
	return rates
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
// It reports whether that baseline is a fault's which is now over, and so must be learnt once more.
func (s *series) checkRelearnt() (repaired bool) {
	earlier, b := &s.Reader.Earlier, &s.Baseline
	if earlier.Until == 0 || b.Age < WarmUp {
		return false
	}
	if !s.Reader.Counter || !earlier.exclude(b.Level) {
		*earlier = healthyRates{}
		return false
	}
	return !earlier.exclude(b.Last)
}

// relearntFault reports whether the new baseline is a fault by the earlier one. Its line is blind until it is back, or accepted.
func (s *series) relearntFault() bool {
	earlier := &s.Reader.Earlier
	return earlier.Until != 0 && s.Reader.Counter && s.relearnt() && earlier.exclude(s.Baseline.Level)
}
