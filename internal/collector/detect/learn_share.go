package detect

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A Baseline says where one metric of a line stands, in the metric's own units. A counter's are rates.
type Baseline struct {
	Metric string
	// TwoSided says that a move in either direction is bad, so a repair can look like a fault.
	TwoSided bool
	// Now is the level of the last window that had samples, and Usual the baseline's.
	Now, Usual float64
	// Noise is how far a healthy sample typically lies from the baseline.
	Noise float64
	// Wander is how far the level itself typically strays from the baseline.
	Wander float64
	// Step is that of a quantised metric, or 0. Strays is the share of healthy samples that are outside their bound.
	Step, Strays float64
	// Rate is the healthy number of errors a second, if they come one by one, or else 0.
	Rate float64
	// Below and Above are how far from Usual it has been while it was healthy.
	Below, Above float64
	// Alerting says that the metric has left its baseline.
	Alerting bool
	// Reading says how its samples are read. It is empty if that is not known.
	Reading Reading
}

// A Reading is a way to turn samples into the values that are tested.
type Reading string

const (
	asGauge   Reading = "gauge"
	asCounter Reading = "counter"
)

func (r *reader) reading() Reading {
	if r.Counter {
		return asCounter
	}
	return asGauge
}

// adopt has a reader give values in the units of another collector's baseline. It fails if the config says otherwise.
func (r *reader) adopt(m *metric, as Reading) bool {
	counter := as != asGauge
	switch {
	case as == "":
		return true
	case m.config.Kind == Gauge && counter, m.config.Kind == Counter && !counter:
		return false
	case counter && !r.climbs():
		r.Rises, r.Falls = sureRises, 0
	case !counter && r.Counter:
		r.Rises, r.Falls = 0, enoughMoves
	}
	r.Counter = counter
	return true
}

// baseline describes a series that has warmed up.
func (s *series) baseline(m *metric) Baseline {
	b := &s.Baseline
	l := Baseline{Metric: s.name(m), Now: b.Last, Usual: s.healthyLevel(m), Noise: b.Noise, Wander: b.Wander, Alerting: s.faulty()}
	l.Reading, l.Rate, l.Step = s.Reader.reading(), b.Rate.perSecond(m), b.Step*oneIf(b.Steps == trustedSteps)
	l.Below, l.Above = s.reach(m, l.Usual)
	for _, side := range m.sides {
		healthy := &s.Counts[side].History.Healthy
		l.Strays = max(l.Strays, float64(healthy.Bad/(healthy.Samples+1)))
	}
	return l
}

// healthyLevel returns the baseline's level. That follows a slow fault until it is found, so at any sign of one it returns the level from before.
func (s *series) healthyLevel(m *metric) float64 {
	b, y := &s.Baseline, s.lastReference(m)
	switch {
	case y.events && b.Lasting.Healthy.Spans >= firstSpans && b.Lasting.usual() < y.step: // A few errors already move it far.
		return b.Lasting.usual()
	case b.Lasting.Evidence > 0:
		return min(y.anchor, b.Lasting.usual())
	case b.Slight.Evidence > 0:
		return b.Slight.From
	}
	return y.anchor
}

// lastReference returns the baseline as a test of the last level would use it. Its anchor does not follow a slow decay.
func (s *series) lastReference(m *metric) (y reference) {
	y.measure(m, s, []float64{s.Baseline.Last})
	return y
}

// Why explains a line's p-value in the window that was closed or sealed last, if it was under 1.
// It returns the metric that gave it, and then any others that are suspect, strongest first.
// Now is a metric's value, and Usual the baseline or limit that the value passed.
// Both are finite: a metric with no reading has a Now of plus or minus MaxValue.
func (d *Detector) Why(line int) (levels []Baseline) {
	v := &d.verdicts
	if line >= len(v.p) || !(v.p[line] < 1) {
		return nil
	}
	of := &v.lines[line]
	causes := []cause{of.cause}
	if of.several {
		causes = append(causes, v.others[line]...)
		slices.SortStableFunc(causes, func(a, b cause) int { return cmp.Compare(a.p, b.p) })
	}
	for _, c := range causes {
		if c.series.slot < 0 { // It has been dropped since.
			continue
		}
		m, now := d.metrics[c.series.metric], min(max(c.value, -MaxValue), MaxValue)
		if math.IsNaN(now) {
			now = MaxValue
		}
		levels = append(levels, Baseline{Metric: m.name + m.series.selector(c.series.slot), TwoSided: m.twoSided(), Now: now, Usual: c.expected, Alerting: c.p*float64(of.tests) <= alertAt})
	}
	return levels
}

// inheritedAge makes an inherited baseline a young one, which is given some room and adapts quickly.
const inheritedAge = 2 * WarmUp

func baselineFrom(l Baseline) baseline {
	b := baseline{Level: l.Usual, Anchor: l.Usual, Last: l.Now, Noise: l.Noise, Wander: min(l.Wander, MaxValue), Age: inheritedAge}
	if b.Least, b.Most = l.Usual-l.Below, l.Usual+l.Above; l.Step > 0 {
		b.Step, b.Steps = min(l.Step, MaxValue), trustedSteps
	}
	return b
}

// take replaces a series' baseline with one that others have learnt, and needs no warm-up. If that was
// alerting, it goes on until the line is back near Usual. It takes none in units that the config rules out.
func (s *series) take(m *metric, l Baseline) (taken bool) {
	if !s.Reader.adopt(m, l.Reading) {
		return false
	}
	was := *s
	own := was.Baseline.Rate
	s.forget()
	s.keepLimit(m, &was)
	b := baselineFrom(l)
	b.Fractional = was.Baseline.Fractional && m.mayCountUse(&b) // Or it would pass for a count, which has no slight steps.
	if l.Rate > 0 && m.testsRate() {
		b.Rate = inheritedRate(l.Rate, l.Alerting)
		b.Rate.Fault = max(b.Rate.Fault, own.Fault)
	} else if own.Vouched { // The others may have learnt unlike parts of a fault.
		b.Rate = own
	}
	if s.inherit(m, b, l.Alerting); l.Alerting {
		s.resumeLasting(m)
	}
	for _, side := range m.sides {
		healthy := &s.Counts[side].History.Healthy
		healthy.Bad = healthy.Samples * float32(min(l.Strays, 1))
	}
	return true
}

// keepLimit gives a series back what it had counted against its limit, and its alert. Neither needs a baseline.
func (s *series) keepLimit(m *metric, was *series) {
	if !m.limited() {
		return
	}
	if s.Counts[limit], s.Episode, s.BurstEnd, s.OneProbe = was.Counts[limit], was.Episode, was.BurstEnd, was.OneProbe; m.role != noRole {
		s.Reach = was.Reach
	}
	if was.HeldSince != 0 && !was.Counts[limit].idle() {
		s.HeldSince, s.P, s.Before, s.Told, s.Value, s.Expected = was.HeldSince, was.P, was.Before, was.Told, was.Value, was.Expected
	}
}

// warming reports whether more samples like its last will give a series its first verdict against a baseline.
func (s *series) warming(m *metric) bool {
	r, age := &s.Reader, s.Baseline.Age
	useless := s.lifeless(m) || s.Passed || s.Skipped > mostSkipped || s.Reach == unreached
	return len(m.sides) > 0 && r.LastTime != 0 && !useless && (age < WarmUp || s.P == 0 && (age == WarmUp || s.Inherited))
}

// lifeless reports whether a series' samples can start no baseline: they stand for no reading, or have always been a dead line's.
func (s *series) lifeless(m *metric) bool {
	return !s.Reader.Counter && noReading(s.Reader.LastValue) || s.Baseline.Age >= seeds && s.neverLive(m)
}

// suspect reports whether a series' last verdict is one from which its baseline learns nothing.
func (s *series) suspect() bool { return s.P > 0 && s.P <= 2*suspectAt }

// away reports whether a series' last level was past its tolerance and its noise, on a side that is tested.
func (s *series) away(m *metric) bool {
	if s.Baseline.Age < WarmUp {
		return false
	}
	y := s.lastReference(m)
	return slices.ContainsFunc(m.sides, func(side int) bool {
		return signs[side]*(s.Baseline.Last-y.anchor) > max(y.bound, y.tolerance[side])
	})
}

// AcceptNext is Accept for one metric's baseline, once that has been tested on a sample after some time.
// It reports whether it has, and whether its level had changed.
func (d *Detector) AcceptNext(line int, metric string, after time.Time) (tested, changed bool) {
	d.beforeChange()
	for m, s := range d.seriesOf(line) {
		if s.name(m) != metric || s.Baseline.Age < WarmUp {
			continue
		}
		if s.Reader.LastTime == after.UnixNano() || s.Skipped > 0 {
			return false, false
		}
		if changed = s.suspect() || s.away(m); changed {
			s.forgetBaseline()
		}
	}
	return true, changed
}
