package main

import "math"

// unseen is noises that were first run once the test was final. Move one to
// tuned if the test is ever changed on its account.
var unseen = []noise{
	// Impulses that ring down over a few seconds.
	{name: "shot-noise", samples: 10, next: func(s *[3]float64, a, b float64) float64 {
		if s[0] *= 0.6; b > 2.4 {
			s[0] += 8 * math.Exp(0.6*a)
		}
		return s[0] + a
	}},
	// Large shocks make the next ones larger.
	{name: "clustered-shocks", samples: 10, next: func(s *[3]float64, a, _ float64) float64 {
		s[1] = 0.1 + 0.15*s[0]*s[0] + 0.75*s[1]
		s[0] = a * math.Sqrt(s[1])
		return s[0]
	}},
	// Delay that is mostly waiting, with timeouts that come in twos and threes.
	{name: "five-timeouts", samples: 5, next: func(s *[3]float64, a, b float64) float64 {
		if bursting(&s[0], b, 0.001, 0.4) {
			return 60 + 20*a
		}
		return math.Pow(exponential(a), 1.3)
	}},
	{name: "one-weibull", samples: 1, daily: 20, next: func(_ *[3]float64, a, _ float64) float64 { return math.Pow(exponential(a), 1.5) }},
}
