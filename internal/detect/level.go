package detect

// A Level says where one metric of a line stands, in the metric's own units. A counter's are rates.
type Level struct {
	Metric string
	Bad    Direction
	// Now is the level of the last window that had samples, and Usual the baseline's.
	Now, Usual float64
	// Noise is how far a healthy window typically lies from the baseline.
	Noise float64
	// Alerting says that the metric is away from its baseline.
	Alerting bool
}

// Levels returns those of a line's metrics that have warmed up.
func (d *Detector) Levels(line int) (levels []Level) {
	d.Settle()
	for _, m := range d.metrics {
		if line >= len(m.Series) || m.Series[line].Age < WarmUp {
			continue
		}
		s := &m.Series[line]
		first, _ := sidesOf(m.Config.Bad)
		t, sign := &s.Tracks[first], first.sign()
		levels = append(levels, Level{Metric: m.Name, Bad: m.Config.Bad, Now: sign * float64(s.Latest), Usual: sign * t.Level, Noise: float64(t.Scale), Alerting: s.Held})
	}
	return levels
}

// Inherit replaces a metric's baseline on one line by a level's Usual and Noise. It needs no warm-up.
func (d *Detector) Inherit(line int, level Level) {
	id, tested := d.Metric(level.Metric)
	if !tested {
		return
	}
	d.beforeChange()
	m := d.metrics[id]
	m.grow(len(d.lines))
	s := &m.Series[line]
	s.forget()
	s.Age = memory
	for _, other := range m.Series {
		s.Samples = max(s.Samples, other.Samples)
	}
	for _, side := range []side{high, low} {
		s.Tracks[side] = track{Level: side.sign() * level.Usual, Scale: float32(level.Noise)}
	}
}

// Relearn drops all of a line's baselines, so that it warms up again.
func (d *Detector) Relearn(line int) {
	d.beforeChange()
	for _, m := range d.metrics {
		if line < len(m.Series) {
			m.Series[line].forget()
		}
	}
}
