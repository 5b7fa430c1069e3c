package detect

import (
	"math"
	"slices"
)

// A config that ignores or tolerates a fault may be a mistake, and soon be undone. By then the faulty level would be the baseline.
// So each faulty series is copied to a shelf when its metric changes, and is brought back at the next change if it has lost its fault
// without a repair. The shelf is not saved.

// A shelved series is as it was before its metric last changed.
type shelved struct {
	series  series
	binding binding
}

// A shelf is one metric's, by line.
type shelf map[string][]shelved

// shelve copies a metric's faulty series.
func (d *Detector) shelve(m *metric) shelf {
	kept := shelf{}
	for slot, s := range m.series.edit {
		if s.shelved = s.HeldSince != 0 || s.faulty(); s.shelved {
			line, copied := d.lines[m.bindings[slot].Line], shelved{*s, m.bindings[slot]}
			copied.series.Reader.SwitchedAt = s.Reader.LastTime + 1 // A rate over all its time on the shelf would show a fault that may have ended.
			kept[line] = append(kept[line], copied)
		}
	}
	return kept
}

func (d *Detector) unshelve(id MetricID, from shelf) {
	m := d.metrics[id]
	for line, name := range d.lines {
		for _, kept := range from[name] {
			if m.config.Ignore {
				*m.at(d.addSeries(line, id, kept.binding).slot) = kept.series
				continue
			}
			siblings, _ := d.siblings(line, id)
			if at := slices.IndexFunc(siblings, func(r ref) bool { return len(siblings) == 1 || m.at(r.slot).Selector == kept.series.Selector }); at >= 0 {
				m.at(siblings[at].slot).recall(kept.series)
			}
		}
	}
}

// recall gives a series its earlier baseline and fault, unless it has been repaired or accepted since.
func (s *series) recall(was series) {
	if was.Selector = s.Selector; s.Reader.Counter == was.Reader.Counter { // Otherwise what it has read since says nothing.
		if now := s.Baseline.Last; !s.shelved || s.faulty() || math.Abs(now-was.Baseline.Last) >= math.Abs(now-was.Baseline.Level) {
			return
		}
		was.Reader = s.Reader
	}
	*s = was
}
