package detect

import "math"

// Between slow polls, most lines have nothing new in a window. Their series are then not even read: the line rests, and keeps its last verdict.
// That is what testing it would give, so whatever verdicts.add depends on must either hold still during a rest, or end it.

// A basis is what the rests of a set of verdicts depend on. The zero one allows none.
type basis struct {
	end        int64 // of their window
	generation int32
	series     int
}

func (d *Detector) basisAt(end int64) basis { return basis{end, d.generation, d.total} }

// restsUntil returns the end of the last window to which a series adds what it does to this one, unless it is polled or changed. It is 0 if there is none.
func (s *series) restsUntil(m *metric, o *binding, end int64) int64 {
	b := &s.Baseline
	repeats := s.P > suspectAt && (s.Told || s.P >= 1 && s.Reach != justReached) && s.late.end != end
	agesByItself := s.Paced || o.questioned() || !s.current(o, end)
	mayBeDead := m.role == noRole && m.config.Bad == Low && b.Noise == 0 && (b.Level == 0 || b.Level == noLight)
	if judgedByOtherLines := mayBeDead || s.Reader.Counter && s.Reader.Fell; !repeats || agesByItself || judgedByOtherLines {
		return 0
	}
	return s.Until
}

// questioned reports whether a binding has a say in its series' verdict. That can begin and end with no sample.
func (o *binding) questioned() bool {
	return o.Rare != nil && (o.unsure() || o.Rare.swapped || o.Rare.UpAtZero || o.denied())
}

// denied reports whether a rival has found the line down, well after the source's last sample.
func (o *binding) denied() bool { return o.rare().deniedAt > o.Source.Newest.Time }

// wake ends a line's rest.
func (v *verdicts) wake(line int32) {
	if v != nil && int(line) < len(v.lines) {
		v.lines[line].restsUntil = 0
	}
}

// letRest takes the lines that may rest off the stale ones, and gives them their last verdicts. tested has the window's samples, by metric.
func (d *Detector) letRest(last *verdicts, tested [][]sample, end int64) {
	f := &d.forecast
	if last == nil || last.basis.end >= end || last.basis != d.basisAt(last.basis.end) || len(last.lines) != len(f.lines) {
		return
	}
	resting := 0
	for line := range last.lines {
		if until := last.lines[line].restsUntil; end <= until && until != unbounded && d.downtimeOf(line).calm() && d.markOf(line, end) == nil {
			f.stale[line] = false
			resting++
		}
	}
	if resting == 0 {
		return
	}
	for id, m := range d.metrics {
		for _, s := range tested[id] {
			f.stale[m.bindings[s.slot].Line] = true
		}
		for slot := range m.bindings {
			if o := &m.bindings[slot]; o.questioned() {
				f.stale[o.Line] = true
			}
		}
	}
	for line, stale := range f.stale {
		if !stale {
			f.forgetOthers(line)
			f.lines[line], f.p[line] = last.lines[line], last.p[line]
		}
	}
}

// unbounded is the rest of a verdict that no series has been added to.
const unbounded = math.MaxInt64
