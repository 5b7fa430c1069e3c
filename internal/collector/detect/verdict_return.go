package detect

import (
	"cmp"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// A line's cause is that of its newest samples, but its tests weigh all that came in a window. Those may hold a whole outage, as when
// a poller was held up. If that was a loss of power, the tests have found no fault. The line is not off either, so it is blind.

// A pastOutage is one that a state's last tested samples showed.
type pastOutage struct {
	// after is the time of the sample before it, or 0 if there was no outage.
	after     int64
	unpowered bool // a code of it said so
}

// outageAmong takes a state's samples, which are in time order and yet to be tested.
func (s *series) outageAmong(m *metric, samples []sample, at *moment) (found pastOutage) {
	if m.role != linkState && !m.status {
		return found
	}
	before := s.Reader.LastTime
	for _, one := range samples {
		now := at.timeOf(one)
		if m.role == linkState && m.failure(one.value) == 1 || m.codeGivesCause(one.value) {
			found.after = cmp.Or(found.after, min(before, now-1))
			found.unpowered = found.unpowered || m.config.CauseOf(one.value, m.worded) == wire.PowerLost
		}
		before = now
	}
	return found
}

// join adds the outage of another of a line's states.
func (o *pastOutage) join(other pastOutage) {
	if other.after != 0 {
		o.after, o.unpowered = min(cmp.Or(o.after, other.after), other.after), o.unpowered || other.unpowered
	}
}

// regainedPower reports whether a line is up after a loss of power that its verdict still weighs.
func (o *outageSigns) regainedPower() bool {
	saidSince := o.said == wire.PowerLost && o.saidAt > o.past.after
	return o.past.after != 0 && !o.linkDown && o.coded == "" && (o.past.unpowered || saidSince)
}

// noteReturn takes such a line in a window with some end, so that its slower levels from that time are passed over too.
func (o *downtime) noteReturn(signs *outageSigns, end int64) {
	o.returnedAt = signs.sentAt
	if wasSeenOff := o.offUntil > signs.past.after; !wasSeenOff {
		o.offFrom, o.offUntil = signs.past.after, min(signs.sentAt, end)
	}
}

// nothingSinceReturn reports whether a line's verdicts are still those that weighed its loss of power. They stand until more samples are due.
func (o *downtime) nothingSinceReturn(signs *outageSigns) bool {
	return o.returnedAt != 0 && signs.sentAt <= o.returnedAt
}
