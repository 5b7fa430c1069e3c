package story

import "math"

var cableStories = []Story{
	failing("cable-mer", "docsIfSigQSignalNoise", clippedMER),
	failing("cable-upstream", "docsIf3CmStatusUsTxPower", failsTo(57, rangedPower)),
	failing("cable-downstream", "docsIfDownChannelPower", downstreamPower),
	failing("cable-codewords", "docsIfSigQUncorrectables", uncorrectableTotal),
	failing("cable-status", "docsIfCmStatusValue", modemStatus),
	{Name: "cable", HasFault: true, Metrics: []Metric{
		{"mer", clippedMER},
		{"upstream_power", rangedPower},
		{"downstream_power", unaffected(downstreamPower)},
		{"uncorrectables", unaffected(uncorrectableTotal)},
		{"sysUpTime", uptime},
	}},
}

var (
	// rangedPower moves only when the head end ranges the modem.
	rangedPower        = cached(20, upstreamPower)
	uncorrectableTotal = counter{start: 1e6, wrap: 1 << 32}.of(uncorrectables)
)

// clippedMER is in tenths of a dB, from a tuner that can measure no more than 40.3.
func clippedMER(l Line) Sensor {
	level, plant := l.Uniform(37, 41.5), l.wander(300)
	return func(t float64, faulty bool) float64 {
		noise := -.3*evening(t) + .2*plant() + .1*l.normal()
		if faulty {
			return math.Round(10 * (21 + noise))
		}
		return math.Round(10 * min(40.3, level+noise))
	}
}

func upstreamPower(l Line) Sensor {
	level, plant := l.Uniform(38, 46), l.wander(1800)
	return func(t float64, _ bool) float64 { return quantise(level+evening(t)+.15*plant(), .25) }
}

// downstreamPower is in dBmV, whose ideal is zero.
func downstreamPower(l Line) Sensor {
	level, plant := l.Uniform(-4, 4), l.wander(1200)
	return func(t float64, faulty bool) float64 {
		x := level + .8*evening(t) + .1*plant() + .04*l.normal()
		if faulty {
			x -= 20
		}
		return quantise(x, .1)
	}
}

// uncorrectables come from rare bursts of ingress, of any size.
func uncorrectables(l Line) Sensor {
	gap := l.logUniform(1000, 50000)
	return func(_ float64, faulty bool) (lost float64) {
		if l.every(gap) {
			lost = math.Ceil(min(3*l.pareto(1), 3000))
		}
		if faulty {
			lost += l.poisson(8000 * l.Poll * l.logNormal(.3))
		}
		return lost
	}
}

// modemStatus is an enum. A modem that cannot register keeps passing through the early states.
func modemStatus(l Line) Sensor {
	const operational = 12
	return func(_ float64, faulty bool) float64 {
		if faulty {
			return float64(2 + l.IntN(6))
		}
		return operational
	}
}
