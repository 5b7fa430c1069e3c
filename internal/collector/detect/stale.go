package detect

// steadyRises in a row show that a counter is refreshed about as often as it is polled. The zeros of a slower cache are its noise.
const steadyRises = 3

// A poll is stale if it repeats the total of such a counter. Its rate of zero is tested, since the counter may have stopped.
// But it is no noise of the traffic, so it teaches the baseline nothing. A later rise that makes up for it is spread over both.
type stalePolls struct {
	Still  float64 // nanoseconds since the counter last rose
	Before float64 // its rate then
	Rises  uint8   // in a row until then, of at least leastLeap, up to steadyRises
	Last   bool    // the last poll may have been stale
}

// rate returns that of a poll which rose by so much in so many nanoseconds.
func (s *stalePolls) rate(rise, elapsed float64) float64 {
	steady := s.Rises == steadyRises
	if rise == 0 {
		s.Still, s.Last = s.Still+elapsed, steady && s.Still == 0
		return 0
	}
	rate := rise * 1e9 / elapsed
	if spread := rise * 1e9 / (s.Still + elapsed); steady && rate*spread > s.Before*s.Before { // It is nearer to the rate before, as a ratio.
		rate = spread
	}
	rises := min(s.Rises*uint8(oneIf(s.Still == 0))+1, steadyRises)
	*s = stalePolls{Before: rate, Rises: rises * uint8(oneIf(rise >= leastLeap))}
	return rate
}

// lastLevel returns that of a series' last window, or the rate before if that was a counter's first poll with no rise.
func (s *series) lastLevel() float64 {
	if r := &s.Reader; r.Counter && s.Baseline.Last == 0 && r.Stale.Rises > 0 && r.Stale.Still < 1.5*float64(r.Interval) {
		return r.Stale.Before
	}
	return s.Baseline.Last
}

// usualPause reports whether the last window was a first poll with no rise, of a counter that had many while it was healthy.
func (s *series) usualPause() bool {
	healthy := &s.Counts[low].History.Healthy
	return s.lastLevel() != s.Baseline.Last && healthy.Bad > looseShare*healthy.Samples
}
