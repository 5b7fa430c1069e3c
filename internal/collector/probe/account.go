package probe

import (
	"math/bits"
	"time"
)

// A modem's budget for a minute is what one train has shown it to answer, and each member has an equal share. Every answer counts
// against that share, whether it is to a probe, a train, a volley, an escort or a port's extra ping.
//
// A port's extra pings stop at the share. A line's own probes may overdraw it, since finding partial loss takes more, and no count
// explains scattered losses. But a silence that follows is then no evidence (period.go), and after such a silence the member saves.

// An account is one member's of a modem's answers.
type account struct {
	answers minute
	// A silence may be the committee's doing until the line answers a probe that left after overdrawnUntil.
	overdrawnUntil time.Duration
	strained       bool // the modem did not answer the member's first train
	calmFrom       time.Duration
}

// shareOfMinute returns the answers that one member may have in a minute.
func (l *line) shareOfMinute() int {
	return int(l.rate*l.calendar().length.Seconds()) / l.Seats
}

// debit takes the answer to any ping.
func (l *line) debit(f *flight, now time.Duration) {
	a := &l.account
	a.answers.add(now)
	if f.turn || a.answers.count(now) <= l.shareOfMinute() {
		return
	}
	lag := l.turn / 2 // The other members notice what this one did up to a turn later.
	if f.train != nil && !f.train.rushed {
		lag = longestPeriod // The turns may take what it has left of the period.
	}
	a.overdrawnUntil = max(a.overdrawnUntil, now+lag)
}

// saves reports whether the member keeps within its share while the line answers. Pings in a silence cost a modem nothing.
func (l *line) saves(now time.Duration) bool {
	if !l.measured || l.limited && l.modem.Counts == 0 {
		return false
	}
	warned := l.modem.Counts > 0 || l.silences.awaitsNext(now)
	return l.endsPeriod(now) || warned && !l.silences.scattered() || l.flaps(now) || l.calms()
}

// A committee at full speed silences some modems for only a second or two at a time, which looks like partial loss, and keeps it
// at full speed. Such a modem has failed its first trains. So its members all begin to save at the same moments, calmEvery apart.
// Each goes on until it loses a probe, but for those of the first calmAfter, in which the modem may still be spent.
const calmEvery, calmAfter = 4 * time.Minute, 15 * time.Second

// calms reports whether the member saves for that reason.
func (l *line) calms() bool {
	return l.account.strained && l.losses.Unsettled() && l.silences.beganAt < l.account.calmFrom+calmAfter
}

// noteCalm finds the latest of those moments.
func (l *line) noteCalm(c clock) {
	l.account.calmFrom = c.slot(c.now-calmEvery, calmEvery, fraction(l.hash))
}

// savingWait returns how long after its last probe a member that saves may send the next.
func (l *line) savingWait() time.Duration {
	share := max(l.shareOfMinute(), 1)
	room, even := l.account.answers.fallsUnder(share)-l.sent, longestPeriod/time.Duration(share)
	// A loss or a tip gets what is left at once. Just after a silence the probes keep even, so that they meet the next.
	justReturned := l.endsPeriod(l.sent) || l.sent-l.silences.returnedAt < longestPeriod
	if l.left > 0 && !l.floor.swollen() && !justReturned {
		return room
	}
	return max(room, even)
}

// A minute has a bit for each ping that a member has lately sent to a line. The lowest is that of the second at.
type minute struct {
	pings uint64
	at    time.Duration
}

// asOf returns the bits at a later time.
func (m minute) asOf(now time.Duration) uint64 {
	const sixtyAndOne = 1<<61 - 1 // A minute that begins within a second touches so many.
	return m.pings << (now/time.Second - m.at/time.Second) & sixtyAndOne
}

func (m minute) count(now time.Duration) int { return bits.OnesCount64(m.asOf(now)) }

// fallsUnder returns when the count will be under some number, if no more are added.
func (m minute) fallsUnder(most int) time.Duration {
	if m.count(m.at) < most {
		return longAgo
	}
	at := m.at
	for m.count(at) >= max(most, 1) {
		at += time.Second
	}
	return at
}

// add takes a ping. A second one in the same second takes the latest bit that is free.
func (m *minute) add(now time.Duration) {
	pings := m.asOf(now)
	m.pings, m.at = pings|(pings+1), now
}
