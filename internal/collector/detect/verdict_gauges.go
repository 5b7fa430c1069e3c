package detect

import "iter"

// A DirectedGauge is a metric whose level has a bad direction, and a scale that is known. Package places tests such levels over whole ports.
type DirectedGauge struct{ m *metric }

// Name returns the metric's.
func (g DirectedGauge) Name() string { return g.m.name }

// Worse returns 1 if a rise is bad, and -1 if a fall is.
func (g DirectedGauge) Worse() float64 { return signs[g.m.sides[0]] }

// Tolerance returns the largest move from a level that is no fault of one line.
func (g DirectedGauge) Tolerance(level float64) float64 { return g.m.tolerance(level) }

// A GaugeReading is a sample of a line's first series of a gauge. Series changes if another series takes its place.
type GaugeReading struct {
	Line   int
	Series int64
	Value  float64
}

// WatchGauges has each window's readings passed to a function as it is sealed. That must not use the Detector.
func (d *Detector) WatchGauges(watch func(window int64, gauge DirectedGauge, readings iter.Seq[GaugeReading])) {
	d.watchGauges = watch
}

func (m *metric) directed() bool {
	scaled := m.isSignal() || m.config.Kind == Gauge && m.config.Stated.Tolerance.Stated
	oneWay := m.config.Bad == High || m.config.Bad == Low
	return scaled && oneWay && m.role == noRole && len(m.sides) > 0
}

// passGauges leaves out the values that stand for no reading, or for no light.
func (d *Detector) passGauges(b *batch) {
	for id, samples := range b.samples {
		if d.watchGauges == nil || len(samples) == 0 || !d.metrics[id].directed() {
			continue
		}
		m := d.metrics[id]
		d.watchGauges(b.window, DirectedGauge{m}, func(yield func(GaugeReading) bool) {
			for _, s := range samples {
				o := &m.bindings[s.slot]
				blank := noReading(s.value) || m.unlit(s.value) || s.value == 0 && !m.aimsAtZero
				if blank || o.sibling && d.first(int(o.Line), MetricID(id)).slot != int32(s.slot) {
					continue
				}
				if !yield(GaugeReading{int(o.Line), o.Began, s.value}) {
					return
				}
			}
		})
	}
}
