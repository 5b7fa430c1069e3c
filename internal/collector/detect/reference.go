package detect

import "math"

const (
	// A sample is outside its bound when it is past the stated tolerance by a standard deviation,
	// and from the baseline by noiseMargin of them, and by wanderMargin of the slow noise's.
	noiseMargin  = 2.5
	wanderMargin = 7
	// fewCounts is the tolerance of a whole number of which nothing is known.
	// It may be a count of calls, which grows from nothing every morning.
	fewCounts = 10
	// fewSteps is the least tolerance of a metric that runs through zero.
	fewSteps = 3
)

// A reference is a baseline as the tests of one window use it.
type reference struct {
	level, anchor float64
	noise, wander float64
	step          float64    // of a quantised series
	tolerance     [2]float64 // by side: the stated one, or else the default
	stated        float64    // 0 if none is

	// bound is how far from the anchor a sample is outside. The series' share of such
	// samples is taken at nearer, so that it still holds when the bound moves.
	bound, nearer float64
	// events marks a count of a few things, of which one matters. In any other series one step is no change.
	events, mostlyZero bool
	least              float64 // the move that is a change
}

// measure fills in a reference. It allows for a young baseline's errors, and gives a constant or quantised series a least noise.
func (y *reference) measure(m *metric, s *series) {
	b := &s.Baseline
	size, tolerance, unit := math.Abs(b.Level), m.tolerance(b.Level), oneIf(!b.Fractional)
	if s.Reader.Counter {
		unit = 1e9 / float64(s.Reader.Interval)
	} else if m.role != noRole {
		unit = m.oneProbe()
	}
	*y = reference{level: b.Level, anchor: b.Level, tolerance: [2]float64{tolerance, tolerance}, step: max(unit, b.Step)}
	if b.Step == 0 {
		y.step = max(unit, m.step, size/100)
	} else if b.Steps < trustedSteps && (size > b.Step/10 || unit+m.step > 0) { // Its only steps so far may have been a fault's.
		y.step = max(unit, min(b.Step, max(m.step, size/10)))
	}
	y.mostlyZero = b.Zeros > 0.3 && !m.signed && size < 3*max(y.step, b.Noise)
	youth := 1 + 8/float64(b.Age)
	room := youth
	if !m.stated() && b.Noise > 0 { // Noise that has grown, as it does with use or at dawn, is believed at once.
		room = max(room, b.Lately/b.Noise)
	}
	y.noise, y.wander = max(b.Noise*room, y.step/3, tolerance/40, math.SmallestNonzeroFloat32), b.Wander*room

	if m.stated() {
		y.stated = tolerance
	} else if m.signed && b.Fractional && tolerance < fewSteps*y.step { // A tenth of a level near zero is nothing.
		y.tolerance = [2]float64{fewSteps * y.step, fewSteps * y.step}
	} else if m.config.Bad == "" && !m.status && !b.Fractional && (b.Varied || m.varied) {
		y.tolerance[high] = max(tolerance, fewCounts*unit)
		if b.Steps == trustedSteps || y.mostlyZero {
			y.tolerance[low] = y.tolerance[high]
		}
	}
	if m.config.Tolerance.Stated && y.stated > clip*b.Wander { // A tolerance within the noise says nothing about slow changes.
		y.anchor = b.Anchor
	}

	y.events, y.least = y.mostlyZero || (s.Reader.Counter || !b.Fractional) && size < 3*y.step, 1.5*y.step
	if y.events {
		y.least = y.step / 2
	} else { // A quiet stretch hides how slow a series' noise is, but the other lines show it.
		y.wander = max(y.wander, 0.9*m.slow*max(b.Noise*youth, y.step/2))
	}
	noisy := max(noiseMargin*y.noise, wanderMargin*y.wander)
	y.bound, y.nearer = max(y.stated+y.noise, noisy), max(0.6*y.stated, 0.85*noisy/youth)
}

// past returns how much a move counts as past a bound. That is a ramp one
// step wide, or else a quantised series' share would leap as its bound moved.
func (y *reference) past(move, bound float64) float64 {
	return min(max((move-bound)/max(y.step, math.SmallestNonzeroFloat32)+noiseMargin/3, 0), 1)
}
