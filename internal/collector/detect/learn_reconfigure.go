package detect

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quorvet/quorvet/internal/collector/profile"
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
	clear(d.meanings)
	clear(d.labelMeanings)
	clear(d.untested)
	for id, m := range d.metrics {
		if was := termsOf(m.config); was.Sum != termsOf(d.defineMetric(m.name, m.revised).config).Sum {
			d.convert(MetricID(id), was)
		}
	}
	d.removeMarks(func(k mark) bool { return k.Until == untilAccepted && !d.givesOnChange(k.Metric, k.Labels) })
	d.rearrange()
}

// terms say under which meaning a metric's series were learnt. They are saved with those,
// so that a config which changes across a restart does just what it would have done without one.
type terms struct {
	Sum       uint64 // of the whole meaning
	Ignore    bool
	OnChange  bool
	Due       bool
	Measures  profile.Measure
	States    map[string]float64
	Healthy   []float64
	Tolerance Tolerance
}

func termsOf(m profile.Meaning) terms {
	var limit any
	if m.Limit != nil { // It would print as an address.
		limit = *m.Limit
	}
	m.Limit, m.Stated.Limit = nil, nil
	return terms{xxhash.Sum64(fmt.Appendf(nil, "%#v %v", m, limit)), m.Ignore, m.OnChange, m.Due(), m.Measures, m.States, m.Healthy, m.Tolerance}
}

// convert brings a metric's series from earlier terms to those of the present config.
func (d *Detector) convert(id MetricID, was terms) {
	m := d.metrics[id]
	d.unshelve(id, was.Ignore)
	m.shelf = d.shelve(m, was)
	d.noteLevels(m, was)
	d.redefine(id, m.revised)
	m.conform(profile.Meaning{Metric: profile.Metric{Measures: was.Measures, States: was.States, Healthy: was.Healthy}})
	d.restoreLevels(id, was)
	d.forgetZeros(m)
	if m.due && !was.Due {
		d.becomeDue(m)
	}
}

// rearrange drops the series that the config ignores, and gives the others the labels that it names.
func (d *Detector) rearrange() {
	d.regroup(func(m *metric, _ *series, o *binding) int {
		if o.ignoredBy(m.config) {
			return -1
		}
		return int(o.Line)
	})
	d.relabel()
	d.countPlaces()
}

// ignoredBy reports whether a meaning drops a series, with its whole metric or by a label.
func (o *binding) ignoredBy(m profile.Meaning) bool {
	return m.Ignore || len(m.Only) > 0 && !o.Source.Labels().Pass(m.Only)
}

// unknownConfig stands for the one that baselines up to version 7 were learnt under. It may have given no word a code.
var unknownConfig = profile.Meaning{Metric: profile.Metric{Measures: profile.Code}}

// recoded returns the new code of each word that has had another, by that. A number that is sent as one stays what it is.
func (m *metric) recoded(was profile.Meaning) map[float64]float64 {
	codes := map[float64]float64{}
	for _, word := range slices.Concat(slices.Sorted(maps.Keys(was.States)), slices.Sorted(maps.Keys(m.config.States))) {
		from, listed := was.CodeOf(word)
		if to, _ := m.config.CodeOf(word); m.status && to != from && (m.worded || !listed) {
			codes[from] = to
		}
	}
	return codes
}

// rebase is for a series whose healthy value is not in its baseline: its word has a new code, or it is failing and only its old config said what is healthy.
// It would otherwise alert when it is well.
func (s *series) rebase(m *metric, hadRole bool, recoded map[float64]float64) {
	held, own := s.HeldSince, s.Own
	l := Baseline{Usual: s.Baseline.Level, Now: s.Reader.LastValue, Strays: m.allowed(), Alerting: held != 0, Reading: asGauge}
	if l.Alerting {
		l.Usual = s.Expected
	}
	hadRole = hadRole || s.Baseline.Age == 0 && !noReading(l.Now) // Nothing else alerts with no baseline.
	needed := hadRole && l.Alerting && s.Reach >= justReached
	for _, level := range []*float64{&l.Usual, &l.Now} {
		if code, moved := recoded[*level]; moved {
			*level, needed = code, true
		}
	}
	if needed && !l.Alerting && s.Baseline.Age < seeds {
		s.forget() // It has no level yet.
	} else if needed && s.take(m, l) {
		s.HeldSince, s.Own, s.Expected = held, own, l.Usual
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

// matchRelabelled finds the series that a stream fed until the config named one of its poller's labels.
// Those are kept only as a hash, so relabel has to leave them until the stream comes.
func (d *Detector) matchRelabelled(line int, st *Stream) bool {
	siblings, _ := d.siblings(line, MetricID(st.ref.metric))
	for _, r := range siblings {
		if _, o := d.bound(r); !st.id.Was(*o.Source.Identity, st.Labels, d.config) {
			continue
		}
		d.beforeChange()
		m, s, o := d.view(r)
		before := anchor.KeyOf(s.name(m))
		st.ref, o.Source.Identity = r, st.id
		d.rename(line, MetricID(r.metric), st.id.Part)
		_, s, _ = d.view(r)
		d.relabelled[[2]anchor.Key{before, anchor.KeyOf(s.name(m))}] = true
		d.generation++ // A replica that lacks the label is one no longer.
		return true
	}
	return false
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
func (m *metric) conform(was profile.Meaning) {
	recoded := m.recoded(was)
	for _, s := range m.series.edit {
		if m.config.Stated.Kind == Gauge && s.Reader.Counter || m.config.Stated.Kind == Counter && !s.Reader.Counter {
			s.forget()
		}
		if m.role == noRole {
			s.rebase(m, roleOf(was) != noRole, recoded)
		}
		if !m.mayHaveSessions() {
			s.Baseline.Sessions = sessions{}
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
