package probe

import "time"

// A member that sees a line fall silent, or sees its repair, tips the others, so that they need not wait for their turns. A tip is no evidence.
// Each member may tip a line only so often. Every receiver keeps that count for itself, so liars gain nothing by ignoring it.
const (
	// tipAfter is how many probes in a row must be overdue.
	tipAfter = 2
	// liarsLoad is the most probes a second that the tips of the largest minority can add to a line.
	liarsLoad = 0.3
)

// A Tip asks a line's members to probe it now.
type Tip struct {
	Line string
	// Seat is the sender's.
	Seat int
	// Pool says that it is about the line's whole place.
	Pool bool
}

// tips is what a member remembers of those on one line.
type tips struct {
	earned []time.Duration // by seat, when it may next tip; nil until one has
	heard  time.Duration   // when the latest came or left
	moved  time.Duration   // when one brought the next probe forward, or longAgo
}

// TipEvery returns how often each member of a committee may tip a line.
func TipEvery(seats int) time.Duration {
	liars := max((seats-1)/2, 1)
	return time.Duration(float64(liars*afterTip*seats) / liarsLoad * float64(time.Second))
}

// spend reports whether a seat may tip a line now, and if so counts the tip. Early is the allowance for a tip's trip.
func (l *line) spend(seat int, now, early time.Duration) bool {
	if len(l.tips.earned) != l.Seats {
		l.tips.earned = make([]time.Duration, l.Seats)
	}
	if seat < 0 || seat >= l.Seats || now+early < l.tips.earned[seat] {
		return false
	}
	l.tips.earned[seat] = max(now, l.tips.earned[seat]) + TipEvery(l.Seats)
	l.tips.heard = now
	return true
}

// looksAfterLoss returns how many fast probes a lost one brings. An outage uses up most members' tips, so the next fault must be found
// without them. A member that will have none for a while therefore looks for longer.
func (l *line) looksAfterLoss(now time.Duration) int {
	tipSpent := l.Seat < len(l.tips.earned) && now+longestPeriod < l.tips.earned[l.Seat]
	if tipSpent && !l.limited && now-l.silences.returnedAt < rest {
		return afterLossAlone
	}
	return afterLoss
}

// tell tips the others, unless they are still acting on the last tip, or could go no faster.
func (p *Prober) tell(l *line) {
	if l.pace < l.turn && !l.Coming && p.now >= l.tips.heard+afterTip*l.pace && l.spend(l.Seat, p.now, 0) {
		p.Host.Tip(l.Line)
	}
}

// hear takes another member's tip. One that changes nothing is not held against the next probe.
func (p *Prober) hear(tip Tip) {
	if tip.Pool {
		p.hearPoolTip(tip)
		return
	}
	l := p.lines[tip.Line]
	if l == nil || l.pace == l.turn || tip.Seat == l.Seat || !l.spend(tip.Seat, p.now, timeout) {
		return
	}
	if urgent, _ := l.urgency(); !urgent {
		l.left, l.tips.moved = l.looksAfterTip(p.now), p.now
		p.requeue(l)
	}
}
