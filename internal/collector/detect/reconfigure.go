package detect

import (
	"reflect"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// Reconfigure replaces the config while the detector runs. A series keeps what it has learnt, unless it is now ignored
// or of another kind. A Stream has cached what the old config said of it, so the caller must make new ones.
func (d *Detector) Reconfigure(config Config) {
	d.beforeChange()
	for r := range d.claims { // Their streams get no more samples.
		d.settle(r)
	}
	d.config = config
	clear(d.labelMeanings)
	clear(d.untested)
	d.shelves = append(d.shelves, make([]shelf, len(d.metrics)-len(d.shelves))...)
	for id, m := range d.metrics {
		if !reflect.DeepEqual(m.config, d.defineMetric(m.name, m.revised).config) {
			d.unshelve(MetricID(id), d.shelves[id])
			d.shelves[id] = d.shelve(m)
			d.redefine(MetricID(id), m.revised)
			m.conform()
		}
	}
	d.regroup(func(m *metric, _ *series, o *binding) int {
		if m.config.Ignore {
			return -1
		}
		return int(o.Line)
	})
	d.relabel()
	d.countPlaces()
}

// relabel sorts each series' labels by the present config. If that names others than the last did, every stream would otherwise begin a new series.
func (d *Detector) relabel() {
	for id, m := range d.metrics {
		sorted, changed := map[stream.Identity]*stream.Identity{}, false
		for slot := range m.bindings {
			source := &m.bindings[slot].Source
			was := *source.Identity
			if sorted[was] == nil {
				sorted[was] = new(was.Under(d.config, m.config))
			}
			if *sorted[was] != was {
				source.Identity, changed = sorted[was], true
			}
		}
		for slot := 0; changed && slot < len(m.bindings); slot++ {
			d.rename(int(m.bindings[slot].Line), MetricID(id), m.bindings[slot].Source.Part)
		}
	}
}

// conform drops what the series have learnt under another config and cannot use: all of it if their kind was another,
// and the evidence of each test that no longer runs. Nothing would end that, and the line would stay blind after its repair.
func (m *metric) conform() {
	for _, s := range m.series.edit {
		if m.config.Stated.Kind == Gauge && s.Reader.Counter || m.config.Stated.Kind == Counter && !s.Reader.Counter {
			s.forget()
		}
		if !m.testsRate() {
			s.Baseline.Rate = errorRate{}
		}
		if !m.limited() {
			s.Counts[limit] = count{}
		}
		for side := range s.Sides {
			if !slices.Contains(m.sides, side) {
				s.Counts[side], s.Sides[side] = count{}, excursion{}
			}
		}
	}
}
