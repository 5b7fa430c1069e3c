package detect

import (
	"math"
	"slices"
)

// A config that ignores or tolerates a fault may be a mistake, and soon be undone. By then the faulty level would be the baseline.
// So each faulty series is copied to a shelf when its metric changes, and is brought back at the next change if it has lost its fault
// without a repair. The shelf is saved with the baselines.

// A shelved series is as it was before its metric last changed.
type shelved struct {
	Series  series
	Binding binding
	Dropped bool // the change dropped the series
}

// A shelf is one metric's, by line.
type shelf map[string][]shelved

// shelve copies a metric's faulty series. If a state that was sent on change is now ignored, its changes will be missed, so all its series come back unknown.
func (d *Detector) shelve(m *metric, was terms) shelf {
	kept, now := shelf{}, d.meaning(m.name)
	for slot, s := range m.series.edit {
		ignored := m.bindings[slot].ignoredBy(now)
		if ignored && was.OnChange {
			m.bindings[slot].editRare().Unknown = true
		}
		if s.Shelved = s.HeldSince != 0 || s.faulty(); s.Shelved || ignored && m.bindings[slot].rare().Unknown {
			line, copied := d.lines[m.bindings[slot].Line], shelved{*s, m.bindings[slot], ignored}
			copied.Series.Reader.SwitchedAt = s.Reader.LastTime + 1 // A rate over all its time on the shelf would show a fault that may have ended.
			copied.Series.Reader.Troubled = slices.Clone(s.Reader.Troubled)
			kept[line] = append(kept[line], copied)
		}
	}
	return kept
}

func (d *Detector) unshelve(id MetricID, wasIgnored bool) {
	m := d.metrics[id]
	for line, name := range d.lines {
		for _, kept := range m.shelf[name] {
			if wasIgnored || kept.Dropped {
				*m.at(d.addSeries(line, id, kept.Binding).slot) = kept.Series
				continue
			}
			siblings, _ := d.siblings(line, id)
			if at := slices.IndexFunc(siblings, func(r ref) bool { return len(siblings) == 1 || m.at(r.slot).Selector == kept.Series.Selector }); at >= 0 {
				m.at(siblings[at].slot).recall(kept.Series)
			}
		}
	}
}

// clearShelves is for a line that is accepted, or that leaves and may be accepted elsewhere.
func (d *Detector) clearShelves(line string) {
	for _, m := range d.metrics {
		delete(m.shelf, line)
		delete(m.undo.Levels, line)
	}
}

// recall gives a series its earlier baseline and fault, unless it has been repaired or accepted since.
func (s *series) recall(was series) {
	if was.Selector = s.Selector; s.Reader.Counter == was.Reader.Counter { // Otherwise what it has read since says nothing.
		if now := s.Baseline.Last; !s.Shelved || s.faulty() || math.Abs(now-was.Baseline.Last) >= math.Abs(now-was.Baseline.Level) {
			return
		}
		was.Reader = s.Reader
	}
	*s = was
}
