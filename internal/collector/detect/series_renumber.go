package detect

import (
	"math"
	"slices"
	"time"
)

// A device may number its interfaces anew, so that one takes another's number. If they have no names, only their levels show that:
// a series leaves its own level for a sibling's, while another sibling, old or new, comes to the level that it left.
// No single fault does that, so each baseline follows its level.

// An alert may turn out to be a renumbering's until it has lasted both so many polls and so long.
const renumberedPolls, renumberedWithin = 4, time.Minute

// followNumbers comes before the test of a window with some end.
func (d *Detector) followNumbers(end int64) {
	d.Learn()
	for id, m := range d.metrics {
		for slot := int32(0); m.several && m.role == noRole && !m.errors() && int(slot) < m.series.len(); slot++ {
			o := &m.bindings[slot]
			if !o.sibling || !o.Source.Numbered() || d.dozesAtItsLevel(m, slot) {
				continue
			}
			siblings, _ := d.siblings(int(o.Line), MetricID(id))
			if m.at(slot).displaced(m, o, end) && m.renumber(slot, siblings, end) {
				d.forecast.void(int(o.Line))
			}
			if swapped := m.swapped(slot, siblings, end) || m.restartedElsewhere(slot, siblings, end); swapped != o.rare().swapped {
				o.editRare().swapped = swapped
				d.forecast.void(int(o.Line))
			}
		}
	}
}

// dozesAtItsLevel reports whether a series dozes, and its newest sample gives no cause to unpack it.
func (d *Detector) dozesAtItsLevel(m *metric, slot int32) bool {
	t, o := &m.series, &m.bindings[slot]
	if !t.rows[slot].dozing || slices.Contains(t.hand, slot) || o.rare().swapped {
		return false
	}
	s := t.dozes[slot].standIn(&t.rows[slot].glance, &d.scratch)
	restarted := s.Reader.Counter && o.Source.Newest.Value < s.Reader.LastValue
	return !restarted && math.Abs(s.newest(o, s.Reader.Counter)-s.Baseline.Level) <= m.tolerance(s.Baseline.Level)
}

// swapped reports whether two counters each have the other's usual rate. Their numbers may have been swapped, or traffic
// may have left a failing link for its backup, so their line gets no verdict. One that has stopped altogether still alerts.
func (m *metric) swapped(slot int32, siblings []ref, end int64) bool {
	if s := m.at(slot); !s.Reader.Counter || math.Abs(s.newest(&m.bindings[slot], true)-s.Baseline.Level) <= m.tolerance(s.Baseline.Level) {
		return false
	}
	hasRateOf := func(one, other int32) bool {
		s, o, its := m.at(one), &m.bindings[one], m.at(other)
		now := s.newest(o, true)
		return s.Reader.Counter && now > 0 && s.works(m) && s.sent(o, end) && s.apart(m, now, s.Baseline.Level) && !its.apart(m, now, its.Baseline.Level)
	}
	return slices.ContainsFunc(siblings, func(r ref) bool { return r.slot != slot && hasRateOf(slot, r.slot) && hasRateOf(r.slot, slot) })
}

// restartedElsewhere reports whether a counter has stood still since it restarted, while a sibling has counted from nothing at its
// rate. A restart may have swapped their numbers, or the link may have failed over as its card was reset. That doubt lasts until it rises.
func (m *metric) restartedElsewhere(slot int32, siblings []ref, end int64) bool {
	s, o := m.at(slot), &m.bindings[slot]
	restarted := s.Reader.Fell || o.Source.Newest.Value < s.Reader.LastValue
	if !s.Reader.Counter || !restarted || s.newest(o, true) > 0 {
		return false
	}
	usual, seconds := s.Baseline.Level, max(renumberedPolls*float64(s.Reader.Interval)/1e9, renumberedWithin.Seconds())
	return o.rare().swapped || slices.ContainsFunc(siblings, func(r ref) bool {
		its := &m.bindings[r.slot]
		now := m.at(r.slot).newest(its, true)
		return now > 0 && m.at(r.slot).sent(its, end) && its.Source.Newest.Value < usual*seconds && within(2, now, usual)
	})
}

// lately returns where a series has been of late. Lasting says that it is a fault's level.
func (s *series) lately() (was float64, lasting bool) {
	was = s.Baseline.Level
	if lasting = s.HeldSince != 0 && s.AlertedAt-s.HeldSince > max(renumberedPolls*int64(s.Reader.Interval), int64(renumberedWithin)); lasting {
		was = s.Baseline.Last
	}
	return was, lasting
}

// newest returns the level of a series' newest sample, which is yet to be tested. One poll of a cached counter gives none.
func (s *series) newest(o *binding, counter bool) float64 {
	switch {
	case !counter:
		return o.Source.Newest.Value
	case s.Reader.Span.timed(pace{poll: s.Reader.Interval}):
		return s.Baseline.Last
	}
	return o.Source.Slope()
}

// displaced reports whether a series has just left its level.
func (s *series) displaced(m *metric, o *binding, end int64) bool {
	was, _ := s.lately()
	now := s.newest(o, s.Reader.Counter)
	return math.Abs(now-was) > m.tolerance(was) && s.works(m) && s.sent(o, end) && s.apart(m, now, was)
}

// sent reports whether a series' samples are coming, before the window with some end has been tested.
func (s *series) sent(o *binding, end int64) bool {
	return end <= s.Until || float32(end-o.Source.Newest.Time) <= 1.5*s.Reader.Interval || s.Reader.Interval == 0
}

// renumber moves the baselines among a displaced series and its siblings, if a renumbering explains all that are displaced.
func (m *metric) renumber(first int32, siblings []ref, end int64) (done bool) {
	givers, takers := m.unsettled(first, siblings, end)
	heirs, passed, began := m.pair(givers, takers, end), map[int32]series{}, map[int32]int64{}
	for slot, heir := range heirs {
		s, o := m.at(slot), &m.bindings[slot]
		passed[heir], began[heir] = s.beforeRenumbering(), o.Began
		s.forget()
		s.Retired, s.numberedAt, o.Began = !s.sent(o, end), o.Source.Newest.Time, o.Source.Newest.Time
	}
	for slot, from := range passed {
		s, o := m.at(slot), &m.bindings[slot]
		from.passTo(s)
		s.Reader.adopt(m, from.Reader.reading())
		// A counter's rate was of two samples, so both are this interface's.
		s.numberedAt = o.Source.Newest.Time - int64(1.5*from.Reader.Interval)*int64(oneIf(from.Reader.Counter))
		s.Reader.Span, s.Reader.SwitchedAt, o.editRare().standsUntil, o.Began = from.Reader.Span, s.numberedAt, end, began[slot]
	}
	return len(heirs) > 0
}

// unsettled returns the series whose interfaces may have a new number, and those whose numbers may have a new interface.
func (m *metric) unsettled(first int32, siblings []ref, end int64) (givers, takers []int32) {
	for _, r := range siblings {
		switch s, o := m.at(r.slot), &m.bindings[r.slot]; {
		case r.slot != first && !o.Source.Renumbers(*m.bindings[first].Source.Identity):
		case s.displaced(m, o, end):
			givers, takers = append(givers, r.slot), append(takers, r.slot)
		case s.sent(o, end) && s.Baseline.Age < seeds:
			takers = append(takers, r.slot)
		case !s.sent(o, end) && s.works(m) && !s.Retired:
			givers = append(givers, r.slot)
		}
	}
	return givers, takers
}

// pair returns the taker of each giver's baseline, or nothing if a fault explains their levels too.
func (m *metric) pair(givers, takers []int32, end int64) map[int32]int32 {
	isNew := func(slot int32) bool { return !m.at(slot).works(m) }
	// Traffic that moves to a backup link, because the first has failed, looks like a swap of numbers. A signal does not move so.
	if m.quantity != decibels && !slices.ContainsFunc(takers, isNew) && !m.totalMoved(givers, takers) {
		return nil
	}
	heirs, taken := map[int32]int32{}, false
	var left []int32
	for _, slot := range givers {
		if i := m.nearestTo(slot, takers); i >= 0 {
			heirs[slot], taken = takers[i], taken || !isNew(takers[i])
			takers = slices.Delete(takers, i, i+1)
		} else if m.at(slot).sent(&m.bindings[slot], end) {
			left = append(left, slot)
		}
	}
	if len(left) == 1 && len(takers) == 1 && isNew(takers[0]) { // It has changed its level too, which its baseline will judge.
		heirs[left[0]], left = takers[0], nil
	}
	if !taken || left != nil {
		return nil
	}
	return heirs
}

// totalMoved reports whether a counter has lost its total, and another goes on from there. Traffic that moves takes no total with it.
func (m *metric) totalMoved(givers, takers []int32) bool {
	return slices.ContainsFunc(givers, func(slot int32) bool {
		s := m.at(slot)
		total, since := s.Reader.RoseFrom, 2*s.Baseline.Level*max(renumberedPolls*float64(s.Reader.Interval)/1e9, renumberedWithin.Seconds())
		lost := s.Reader.Counter && math.Abs(m.bindings[slot].Source.Newest.Value-total) > since && total > 2*since // A restart soon reaches a smaller one.
		return lost && slices.ContainsFunc(takers, func(other int32) bool {
			rise := m.bindings[other].Source.Newest.Value - total
			return rise > 0 && rise < since
		})
	})
}

// nearestTo returns which of some series is nearest to the level that another had, or -1 if none is near.
func (m *metric) nearestTo(slot int32, others []int32) int {
	s, nearest, least := m.at(slot), -1, math.Inf(1)
	was, _ := s.lately()
	for i, other := range others {
		now := m.at(other).newest(&m.bindings[other], s.Reader.Counter)
		if distance := math.Abs(now - was); distance < least && !s.apart(m, now, was) {
			nearest, least = i, distance
		}
	}
	return nearest
}

// beforeRenumbering returns a series without any alert that another interface's samples have raised.
func (s *series) beforeRenumbering() series {
	before := *s
	if was, lasting := s.lately(); !lasting {
		before.dropFault()
		before.Baseline.Last, before.HeldSince, before.P = was, 0, 1
	}
	return before
}
