package probe

import "time"

// A stated limit holds for volleys too. Each member has a share of it for each of its turns, and a volley takes no more than that.
// If the limit has no room for all members' volleys at once, the line is cramped. Each volley then waits for its member's turn,
// and takes the place of some fast probes. Over half a minute that keeps a line within its limit, which is tested and not proved.

const (
	// usualVolley is the pings of one that has a single ping in each later round.
	usualVolley = mostInRound + volleyRounds - 1
	// Members that see the same loss may all begin a volley within bunched of each other.
	bunched = 10 * time.Second
	// If the probe of a turn is lost, an answer to one of the next lateProbes may still begin a volley.
	lateProbes = 3
	// A member that goes slowly sends one in slowSteps of its fast probes.
	slowSteps = 5
	// Volleys cost a cramped line up to about ownShare of its probes. While it loses less, the next is putOff.
	ownShare, putOff = 0.2, 10 * time.Minute
	// Any two of a member's are then leastApart, so that all members' cost the line no more than a healthy one may lose.
	leastApart = 4 * time.Minute
)

// share returns the pings of a stated limit that a member has from one turn to the next, and those that its fast probes leave over.
func (l *line) share() (all, leftOver float64) {
	all = l.rate*l.turn.Seconds()/float64(l.Seats) - 1
	return all, all - float64(l.turn/l.pace-1)
}

// cramped reports whether the members' volleys would pass a stated limit if they came together.
func (l *line) cramped() bool {
	all, leftOver := l.share()
	return !l.measured && min(all, usualVolley) > leftOver*bunched.Seconds()/l.turn.Seconds()
}

// volleyDueAt returns the earliest time for the next volley. On a cramped line each one empties the modem, and so takes the answers
// of other members' probes. That loss would call for the next volleys, and keep a repaired line alerting for good.
// So volleys are rare, and a pass stands for longer, while the line loses no more than they can explain.
func (l *line) volleyDueAt() time.Duration {
	s := &l.spare
	switch {
	case !l.cramped() || l.recent.lately() >= ownShare:
		return s.nextAt
	case s.worth == passWorth:
		return s.nextAt + putOff
	}
	return max(s.nextAt, s.apartAt)
}

// nearTurn reports whether a probe left in the member's latest turn, or just after it.
func (l *line) nearTurn(f *flight) bool {
	return f.sent-(l.turnAt-l.turn) <= lateProbes*l.pace+l.pace/2
}

// fitVolley keeps the one that has just begun within a stated limit. The line has lately answered some share of its probes.
func (l *line) fitVolley(answered float64) {
	v := l.spare.volley
	all, _ := l.share()
	pings := int(headroom*all) - min(l.overdue, lateProbes) // The probes since its turn have had some of the share.
	v.stated, v.small = true, pings < 2*usualVolley
	if pings < v.size() {
		v.lastRound = min(pings, volleyRounds) - 1
		v.inFirst = min(pings-v.lastRound, v.inFirst)
		v.inRound = (pings - v.inFirst) / v.lastRound
	}
	if l.cramped() && l.spare.owed {
		// The modem has saved up since the last member's turn, so a count of answers shows nothing unless it is all of them.
		// And the rate to show is only halfway from one that would explain the loss to the committee's full speed.
		fullSpeed := float64(l.Seats) / l.pace.Seconds()
		v.small, v.whole, v.rate = true, true, min(v.rate, (1+answered)/2*fullSpeed)
	}
}

// price returns how long a member must go slowly, to pay for a volley of so many pings.
func (l *line) price(pings int) time.Duration {
	all, leftOver := l.share()
	owed := min(float64(pings)/headroom, all) - leftOver
	return time.Duration(owed*float64(l.pace)) * slowSteps / (slowSteps - 1)
}

// goesSlowly reports whether the member is paying for a volley. It begins before its turn, or the first members' volleys
// would come while all the others are still at full speed. It does not stop altogether, since it would then overlook an outage.
func (l *line) goesSlowly() bool {
	if l.silent() || !l.cramped() {
		return false
	}
	s := &l.spare
	comesNext := s.owed && l.volleyDueAt() <= l.turnAt
	return l.sent < s.paidAt || comesNext && l.turnAt-l.sent < l.price(usualVolley)
}

// A round is what has become of one of a volley's.
type round struct {
	left           time.Duration
	pings, answers int
}

// outran reports whether answers came at the volley's rate, just after a round that lost a ping. A modem that had run out
// in that round would have had to earn them. So it answers that many, or else the line itself lost the ping.
// That takes only a few pings, since what the modem had saved plays no part.
func (v *volley) outran() bool {
	for i, lossy := range v.rounds {
		if lossy.answers == lossy.pings {
			continue
		}
		earned := -1 // It may have been about to earn one.
		for _, later := range v.rounds[i+1:] {
			earned += later.answers
			if earned > 0 && float64(earned) >= v.rate*(later.left-lossy.left).Seconds() {
				return true
			}
		}
	}
	return false
}
