package drill

import (
	"math"

	"gonum.org/v1/gonum/mathext"
	"gonum.org/v1/gonum/stat/distuv"

	"github.com/quorvet/quorvet/audit/trial/story"
)

// A reading is a value, and what an ideal test makes of it.
type reading struct {
	Value float64
	// Lost of Tries probes failed. A link's state is one probe. Other metrics have no tries.
	Lost, Tries int
	// An ideal test adds these up. For a count they are the errors, and their healthy mean.
	// For a gauge they are the matched filter's output, and its healthy variance.
	seen, expected float64
}

// A sensor is called once for each poll, in order, with the harm that a fault then does.
type sensor func(second, harm float64) reading

type metric struct {
	name string
	// worst is the harm of a gross fault, and tolerance is as in Config.
	worst, tolerance float64
	model            func(story.Line) sensor
	// ideal gives the p-value of a fault's sums. Loss has none: only a stated null says how rare it is.
	ideal func(seen, expected float64) float64
}

// For these, harm is the share of probes lost.
var (
	success     = probes(.002, 0, 0, 0)
	linkUp      = link("link_up", 1, 0)
	operStatus  = link("ifOperStatus", 1, 2)
	lossPercent = metric{name: "loss_percent", worst: 1, model: func(l story.Line) sensor {
		return func(_, harm float64) reading {
			r := reading{Tries: 20}
			for range r.Tries {
				r.Lost += int(oneIf(l.Chance(max(harm, .0005))))
			}
			r.Value = float64(100 * r.Lost / r.Tries)
			return r
		}
	}}
)

// probes loses one share of its probes at any time, and another during spells that are so many seconds off and on.
func probes(always, inSpell, off, on float64) metric {
	return metric{name: "probe_success", worst: 1, model: func(l story.Line) sensor {
		congested := func() bool { return false }
		if inSpell > 0 {
			congested = l.Spells(off, on)
		}
		return func(_, harm float64) reading {
			lost := oneIf(l.Chance(max(always, inSpell*oneIf(congested()), harm)))
			return reading{Value: 1 - lost, Lost: int(lost), Tries: 1}
		}
	}}
}

func link(name string, up, down float64) metric {
	return metric{name: name, worst: 1, model: func(l story.Line) sensor {
		return func(_, harm float64) reading {
			if l.Chance(harm) {
				return reading{Value: down, Lost: 1, Tries: 1}
			}
			return reading{Value: up, Tries: 1}
		}
	}}
}

// For these, harm is in dB.
var (
	light       = gauge{low: -25, high: -16, daily: .2, sigma: .05, memory: 600}.metric("rx_power_dbm", 2)
	margin      = gauge{low: 14, high: 22, daily: .8, sigma: .3, memory: 120}.metric("snr_margin_db", 3)
	noisyMargin = gauge{low: 14, high: 22, daily: .3, sigma: .7}.metric("snr_margin_db", 3)
)

// A gauge has a level between low and high, a daily swing, and normal noise that forgets over memory seconds.
type gauge struct{ low, high, daily, sigma, memory float64 }

func (g gauge) metric(name string, tolerance float64) metric {
	return metric{name: name, worst: 12, tolerance: tolerance, ideal: normalTail, model: func(l story.Line) sensor {
		level, kept := l.Uniform(g.low, g.high), math.Exp(-l.Poll/g.memory)
		fresh, noise, lastHarm := g.sigma*math.Sqrt(1-kept*kept), g.sigma*l.NormFloat64(), 0.0
		return func(second, harm float64) reading {
			draw := l.NormFloat64()
			noise = kept*noise + fresh*draw
			shift := (harm - kept*lastHarm) / fresh
			lastHarm = harm
			value := level + g.daily*math.Cos(2*math.Pi*second/day) - noise - harm
			return reading{Value: math.Round(100*value) / 100, seen: shift * (shift + draw), expected: shift * shift}
		}
	}}
}

// roundTrip waits in a log-normal queue. Its harm is in milliseconds.
var roundTrip = metric{name: "rtt_ms", worst: 300, tolerance: 30, ideal: normalTail, model: func(l story.Line) sensor {
	const sigma = .6
	path, queue := l.Uniform(8, 35), l.Uniform(.3, 1.5)
	return func(_, harm float64) reading {
		wait := queue*math.Exp(sigma*l.NormFloat64()) + harm
		return reading{Value: math.Round(1000*(path+wait)) / 1000, seen: math.Log(wait/queue) / sigma, expected: 1}
	}
}}

// errorCount is a counter of so many errors a second, between low and high. Each
// poll's rate is log-normal with that sigma. Its harm is in multiples of the rate.
func errorCount(low, high, sigma float64) metric {
	m := metric{name: "crc_errors_total", worst: 100, ideal: poissonTail}
	if sigma > 0 {
		m.ideal = normalTail
	}
	m.model = func(l story.Line) sensor {
		mean, total := l.Poll*low*math.Pow(high/low, l.Float64()), math.Round(l.Uniform(1e3, 1e6))
		return func(_, harm float64) reading {
			errors := distuv.Poisson{Lambda: mean * (1 + harm) * math.Exp(sigma*l.NormFloat64()), Src: l.Rand}.Rand()
			total += errors
			if sigma > 0 {
				return reading{Value: total, seen: math.Log(errors/mean) / math.Sqrt(sigma*sigma+1/mean), expected: 1}
			}
			return reading{Value: total, seen: errors, expected: mean}
		}
	}
	return m
}

func normalTail(sum, variance float64) float64 {
	if variance == 0 {
		return 1
	}
	return math.Erfc(sum/math.Sqrt(2*variance)) / 2
}

func poissonTail(count, mean float64) float64 {
	if count == 0 {
		return 1
	}
	return mathext.GammaIncReg(count, mean)
}
