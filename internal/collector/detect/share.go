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
	Bad    Direction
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
	// Evidence is the logarithm of the evidence that they have become more frequent, once that is a sign of a fault.
	Evidence float64
	// Below and Above are how far from Usual it has been while it was healthy.
	Below, Above float64
	// Since is when the oldest of those levels began, in Unix seconds, as far as a day back. It is 0 if that is not known.
	Since float64
	// Alerting says that the metric has left its baseline.
	Alerting bool
	// Delay says that its name is that of a delay.
	Delay bool
	// Fitful says that it is traffic that often stands still. Its level then says little, even of the same line.
	Fitful bool
	// Stopped says that it has had no sample for longer than its verdict stands.
	Stopped bool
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

// Baselines returns those of a line's metrics whose baselines have warmed up.
func (d *Detector) Baselines(line int) (levels []Baseline) {
	d.Learn()
	for m, s := range d.seriesOf(line) {
		if b := &s.Baseline; b.Age >= WarmUp {
			level := Baseline{Metric: s.name(m), Bad: m.config.Bad, Now: b.Last, Usual: s.lastReference(m).anchor, Noise: b.Noise, Wander: b.Wander, Alerting: s.faulty()}
			level.Stopped, level.Reading = s.Until < (d.buffer.closed+1)*d.buffer.length, s.Reader.reading()
			level.Rate, level.Evidence = b.Rate.perSecond(m), float64(b.Rate.Fault)*oneIf(b.Rate.suspect())
			level.Below, level.Above, level.Since = s.reach(m, level.Usual)
			level.Delay, level.Fitful = m.quantity == delay, s.fitful(m)
			level.Step = b.Step * oneIf(b.Steps == trustedSteps)
			for _, side := range m.sides {
				healthy := &s.Counts[side].History.Healthy
				level.Strays = max(level.Strays, float64(healthy.Bad/(healthy.Samples+1)))
			}
			levels = append(levels, level)
		}
	}
	return levels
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
	if d.sealed != nil {
		v = &d.forecast.verdicts
	}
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
		m, now := d.metrics[c.series.metric], min(max(c.value, -MaxValue), MaxValue)
		if math.IsNaN(now) {
			now = MaxValue
		}
		levels = append(levels, Baseline{Metric: m.series[c.series.slot].name(m), Bad: m.config.Bad, Now: now, Usual: c.expected, Alerting: c.p*float64(of.tests) <= alertAt})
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

// Inherit replaces the baseline of one of a line's metrics with another collector's,
// and needs no warm-up. If it was alerting, it goes on until the line is back near Usual.
// It takes none of a metric that the config ignores, or gives another kind.
func (d *Detector) Inherit(line int, l Baseline) (taken bool) {
	d.beforeChange()
	m, s := d.find(line, l.Metric)
	if m == nil || len(m.sides) == 0 || !(math.Abs(l.Usual) <= MaxValue && l.Noise >= 0 && l.Noise <= MaxValue) {
		return false
	}
	if !s.Reader.adopt(m, l.Reading) {
		return false
	}
	was := *s
	own := was.Baseline.Rate
	s.forget()
	s.keepLimit(m, &was)
	b := baselineFrom(l)
	if l.Rate > 0 && m.testsRate() {
		b.Rate = inheritedRate(l.Rate, l.Alerting)
		b.Rate.Fault = max(b.Rate.Fault, own.Fault, float32(min(l.Evidence, mostEvidence)))
	} else if own.Vouched { // The others may have learnt unlike parts of a fault.
		b.Rate = own
	}
	s.inherit(m, b, l.Alerting)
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

// Learning reports whether a line has a baseline that is still warming up, and
// whose samples are coming at least once in so many windows. The line may have
// verdicts from its limits and its other metrics meanwhile.
func (d *Detector) Learning(line, windows int) bool {
	longest := int64(windows) * d.buffer.length
	for m, s := range d.seriesOf(line) {
		r := &s.Reader
		if s.warming(m) && int64(r.Interval) <= longest && d.buffer.closed*d.buffer.length-r.LastTime <= 2*longest {
			return true
		}
	}
	return false
}

// warming reports whether more samples like its last will give a series its first verdict against a baseline.
func (s *series) warming(m *metric) bool {
	r, age := &s.Reader, s.Baseline.Age
	useless := s.lifeless(m) || s.Skipped > mostSkipped || s.Reach == unreached
	return len(m.sides) > 0 && r.LastTime != 0 && !useless && (age < WarmUp || s.P == 0 && (age == WarmUp || s.Inherited))
}

// lifeless reports whether a series' samples can start no baseline: they stand for no reading, or have always been a dead line's.
func (s *series) lifeless(m *metric) bool {
	return !s.Reader.Counter && noReading(s.Reader.LastValue) || s.Baseline.Age >= seeds && s.neverLive(m)
}

// Lifeless counts the levels of a line that have had nothing but such samples.
func (d *Detector) Lifeless(line int) (levels int) {
	d.Learn()
	for m, s := range d.seriesOf(line) {
		if m.role == noRole && (s.Baseline.Age == 0 || s.neverLive(m)) && s.lifeless(m) {
			levels++
		}
	}
	return levels
}

// Unplaced reports whether a baseline does not say if it is a counter's, while neither the config, the name nor the line's samples have shown that yet.
func (d *Detector) Unplaced(line int, l Baseline) bool {
	d.Learn()
	m, s := d.find(line, l.Metric)
	if m == nil || l.Reading != "" || m.physical || m.role != noRole || m.config.Kind == Gauge || m.config.Kind == Counter {
		return false
	}
	return s.Reader.LastTime == 0 || s.warming(m)
}

// Relearn drops all of a line's baselines, so that it warms up again.
func (d *Detector) Relearn(line int) {
	d.beforeChange()
	for _, s := range d.seriesOf(line) {
		s.forgetBaseline()
		s.Retried = true
	}
}

// Accept makes a line's present state its baseline, after a harmless change.
// Each of its metrics that is alerting, however weakly, starts afresh. It reports whether any was.
func (d *Detector) Accept(line int) (alerting bool) {
	d.beforeChange()
	for m, s := range d.seriesOf(line) {
		if s.HeldSince != 0 || s.suspect() || s.faulty() {
			s.accept(m)
			alerting = true
		}
		s.Retired = s.Until < (d.buffer.closed+1)*d.buffer.length
	}
	return alerting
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
