package detect

import (
	"math"

	"github.com/quorvet/quorvet/internal/collector/profile"
)

// These apply where no tolerance is stated.
const (
	defaultTolerance = 0.1 // of the level
	defaultDecibels  = 2
	errorsTolerance  = 3 // times the level
	// defaultPowerFall is defaultDecibels as a share of a level in watts.
	defaultPowerFall = 0.369
	// mostNegativeTolerance leaves room for a radio's fading, and for a supply of -48 V.
	mostNegativeTolerance = 5
	// probeSlack is for the delays of a probe's own host, in seconds.
	probeSlack = 0.01
	// leastDelay is for probers that give whole milliseconds.
	leastDelay = 0.002
	// impulseRate is how many errors a second an appliance may cause while it runs.
	impulseRate = 10
)

// A quantity is what a metric measures, which says how far a healthy line may move.
type quantity uint8

const (
	unknown quantity = iota
	usage
	decibels
	delay
	// The rest count errors.
	failures
	impulses
	corrections
)

var quantities = map[profile.Measure]quantity{
	profile.Usage: usage, profile.Decibels: decibels, profile.Delay: delay,
	profile.Failures: failures, profile.Errors: impulses, profile.Corrections: corrections,
}

func (m *metric) errors() bool { return m.quantity >= failures }

// stated reports whether the config or the name says how far a healthy line may move.
func (m *metric) stated() bool { return m.config.Tolerance.Stated || m.errors() || m.role != noRole }

// strict reports whether that binds slow moves too. A profile's tolerance for a gauge only judges steps:
// its author has not seen this network's daily cycles, so those are learnt as they are under any other name.
func (m *metric) strict() bool {
	onlySteps := m.config.Tolerance.Stated && !m.config.Stated.Tolerance.Stated && m.config.Kind == Gauge
	return m.stated() && !onlySteps
}

// tolerance returns the largest move from a level that is never a fault.
func (m *metric) tolerance(level float64) float64 {
	switch t := m.config.Tolerance; {
	case (m.converted || m.parts > 0) && !m.config.Stated.Tolerance.Stated:
		return m.decibels(level)
	case t.Stated:
		return t.At(level)
	case m.status:
		return 0
	case m.probeTime:
		return max(level/2, probeSlack)
	case m.quantity == delay && m.declared && m.config.Scale > 0:
		return max(defaultTolerance*level, leastDelay/m.config.Scale)
	case m.quantity == decibels:
		return m.decibels(level)
	case m.config.Measures == profile.Power:
		return defaultPowerFall * math.Abs(level)
	case m.role != noRole:
		return grossLoss / m.failure(1)
	case m.quantity == corrections:
		return 9 * math.Abs(level)
	case m.errors():
		return errorsTolerance * math.Abs(level)
	}
	return tenthOf(level)
}

// tenthOf returns the tolerance of a level of which nothing is known. One that is where weak signals are may be in dBm, whose tenth means nothing.
func tenthOf(level float64) float64 {
	if -weakestSignal < level && level < 0 {
		return min(-defaultTolerance*level, mostNegativeTolerance)
	}
	return defaultTolerance * math.Abs(level)
}

// stepMargin returns how much more a profile tolerates in a step than in a slow move.
// A baseline follows a decay so much less far, so that the decay alerts at the same depth under any name.
func (m *metric) stepMargin(level float64) float64 {
	return max(m.tolerance(level)-m.settling(level), 0)
}

// decibels returns defaultDecibels in the metric's units.
func (m *metric) decibels(level float64) float64 {
	switch {
	case m.converted:
		return max(defaultDecibels, defaultTolerance*math.Abs(level))
	case m.parts > 0:
		return defaultDecibels * m.parts
	}
	return defaultDecibels / m.config.Scale
}

// passing returns the largest rise that a healthy series may make for a spell, as it does during a download or while a motor runs.
func (m *metric) passing(s *series) float64 {
	switch {
	case m.config.Tolerance.Stated, s.Paced: // The prober has left out the spells.
	case m.quantity == delay:
		return s.Baseline.Level
	case m.quantity < impulses || s.Baseline.Rate.steady(m):
	case s.Reader.Counter:
		return impulseRate
	case !s.Baseline.Fractional:
		return impulseRate * float64(s.Reader.Interval) / 1e9
	}
	return 0
}
