package detect

import (
	"slices"
	"time"
)

// A line's other metrics may go on when the line is dead: its port still has a temperature.
// So once a metric has shown whether a line is up, the line is healthy only while that metric, or one as good, is sent.
// Such a metric is no longer awaited after an acceptance, or once no line has had it for retiredAfter.
const retiredAfter = 24 * time.Hour

// Any other metric that is not due (see verdict_due.go) is no longer awaited once no line has had it for goneAfter and three polls.
const goneAfter = 5 * time.Minute

// A liveness is how directly a metric shows whether its line is up.
type liveness uint8

const (
	showsNothing liveness = iota
	implies               // a link's state, or a delay
	proves                // a probe's success or loss
)

func livenessOf(r role, q quantity) liveness {
	switch {
	case r != noRole && r != linkState:
		return proves
	case r == linkState || q == delay:
		return implies
	}
	return showsNothing
}

// awaited reports whether a line needs a series' samples in a window with this end.
func (s *series) awaited(m *metric, end int64) bool {
	worked := s.Reach >= justReached || m.role == noRole && s.Baseline.Age > 0
	return worked && !s.Retired && (m.due || end-m.latest <= int64(retiredAfter))
}

// vanished reports whether a line's only series of a metric, which has stopped, still comes for other lines. So it was not renamed or
// switched off, and may be missing because the line has failed, as the light of a dark modem is. Errors may be sent only when there are any.
func (s *series) vanished(m *metric, o *binding, end int64) bool {
	goesOn := m.latest > s.Until && float32(end-m.latest) <= float32(goneAfter)+3*s.Reader.Interval
	return goesOn && !o.sibling && !m.errors() && !o.rare().Summed && !m.config.OnChange && !m.config.Optional && s.works(m) && s.awaited(m, end)
}

// unproven reports whether nothing shows any more that the line is up.
func (v *verdict) unproven() bool { return v.shown < v.awaited || v.erred && v.shown < proves }

// works reports whether a series has shown that it measures something: it has been up, or has a warm baseline.
func (s *series) works(m *metric) bool {
	if m.role != noRole {
		return s.Reach >= justReached
	}
	return s.Baseline.Age >= WarmUp && !s.onlyZero(m)
}

// missed reports whether a line cannot be called healthy without a series that has stopped.
// An interface or a channel that fails may vanish from a poll, while the others go on.
// So does a delta of zero, which for traffic would have been a fault. For a gauge that is due, see verdict_due.go.
func (s *series) missed(m *metric, o *binding, end int64) bool {
	if o.excused || m.config.Optional || !s.awaited(m, end) {
		return false
	}
	if o.sibling || o.hidesZero(m) {
		return s.works(m)
	}
	return s.lapsed(m, end) || s.stoppedAlone(m, o, end)
}

func (o *binding) hidesZero(m *metric) bool {
	return o.Rare != nil && o.Rare.Summed && m.config.Bad != High
}

// spare reports whether a sibling has stopped, and its line does not need it.
func (d *Detector) spare(m *metric, s *series, o *binding) bool {
	end := (d.buffer.closed + 1) * d.buffer.length
	stopped := s.Reader.LastTime != 0 && float32(end-max(s.Until, o.Source.Newest.Time)) > longestStep*s.Reader.Interval+float32(d.buffer.length)
	return o.sibling && stopped && s.HeldSince == 0 && !s.missed(m, o, end)
}

// reviewSiblings follows each window. A series is excused while another with the same declared labels works, or while none of its
// siblings is sent either and it is not due. One that stopped while it was healthy is retired once a new one works: it has been renamed or replaced.
// Spare series are dropped after a day.
func (d *Detector) reviewSiblings(end int64) {
	expired := func(m *metric, s *series, o *binding) bool {
		return end-s.Until > int64(retiredAfter) && s.Retired && d.spare(m, s, o)
	}
	anyExpired := false
	for id, m := range d.metrics {
		for slot := int32(0); m.several && int(slot) < len(m.bindings); slot++ {
			if o := &m.bindings[slot]; o.sibling {
				siblings, _ := d.siblings(int(o.Line), MetricID(id))
				if m.config.OnChange {
					d.reviewReplaced(ref{int32(id), slot}, siblings)
				}
				if m.goesOnAlone(slot, siblings, end) {
					o.excused = false
					continue
				}
				m.review(slot, siblings, end)
				anyExpired = anyExpired || expired(m, m.at(slot), o)
			}
		}
	}
	if !anyExpired {
		return
	}
	d.regroup(func(m *metric, s *series, o *binding) int {
		if expired(m, s, o) {
			d.noteSource(m, o)
			return -1
		}
		return int(o.Line)
	})
	for id, m := range d.metrics {
		for slot := range m.bindings {
			d.rename(int(m.bindings[slot].Line), MetricID(id), m.bindings[slot].Source.Part)
		}
	}
}

// goesOnAlone reports whether a series is warm, its samples are coming, and no sibling has its declared labels. It then needs no review, which would unpack them all.
func (m *metric) goesOnAlone(slot int32, siblings []ref, end int64) bool {
	o, t := &m.bindings[slot], &m.series
	if inHand := slices.Contains(t.hand, slot); inHand || o.Rare != nil {
		return false
	}
	seen := &t.rows[slot]
	if current := seen.until >= end && t.lastTime(int(slot)) < end; !current || !seen.settled && len(m.sides) > 0 {
		return false
	}
	return !slices.ContainsFunc(siblings, func(r ref) bool { return r.slot != slot && m.bindings[r.slot].Source.Part == o.Source.Part })
}

// longestOverlap is how long before a series stops its replacement may have begun.
const longestOverlap = time.Hour

func (m *metric) review(slot int32, siblings []ref, end int64) {
	s, o := m.at(slot), &m.bindings[slot]
	current, sent, twin := s.current(o, end), false, false
	if current && o.rare().Heir != "" {
		m.takeBack(slot, siblings)
	}
	if current && o.rare().Yielded { // It is back, as a radio's earlier channel may be. So it counts as new, and may replace another in turn.
		o.Rare.Yielded, o.Began = false, o.Source.Newest.Time
	}
	if o.rare().LostFault != 0 && s.Retired { // It has been accepted. A series that began since may be the same one, and have learnt its fault.
		for _, r := range siblings {
			if m.bindings[r.slot].Began > o.rare().LostFault {
				m.at(r.slot).forgetBaseline()
			}
		}
	}
	if lost := s.HeldSince * int64(oneIf(!current)); lost != o.rare().LostFault {
		o.editRare().LostFault = lost
	}
	for _, r := range siblings {
		other, its := m.at(r.slot), &m.bindings[r.slot]
		if current && other.Departed {
			s.allowRepairOf(m, other)
		}
		if r.slot == slot || current && its.Source.Part != o.Source.Part || !other.current(its, end) {
			continue
		}
		if sent = true; !current && !s.Retired && m.continues(slot, r.slot, siblings, end) {
			s.forget()
			s.Retired, o.editRare().LostFault = true, 0
			its.Began = min(its.Began, o.Began) // It replaces only one.
		}
		if !other.works(m) {
			continue
		}
		twin = twin || o.Claimed && its.Source.Part == o.Source.Part
		isNew := its.Began > max(o.Began+2*max(int64(s.Reader.Interval), int64(time.Second)), s.Reader.LastTime-int64(longestOverlap))
		if !current && s.leftNoFault(m, o) && !s.Retired && s.works(m) && isNew {
			s.Retired, its.Began = true, o.Began // It replaces only one.
			o.editRare().Yielded = its.Source.Retunes(*o.Source.Identity)
		}
	}
	s.noteRun(o, current, twin || o.rare().Yielded || o.rare().Heir != "")
	o.excused = twin || !sent && !current && !o.hidesZero(m) && !m.due
	if stale := end-s.Until > int64(retiredAfter); stale && sent && s.leftNoFault(m, o) && (twin || !s.works(m)) {
		s.Retired = true
	}
}

// leftNoFault reports whether a series that has stopped may be retired. A state that a review has withheld has not stopped, and may be down.
// Nor has one that it took for replaced until now, and whose alert comes back with its line's next poll.
func (s *series) leftNoFault(m *metric, o *binding) bool {
	untestedDown := o.onChange(m) && m.isDown(o.Source.Newest) && (s.Reader.LastTime == 0 || s.works(m))
	withheld := o.Source.Newest.Time != 0 && (o.rare().Rivalled || untestedDown)
	return s.HeldSince == 0 && !withheld
}

// warnOfStop names, once for each stop, such a metric that no line has had for WarmUp windows while others went on.
func (d *Detector) warnOfStop(m *metric, warnings []string) []string {
	stopped := m.liveness != showsNothing && d.idle(m) && d.places.latest-m.latest <= int64(retiredAfter)
	if stopped && !m.warnedOfStop {
		warnings = append(warnings, m.name+" is no longer sent, so lines that have no other probe are blind for up to a day: if that is meant, ignore it in the config")
	}
	m.warnedOfStop = stopped
	return warnings
}
