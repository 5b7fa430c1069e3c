package main

import "math"

// A noise is one kind of healthy line, told as a function of two standard normal
// draws a sample, so that importance sampling can lean on it. Larger draws make larger values.
type noise struct {
	name string
	// samples is how many a window holds.
	samples int
	// next returns a sample's noise. The state is the line's, and starts at zero.
	next func(state *[3]float64, a, b float64) float64
	// daily is the amplitude of a daily cycle, and drift the climb in a day.
	daily, drift float64
	// quantum rounds the value, after any fault is added.
	quantum float64
	// counts are reported as they are, with no offset or scale of the line's own.
	counts bool
	// cumulative counts are reported as a running total that wraps and resets.
	cumulative bool
	// ragged lines lose samples, stall for parts of windows, and go silent.
	ragged bool
}

// above returns the chance that a standard normal exceeds x, which is uniform if x is normal.
func above(x float64) float64 { return math.Erfc(x/math.Sqrt2) / 2 }

func exponential(a float64) float64 { return -math.Log(above(a)) }

func pareto(a, index float64) float64 { return math.Pow(above(a), -1/index) }

// student4 and student2 map a normal draw to Student's t, by their closed-form quantiles.
func student4(a float64) float64 {
	p := above(math.Abs(a))
	root := math.Sqrt(4 * p * (1 - p))
	return math.Copysign(2*math.Sqrt(max(0, math.Cos(math.Acos(root)/3)/root-1)), a)
}

func student2(a float64) float64 {
	p := above(math.Abs(a))
	return math.Copysign((1-2*p)/math.Sqrt(2*p*(1-p)), a)
}

// poisson maps a normal draw to a count with a small mean.
func poisson(a, mean float64) float64 {
	beyond, mass, count := -math.Expm1(-mean), math.Exp(-mean), 0.0
	for p := max(above(a), 1e-15); beyond > p && mass > 0; beyond -= mass {
		count++
		mass *= mean / count
	}
	return count
}

// autoregressive moves a state that has unit variance if the shocks do.
func autoregressive(state *float64, memory, shock float64) float64 {
	*state = memory**state + math.Sqrt(1-memory*memory)*shock
	return *state
}

// bursting moves a two-state chain, in which a burst starts and goes on with the given chances.
func bursting(state *float64, b, start, stay float64) bool {
	chance := start
	if *state == 1 {
		chance = stay
	}
	*state = 0
	if b > 0 || chance > 0.5 {
		if above(b) < chance {
			*state = 1
		}
	}
	return *state == 1
}

func gaussian(_ *[3]float64, a, _ float64) float64 { return a }

var noises = []noise{
	{name: "gaussian", samples: 10, next: gaussian},
	{name: "student-4", samples: 10, next: func(_ *[3]float64, a, _ float64) float64 { return student4(a) }},
	{name: "student-2", samples: 10, next: func(_ *[3]float64, a, _ float64) float64 { return student2(a) }},
	{name: "lognormal", samples: 10, next: func(_ *[3]float64, a, _ float64) float64 { return math.Exp(a) }},
	{name: "spikes", samples: 10, next: func(_ *[3]float64, a, b float64) float64 {
		if b > 1.88 { // 3% of samples
			return 10 * pareto(a, 1.5)
		}
		return a
	}},
	{name: "correlated-0.9", samples: 10, next: func(s *[3]float64, a, _ float64) float64 { return autoregressive(&s[0], 0.9, a) }},
	{name: "daily-and-drift", samples: 10, next: gaussian, daily: 10, drift: 5},
	{name: "bursty-counts", samples: 10, counts: true, quantum: 1, next: func(s *[3]float64, a, b float64) float64 {
		if bursting(&s[0], b, 0.005, 0.6) {
			return math.Ceil(10 * exponential(a))
		}
		return 0
	}},
	{name: "rare-counts", samples: 10, counts: true, quantum: 1, next: func(_ *[3]float64, a, _ float64) float64 { return poisson(a, 0.05) }},
	{name: "counter", samples: 10, counts: true, cumulative: true, quantum: 1, next: func(_ *[3]float64, a, _ float64) float64 { return poisson(a, 8) }},
	{name: "quantised", samples: 10, quantum: 2, next: gaussian},
	{name: "nearly-constant", samples: 10, quantum: 20, daily: 5, next: gaussian},
	{name: "ragged", samples: 10, ragged: true, next: func(s *[3]float64, a, _ float64) float64 { return autoregressive(&s[0], 0.5, a) }},
	{name: "one-gaussian", samples: 1, next: gaussian},
	{name: "one-student-4", samples: 1, next: func(_ *[3]float64, a, _ float64) float64 { return student4(a) }},

	{name: "laplace", samples: 10, next: func(_ *[3]float64, a, _ float64) float64 {
		return math.Copysign(math.Log(2*above(math.Abs(a))), a)
	}},
	{name: "cauchy", samples: 10, next: func(_ *[3]float64, a, _ float64) float64 {
		return math.Copysign(1/math.Tan(math.Pi*above(math.Abs(a))), a)
	}},
	{name: "correlated-0.99", samples: 10, next: func(s *[3]float64, a, _ float64) float64 { return autoregressive(&s[0], 0.99, a) }},
	{name: "correlated-student-4", samples: 10, next: func(s *[3]float64, a, _ float64) float64 {
		return autoregressive(&s[0], 0.9, student4(a))
	}},
	{name: "changing-variance", samples: 10, next: func(s *[3]float64, a, b float64) float64 {
		return a * math.Exp(0.5*autoregressive(&s[0], 0.98, b))
	}},
	{name: "queue", samples: 10, next: func(s *[3]float64, a, _ float64) float64 {
		s[0] = max(0, s[0]+exponential(a)-1.5)
		return s[0] + above(-a)
	}},
	{name: "lost-probes", samples: 10, counts: true, quantum: 1, next: func(s *[3]float64, a, b float64) float64 {
		if bursting(&s[0], b, 0.002, 0.3) {
			return min(20, 1+poisson(a, 2))
		}
		return poisson(a, 0.01)
	}},
	{name: "long-bursts", samples: 10, next: func(s *[3]float64, a, b float64) float64 {
		if bursting(&s[0], b, 1e-5, 0.98) {
			return a + 10
		}
		return a
	}},
	{name: "some-counts", samples: 10, counts: true, quantum: 1, next: func(_ *[3]float64, a, _ float64) float64 { return poisson(a, 0.29) }},
	{name: "error-counter", samples: 10, counts: true, cumulative: true, quantum: 1, next: func(s *[3]float64, a, b float64) float64 {
		if bursting(&s[0], b, 0.001, 0.5) {
			return math.Ceil(20 * exponential(a))
		}
		return 0
	}},
	{name: "steep-daily", samples: 10, quantum: 0.5, daily: 300, next: gaussian},
	{name: "three-lognormal", samples: 3, next: func(_ *[3]float64, a, _ float64) float64 { return math.Exp(a / 2) }},
	{name: "one-spikes", samples: 1, next: func(_ *[3]float64, a, b float64) float64 {
		if b > 2.33 { // 1% of samples
			return 20 * exponential(a)
		}
		return a
	}},

	{name: "correlated-lognormal", samples: 10, next: func(s *[3]float64, a, _ float64) float64 { return math.Exp(0.7 * autoregressive(&s[0], 0.8, a)) }},
	{name: "two-time-scales", samples: 10, next: func(s *[3]float64, a, b float64) float64 {
		return autoregressive(&s[0], 0.5, a) + 2*autoregressive(&s[1], 0.999, b)
	}},
	{name: "pareto-bursts", samples: 10, next: func(s *[3]float64, a, b float64) float64 {
		if was := s[0] == 1; !bursting(&s[0], b, 0.002, 0.7) {
			return a
		} else if !was {
			s[1] = 5 * pareto(a, 3)
		}
		return s[1] + a
	}},
	{name: "binary-loss", samples: 10, counts: true, quantum: 1, next: func(_ *[3]float64, a, _ float64) float64 { return min(1, poisson(a, 0.02)) }},
	{name: "one-correlated", samples: 1, daily: 5, next: func(s *[3]float64, a, _ float64) float64 { return autoregressive(&s[0], 0.8, a) }},

	{name: "hidden-bursts", samples: 10, next: func(s *[3]float64, a, b float64) float64 {
		if was := s[0] == 1; bursting(&s[0], b, 0.0005, 0.6) {
			if !was {
				s[1] = 4 * exponential(a)
			}
			return s[1] + a
		} else if b < -1.65 { // 5% of samples
			return 10 * pareto(a, 2)
		}
		return a
	}},
	{name: "flaky-counts", samples: 10, counts: true, quantum: 1, next: func(s *[3]float64, a, b float64) float64 {
		if bursting(&s[0], b, 0.0002, 0.8) {
			return poisson(a, 1)
		}
		return poisson(a, 0.03)
	}},
	{name: "varied-shifts", samples: 10, next: func(s *[3]float64, a, b float64) float64 {
		if was := s[0] == 1; !bursting(&s[0], b, 5e-6, 0.99) {
			return a
		} else if !was {
			s[1] = 6 * math.Exp(a/2)
		}
		return s[1] + a
	}},
	{name: "one-two-spikes", samples: 1, next: func(_ *[3]float64, a, b float64) float64 {
		switch {
		case b > 3.7: // one in 10,000
			return 30 * pareto(a, 3)
		case b > 2:
			return 10 * exponential(a)
		}
		return a
	}},
	{name: "one-cached", samples: 1, next: func(s *[3]float64, a, _ float64) float64 {
		if s[0] == 0 { // The exporter refreshes its value at every sixth poll.
			s[1] = a
		}
		s[0] = math.Mod(s[0]+1, 6)
		return s[1]
	}},

	// Errors at a rate that wanders.
	{name: "wandering-counts", samples: 10, counts: true, quantum: 1, next: func(s *[3]float64, a, b float64) float64 {
		return poisson(a, 0.05*math.Exp(0.8*autoregressive(&s[0], 0.95, b)))
	}},
	// A route that flaps between two lengths.
	{name: "two-routes", samples: 10, daily: 3, next: func(s *[3]float64, a, b float64) float64 {
		if bursting(&s[0], b, 2e-5, 0.993) {
			return 25 + a
		}
		return a
	}},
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
