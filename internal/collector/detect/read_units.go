package detect

import (
	"math"
	"strings"

	"github.com/quorvet/quorvet/internal/collector/profile"
)

// A reading may come in whole numbers, in tenths, or under a name with no unit. None of that may change what counts as a fault.
// This file tells from all the lines' levels what a name has left open.

const (
	// No level of a line is as far from 0 as mostDecibels, and no signal or margin as mostSignal.
	mostDecibels, mostSignal = 100, 50
	// No receiver works at weakestSignal decibels under a milliwatt.
	weakestSignal = 160

	// A whole number whose noise is under stillNoise hardly ever moves.
	stillNoise = 0.2
	// Independent readings of a count vary by about its square root. A measurement varies by under evenNoise times that.
	evenNoise = 0.55
	// Over hours a count ranges over five times its square root, and a measurement over under confinedRange times.
	confinedRange = 2.5
)

// units is what a metric's levels show of its unit.
type units struct {
	// converted says that levels which are declared in parts of a decibel look like whole decibels, as if the poller had divided them.
	converted bool
	// seen says that some line has a level. Until then the unit is only assumed.
	seen bool
	// parts is how many of a signal's units make a decibel, if its name does not say so. Otherwise it is 0.
	parts float64
	// measured says that most lines have levels that no count of use could have.
	measured bool
}

// inDecibels reports whether a metric's name or its levels say that it is.
func (m *metric) inDecibels() bool { return m.quantity == decibels || m.parts > 0 }

// isSignal reports whether a metric is a level in decibels, or a power, which is the same in other units.
func (m *metric) isSignal() bool { return m.inDecibels() || m.config.Measures == profile.Power }

// tolerancesTo returns by how many tolerances a level is over a home. Each tolerance of a power is a share of what the last one left.
func (m *metric) tolerancesTo(level, home float64) float64 {
	if m.multiplies(home) {
		const darkest = 1e-6
		return -math.Log(max(level/home, darkest)) / math.Log1p(-defaultPowerFall)
	}
	return (level - home) / m.settling(home)
}

// moveOf is the inverse of tolerancesTo. It returns how far over its home a level is, at so many tolerances.
func (m *metric) moveOf(tolerances, home float64) float64 {
	if m.multiplies(home) {
		return home * (math.Pow(1-defaultPowerFall, -tolerances) - 1)
	}
	return tolerances * m.settling(home)
}

func (m *metric) multiplies(home float64) bool {
	return m.config.Measures == profile.Power && !m.strict() && home > 0
}

// readings adds up the levels of a metric's lines.
type readings struct {
	peak       float64
	fractional bool
	// These count lines. The last two are too far from 0 for whole decibels, and for tenths.
	lines, negative, steady, tenths, hundredths int
}

func (r *readings) add(b *baseline) {
	size := math.Abs(b.Level)
	r.peak, r.fractional = max(r.peak, size), r.fractional || b.Fractional
	r.lines++
	r.negative += int(oneIf(b.Level < 0))
	r.steady += int(oneIf(b.steadierThanUse()))
	r.tenths += int(oneIf(size > weakestSignal))
	r.hundredths += int(oneIf(size > 10*weakestSignal))
}

func (r *readings) most(lines int) bool { return 2*lines > r.lines }

func (r *readings) units(m *metric) units {
	u := units{measured: r.most(r.steady), seen: r.peak > 0}
	if m.config.Stated.Scale != 0 {
		return u
	}
	if m.quantity == decibels && m.config.Scale < 1 {
		small := !m.config.Signed && (r.peak < mostSignal || m.config.Bad == High)
		u.converted = r.peak < mostDecibels && (r.fractional || small)
	} else if m.config.Bad == Low {
		u.parts = r.parts(m)
	}
	return u
}

// parts returns how many of a signal's units make a decibel, or 0 if that is as its name says, or cannot be told.
func (r *readings) parts(m *metric) float64 {
	named := m.quantity == decibels && m.config.Scale == 1
	unitless := m.config.Measures == "" && r.most(r.negative) // Only its logarithm can make a signal negative.
	name := strings.ToLower(m.name)
	switch {
	case m.config.Measures == "" && strings.Contains(name, "snr") && r.lines > 0:
		return oneIf(r.peak < mostSignal || r.fractional && r.peak < mostDecibels)
	case !named && !unitless, r.fractional && r.most(r.tenths):
		return 0
	case r.most(r.hundredths):
		return 100
	case r.most(r.tenths):
		return 10
	}
	mayBeStrongLight := !r.fractional && strings.Contains(name, "power") // In tenths, it has the levels of a radio.
	return oneIf(unitless && !mayBeStrongLight)
}

// steadierThanUse reports whether a whole number moves far less than a count of calls of its size.
// A count that changes slowly moves little too, but then its noise is slow, and in time it goes far.
func (b *baseline) steadierThanUse() bool {
	if b.Noise < stillNoise {
		return b.Level >= fewCounts
	}
	spread := math.Sqrt(max(b.Least, 0))
	quick := b.Wander < walkingAt*b.Noise
	confined := b.Age == patience && b.Least >= fewCounts && b.Most-b.Least < confinedRange*spread
	return b.Noise < evenNoise*spread && (quick || confined)
}

// mayCountUse reports whether a series may be a count of calls. A whole number is none if its name gives it a unit, or if its levels say otherwise.
func (m *metric) mayCountUse(b *baseline) bool {
	if m.config.Bad != "" || m.status || b.Fractional {
		return false
	}
	measurement := m.physical || m.measured || m.signed || b.Last < 0
	return m.quantity == usage || (b.Varied || m.varied) && !measurement
}
