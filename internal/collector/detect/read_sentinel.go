package detect

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/profile"
)

// Some values are no measurements: they are what a device sends when it has no reading, or no light.

// noReading reports whether a value is one that agents give when they have none, as for the dBm of no light.
func noReading(v float64) bool {
	size := math.Abs(v)
	return size >= math.MaxUint16 && (size > MaxValue || size == math.MaxUint16 || size == math.MaxInt32 || size == 1<<31 || size == math.MaxUint32)
}

// belowRange stands for a device's code that is a level too low to measure, such as -80 dBm. Unlike a code for no reading, it says that there is no signal.
const belowRange = 1 << 31

// reading returns the value to test for a sample, if there is one. A signal with no reading is a fault, but a delay with none is a lost probe's.
func (m *metric) reading(v float64) (_ float64, counts bool) {
	switch codes := m.config.NoReading; {
	case codes == nil, m.config.Measures == profile.Cause:
	case m.isState():
		return v, !m.failedQuery(v)
	case slices.Contains(codes, v) && m.quantity == decibels && v*m.config.Scale < noLight && v != math.MinInt16:
		return belowRange, true
	case slices.Contains(codes, v):
		return math.MaxInt32, m.quantity != delay
	case len(codes) == 0 && noReading(v) && m.config.Kind == Gauge && m.role == noRole: // Every value is a reading, and its neighbour serves as well.
		return v - 1, true
	}
	return v, true
}

// failedQuery reports whether a state's code says that its device could not tell. That is as if the poll had been lost.
func (m *metric) failedQuery(code float64) bool {
	return m.isState() && slices.Contains(m.config.NoReading, code)
}

// noLight is the least power that an optical module can report, in dBm.
const noLight = -40

// unlit reports whether a value is that power, in the metric's units.
func (m *metric) unlit(v float64) bool {
	return m.quantity == decibels && (math.Abs(v*m.config.Scale-noLight) < 1e-6 || m.converted && v == noLight)
}

// zeroIsBlank reports whether 0 stands for no reading on a signal with some level, such as -18 dBm or an attenuation of 30 dB.
// It would otherwise pass for a great improvement.
func (m *metric) zeroIsBlank(level float64) bool {
	return m.improves(-level) && (m.quantity == decibels || m.config.Bad == Low) && m.role == noRole && !m.aimsAtZero && math.Abs(level) > m.settling(level)
}

// noteLife takes a gauge's values. A receiver that is dark, or measures nothing, gives exactly 0.
// A real reading has noise, so one that has stood there and moves a little is a level.
func (b *baseline) noteLife(m *metric, values []float64) {
	if b.Level != 0 || b.Noise != 0 || b.Age < seeds || m.quantity != decibels || m.config.Bad != Low {
		return
	}
	for _, v := range values {
		if math.Abs(v) <= m.settling(0)/2 {
			b.Noise = max(b.Noise, math.Abs(v)/seeds)
		}
	}
}

// blankZeros turns such zeros among a gauge's values into missing readings. It leaves them if its other readings have come near 0 too.
func (s *series) blankZeros(m *metric, values []float64) {
	b := &s.Baseline
	b.noteLife(m, values)
	level := b.Level
	if b.Age < seeds {
		level = b.Last
	}
	if !m.improves(-level) || !slices.Contains(values, 0) || !m.zeroIsBlank(level) {
		return
	}
	near := func(v float64) bool { return v != 0 && !noReading(v) && !m.zeroIsBlank(v) }
	if near(b.Last) || b.Last == 0 && !s.Inherited && !s.Departed || slices.ContainsFunc(values, near) || math.Abs(level) < wanderMargin*b.Noise {
		return
	}
	for i, v := range values {
		if v == 0 {
			values[i] = math.Inf(int(signs[m.sides[0]]))
		}
	}
	s.Reader.LastValue = values[len(values)-1]
}
