package detect

import (
	"slices"
	"time"
)

// A fault may begin while a mistaken config ignores or tolerates it. So the levels of a metric's healthy gauges and errors are noted when its config changes.
// If that change is undone within undoWithin, a series that has left its level is tested against it again. After that it may have drifted.
// Other counters and traffic are left out, since they move with the time of day.
const undoWithin = 24 * time.Hour

// An undo has the levels that were learnt under some terms, by line. It is saved with the baselines.
type undo struct {
	Terms  uint64
	At     int64 // the time of the metric's last sample then
	Levels map[string][]notedLevel
}

type notedLevel struct {
	Baseline Baseline
	Binding  binding
	Selector string
	Own      bool
}

// noteLevels is for a metric that is about to leave some terms.
func (d *Detector) noteLevels(m *metric, was terms) undo {
	u := undo{was.Sum, m.latest, map[string][]notedLevel{}}
	for slot, s := range m.series.all {
		if o := m.bindings[slot]; (s.Baseline.Home.Known || m.errors() && s.Baseline.Age >= WarmUp) && !s.troubled() && !s.Retired {
			u.Levels[d.lines[o.Line]] = append(u.Levels[d.lines[o.Line]], notedLevel{s.baseline(m), o, s.Selector, s.Own})
		}
	}
	return u
}

// restoreLevels is for a metric that has just been given new terms.
func (d *Detector) restoreLevels(id MetricID, u undo) {
	m := d.metrics[id]
	if u.Terms != termsOf(m.config).Sum {
		return
	}
	for line, name := range d.lines {
		for _, noted := range u.Levels[name] {
			siblings, _ := d.siblings(line, id)
			var s *series
			if at := slices.IndexFunc(siblings, func(r ref) bool { return noted.isOf(m, r.slot) }); at < 0 {
				s = m.at(d.addSeries(line, id, noted.Binding).slot)
				s.Selector = noted.Selector
			} else if s = m.at(siblings[at].slot); s.faulty() || s.Baseline.Age >= WarmUp && !s.apart(m, s.Baseline.Level, noted.Baseline.Usual) {
				continue
			}
			s.take(m, noted.Baseline)
			s.Own = noted.Own
		}
	}
}

func (n notedLevel) isOf(m *metric, slot int32) bool {
	return m.at(slot).Selector == n.Selector || m.bindings[slot].Source.Labels() == n.Binding.Source.Labels()
}
