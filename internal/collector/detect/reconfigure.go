package detect

import (
	"reflect"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/model/anchor"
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
			hadRole := m.role != noRole
			d.redefine(MetricID(id), m.revised)
			m.conform(hadRole)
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

// leaveRole gives a baseline to a failing state or probe whose metric no longer says what is healthy. It would otherwise learn its fault, and alert at its repair.
func (s *series) leaveRole(m *metric) {
	held, own := s.HeldSince, s.Own
	if s.take(m, Baseline{Usual: s.Expected, Now: s.Reader.LastValue, Strays: m.allowed(), Alerting: true, Reading: asGauge}) {
		s.HeldSince, s.Own = held, own
	}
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
		if !changed {
			continue
		}
		before := m.keys()
		for slot := range m.bindings {
			d.rename(int(m.bindings[slot].Line), MetricID(id), m.bindings[slot].Source.Part)
		}
		for slot, key := range m.keys() {
			d.relabelled[[2]anchor.Key{before[slot], key}] = true
		}
	}
}

// keys is by slot.
func (m *metric) keys() (keys []anchor.Key) {
	for _, s := range m.series.all {
		keys = append(keys, anchor.KeyOf(s.name(m)))
	}
	return keys
}

// Was reports whether the series may have had a key until the config named other labels. Its anchor keeps that for a while.
func (s Series) Was(key anchor.Key) bool { return s.d.relabelled[[2]anchor.Key{key, s.Key}] }

// conform drops what the series have learnt under another config and cannot use: all of it if their kind was another,
// and the evidence of each test that no longer runs. Nothing would end that, and the line would stay blind after its repair.
// Saved baselines do not say if the metric had a role, but only then can a series alert with no baseline.
func (m *metric) conform(hadRole bool) {
	for _, s := range m.series.edit {
		if m.config.Stated.Kind == Gauge && s.Reader.Counter || m.config.Stated.Kind == Counter && !s.Reader.Counter {
			s.forget()
		}
		if m.role == noRole && s.HeldSince != 0 && s.Reach >= justReached && (hadRole || s.Baseline.Age == 0 && !noReading(s.Reader.LastValue)) {
			s.leaveRole(m)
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
