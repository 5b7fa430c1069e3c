package uplink

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// resend sends what a link is owed, as far as the aggregator has room. If that is
// not all, it asks for another Status, which may tell of windows decided.
func (u *Uplink) resend(l *link) {
	from := l.resendFrom
	if from == 0 {
		return
	}
	l.resendFrom = 0
	due := u.withinAllowance()
	for _, p := range u.pending[:due] {
		if p.window >= from {
			p.sent = slices.DeleteFunc(p.sent, func(sent *link) bool { return sent == l })
			p.sendOn(l)
		}
	}
	if due < len(u.pending) {
		l.owe(max(from, u.pending[due].window))
		l.send(pingFrame)
	}
}

// withinAllowance returns how many pending reports, from the oldest, an aggregator
// will hold. To send more would only have them refused, and at the cost of the link's rate.
func (u *Uplink) withinAllowance() int {
	a := u.Assignment()
	if a == nil {
		return min(1, len(u.pending))
	}
	for _, p := range u.pending {
		if p.share == 0 {
			_, _, findings, _ := wire.SplitReport(p.frame[wire.HeaderSize:]) // It was encoded here.
			p.share = a.Schedule().Share(findings, len(a.For(p.window).Lines))
		}
	}
	room := wire.WholeShare - 2*a.Schedule().LargestShare() // An aggregator forgets at the horizon a little later.
	for i, p := range u.pending {
		if room -= p.share; room < 0 && i > 0 {
			return i
		}
	}
	return len(u.pending)
}

// owe has the reports from a window on sent at the next Status.
func (l *link) owe(window int64) {
	if l.resendFrom == 0 || window < l.resendFrom {
		l.resendFrom = window
	}
}
