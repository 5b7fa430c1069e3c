package detect

import (
	"cmp"
	"math"
	"slices"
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
	// Alerting says that the metric has left its baseline.
	Alerting bool
}

// Baselines returns those of a line's metrics whose baselines have warmed up.
func (d *Detector) Baselines(line int) (levels []Baseline) {
	d.Learn()
	for m, s := range d.seriesOf(line) {
		if b := &s.Baseline; b.Age >= WarmUp {
			level := Baseline{Metric: m.name, Bad: m.config.Bad, Now: b.Last, Usual: b.Level, Noise: b.Noise, Wander: b.Wander, Alerting: s.faulty()}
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
		m, now := d.metrics[c.metric], min(max(c.value, -MaxValue), MaxValue)
		if math.IsNaN(now) {
			now = MaxValue
		}
		levels = append(levels, Baseline{Metric: m.name, Bad: m.config.Bad, Now: now, Usual: c.expected, Alerting: c.p*float64(of.tests) <= alertAt})
	}
	return levels
}

// inheritedAge makes an inherited baseline a young one, which is given some room and adapts quickly.
const inheritedAge = 2 * WarmUp

// Inherit replaces the baseline of one of a line's metrics with another collector's,
// and needs no warm-up. If it was alerting, it goes on until the line is back near Usual.
func (d *Detector) Inherit(line int, l Baseline) {
	d.beforeChange()
	id, tested := d.Metric(l.Metric)
	if !tested || len(d.metrics[id].sides) == 0 || !(math.Abs(l.Usual) <= MaxValue && l.Noise >= 0 && l.Noise <= MaxValue) {
		return
	}
	m := d.metrics[id]
	m.grow(len(d.lines))
	s := &m.series[line]
	s.forget()
	b := baseline{Level: l.Usual, Anchor: l.Usual, Last: l.Now, Noise: l.Noise, Wander: min(l.Wander, MaxValue), Age: inheritedAge}
	if l.Step > 0 {
		b.Step, b.Steps = min(l.Step, MaxValue), trustedSteps
	}
	s.inherit(m, b, l.Alerting)
	for _, side := range m.sides {
		healthy := &s.Counts[side].History.Healthy
		healthy.Bad = healthy.Samples * float32(min(l.Strays, 1))
	}
}

// Learning reports whether a line has a baseline that is still warming up, and
// whose samples are coming at least once in so many windows. The line may have
// verdicts from its limits and its other metrics meanwhile.
func (d *Detector) Learning(line, windows int) bool {
	longest := int64(windows) * d.buffer.length
	for m, s := range d.seriesOf(line) {
		r := &s.Reader
		if len(m.sides) > 0 && (s.Baseline.Age < WarmUp || s.P == 0) && r.LastTime != 0 &&
			int64(r.Interval) <= longest && d.buffer.closed*d.buffer.length-r.LastTime <= 2*longest {
			return true
		}
	}
	return false
}

// Relearn drops all of a line's baselines, so that it warms up again.
func (d *Detector) Relearn(line int) {
	d.beforeChange()
	for _, s := range d.seriesOf(line) {
		s.forgetBaseline()
	}
}

// Accept makes a line's present state its baseline, after a harmless change.
// Each of its metrics that is alerting starts afresh. It reports whether any was.
func (d *Detector) Accept(line int) (alerting bool) {
	d.beforeChange()
	for m, s := range d.seriesOf(line) {
		if s.HeldSince != 0 {
			s.accept(m)
			alerting = true
		}
	}
	return alerting
}
