package detect

// enoughMoves is the number of rises and falls that settles a series' kind.
const enoughMoves = 16

// classify decides whether the series is a counter, taking this window's
// samples into account. A counter rises, and falls only when it wraps or is reset.
func (s *series) classify(m *metric, samples []sample) {
	if m.Config.Kind == Gauge || m.Config.Kind == Counter {
		s.Counter = m.Config.Kind == Counter
		return
	}
	if s.Rises+s.Falls >= 4*enoughMoves {
		return
	}
	s.countMoves(m, samples)
	switch moves := s.Rises + s.Falls; {
	case s.Falls >= 2 && s.Rises < 4*s.Falls:
		s.become(false)
	case moves >= enoughMoves/2 && s.Rises >= 7*s.Falls:
		s.become(true)
	case moves < enoughMoves/2:
		s.become(m.likelyCounter())
	}
}

func (s *series) countMoves(m *metric, samples []sample) {
	last := s.LastValue
	if s.LastTime == 0 {
		last, s.FirstValue = samples[0].value, samples[0].value
	}
	for _, one := range samples {
		moves := s.Rises + s.Falls
		if moves >= 4*enoughMoves {
			return
		}
		vote := uint32(0)
		if moves < enoughMoves/4 { // So that no one line decides for the metric.
			vote = 1
		}
		switch {
		case one.value < last || one.value < 0:
			s.Falls++
			m.Falls += vote
		case one.value > last:
			s.Rises++
			m.Rises += vote
		}
		last = one.value
	}
}

// become changes the series' kind. One that lay still has a known baseline as
// either kind, and keeps its age, since a fault may be what made it move.
func (s *series) become(counter bool) {
	if s.Counter == counter {
		return
	}
	s.Counter = counter
	if s.Age < seeds || s.Age < WarmUp && s.Tracks[high].Scale+s.Tracks[low].Scale > 0 {
		s.forget()
		return
	}
	level := s.FirstValue
	if counter {
		level = 0
	}
	s.Tracks = [2]track{high: {Level: level}, low: {Level: -level}}
	s.Held, s.Quantum, s.Zeros = false, 0, 0
	if level == 0 {
		s.Zeros = 1
	}
}
