package detect

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A series is known by its labels, but those can change under it. Values say which series goes on from one that has stopped
// only where the labels cannot: during a fault, for an interface that has only a number, and for a channel.

// continues reports whether a series that has stopped goes on as a sibling that is current. It gives that one what it needs.
func (m *metric) continues(slot, as int32, siblings []ref, end int64) bool {
	s, o, heir, its := m.at(slot), &m.bindings[slot], m.at(as), &m.bindings[as]
	if its.Source.Respells(*o.Source.Identity) && heir.works(m) && (s.HeldSince == 0 || heir.AlertedAt >= s.HeldSince) {
		return true // Another poller has had it all along.
	}
	if heir.works(m) && s.awaitsRun(heir, end) {
		return false
	}
	if m.role == noRole && (heir.Baseline.Age == 0 || heir.Reader.Counter != s.Reader.Counter) {
		return false
	}
	another := func(is func(other *series, current bool) bool) bool {
		return slices.ContainsFunc(siblings, func(r ref) bool {
			other := m.at(r.slot)
			return other != s && other != heir && is(other, other.current(&m.bindings[r.slot], end))
		})
	}
	was, now, follows := &s.Baseline, heir.Baseline.Last, its.Began > s.Reader.LastTime
	retuned := m.due && its.Source.Retunes(*o.Source.Identity) && s.works(m) && !heir.works(m)
	var goesOn bool
	switch {
	case retuned && m.worseThanAll(now, slot, siblings): // A modem that loses a channel may list noise in its place, under another id.
		goesOn = true
	case retuned && s.HeldSince != 0 && follows && !heir.onlyZero(m): // A good channel has taken a faulty one's place, and needs nothing of it.
		return true
	case s.HeldSince != 0: // The heir must show the same fault. A line's only series may also come back well.
		same := math.Abs(now-was.Last) < math.Abs(now-was.Level) && !s.unlike(m, now, was.Last)
		if m.role != noRole {
			same = heir.Reach == unreached
		}
		sole := !another(func(other *series, current bool) bool { return current || !other.Retired })
		backWell := sole && follows && !s.unlike(m, now, was.Level) && !o.rare().Rivalled
		goesOn = same && its.Began > s.HeldSince || backWell
	case s.Passed && follows: // It stopped while its line was down, and took no fault from that.
		sole := !another(func(other *series, current bool) bool { return current || !other.Retired })
		stillDown := m.role != noRole && heir.Reach == unreached
		goesOn = stillDown || sole && !s.unlike(m, now, was.Level) && !o.rare().Rivalled
	case follows && its.Source.Renumbers(*o.Source.Identity) && m.role == noRole && !m.errors() && !s.Reader.Counter && s.works(m):
		// The heir must be well within its tolerance, or the two be all that is left once the others have paired off.
		left := heir.Baseline.Age > 1 && heir.Baseline.Age < WarmUp &&
			!another(func(other *series, current bool) bool { return current != other.works(m) && !other.Retired })
		goesOn = left || !s.unlike(m, 2*now-was.Level, was.Level)
	}
	if goesOn {
		s.passTo(heir)
		o.editRare().Heir, heir.OnLoan = heir.Selector, true
	}
	return goesOn
}

// worseThanAll reports whether a level is worse, by more than its tolerance, than that of a channel which has stopped, and of all that were beside it.
func (m *metric) worseThanAll(level float64, slot int32, siblings []ref) bool {
	s, id := m.at(slot), m.bindings[slot].Source.Identity
	least, most := s.Baseline.Level, s.Baseline.Level
	for _, r := range siblings {
		other, its := m.at(r.slot), &m.bindings[r.slot]
		wasBeside := its.Began <= s.Reader.LastTime && other.works(m)
		if wasBeside && its.Source.Retunes(*id) {
			least, most = min(least, other.Baseline.Level), max(most, other.Baseline.Level)
		}
	}
	nearest := min(max(level, least), most)
	return !m.improves(level-nearest) && s.unlike(m, level, nearest)
}

// takeBack is for a series that is sent again, and so had not been renamed. An heir that has not been well since gives all back.
func (m *metric) takeBack(slot int32, siblings []ref) {
	s, o := m.at(slot), &m.bindings[slot]
	for _, r := range siblings {
		if heir := m.at(r.slot); heir != s && heir.Selector == o.rare().Heir && heir.OnLoan {
			heir.passTo(s)
		}
	}
	o.editRare().Heir, s.Retired = "", false
}

// passTo gives another series all that this one has learnt and found.
func (s *series) passTo(heir *series) {
	own := *heir
	*heir = *s
	heir.Selector, heir.Reader, heir.Until, heir.late = own.Selector, own.Reader, own.Until, own.late
	heir.Passed, heir.PassedValue = own.Passed, own.PassedValue
	s.forget()
}

// mayTakeTurn reports whether a stream that comes only in the polls that a series' source leaves out may feed it too.
// A link or a probe has no baseline to spoil. Anything else must go on from the source's value, or it may measure another thing.
// So may one that agrees with it while all is well, as two targets that are polled in turn do.
func (d *Detector) mayTakeTurn(r ref, held []stream.Sample, value float64) bool {
	m, s, o := d.view(r)
	newest := o.Source.Newest.Value
	switch {
	case m.role != noRole:
		return true
	case s.Reader.Counter:
		return value >= newest && (len(held) == 0 || held[0].Value <= newest)
	}
	return !s.unlike(m, value, newest) && d.showsTrouble(int(o.Line))
}

// showsTrouble reports whether any of a line's series is faulty, or its newest sample looks so.
func (d *Detector) showsTrouble(line int) bool {
	var own series // The caller may be holding a view.
	return slices.ContainsFunc(d.index[line].refs, func(r ref) bool {
		m, o := d.bound(r)
		s, newest := m.series.read(int(r.slot), &own), o.Source.Newest.Value
		isDown := m.role != noRole && s.works(m) && m.failure(newest) > 0
		flagFell := m.role == noRole && s.Baseline.Level == 1 && newest == 0
		return isDown || flagFell || s.troubled() || s.unlike(m, newest, s.Baseline.Level)
	})
}
