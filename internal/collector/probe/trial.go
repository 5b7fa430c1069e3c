package probe

import "time"

// A low limit that the operator states may be too high, and a volley would exceed it. So the members try it together, as soon
// as they are told of it: all go at full speed, which the modem must bear in any outage, and then keep to their turns.
// A member that loses most of its probes at the first speed, and hardly any at the second, measures the modem instead.
const (
	trialLasts = 50 * time.Second
	// A trial needs trialProbes at full speed, and afterwards a lead of trialTurns answers, which a faulty line seldom gives.
	trialProbes, trialTurns = 7, 12
)

// A trial is a member's of the latest limit that was stated for a line.
type trial struct {
	limit   float64
	until   time.Duration // when the members slow down
	sent    int           // probes until then
	lost    int           // of those
	longest int           // of those, the most in a row
	answers int           // since then, less some for each loss
	open    bool          // it has no result yet, so the committee's own speed may explain a silence
}

// drained reports whether most probes at full speed were lost, and not to one outage. A limit also takes its share of the others.
func (t *trial) drained() bool {
	return 2*t.lost > t.sent && 3*(t.lost-t.longest-1) > t.sent-t.longest
}

// needsTrial reports whether fast probes rest on a low stated limit.
func (l *line) needsTrial() bool { return !l.measured && l.limited && l.pace < l.turn }

// cannotBeTried reports whether a stated limit is so low that a trial would have too few probes.
func (l *line) cannotBeTried() bool {
	return l.needsTrial() && trialProbes*l.pace > trialLasts
}

// bookTrial begins one, if the line's budget rests on a limit that has had none.
func (l *line) bookTrial(now time.Duration) {
	switch {
	case !l.needsTrial(), l.cannotBeTried(), l.Coming:
		l.trial.open = false
	case l.rate != l.modem.Stated && l.rate != l.trial.limit:
		l.trial = trial{limit: l.rate, until: now + trialLasts, open: true}
	}
}

// judgeTrial takes a probe whose time is up.
func (p *Prober) judgeTrial(f *flight) {
	l, t := f.line, &f.line.trial
	switch {
	case !t.open:
	case f.sent < t.until && f.answered:
		t.sent++
	case f.sent < t.until:
		t.sent, t.lost, t.longest = t.sent+1, t.lost+1, max(t.longest, l.losses.Silent())
	case !f.answered && f.sent < t.until+l.turn: // Some members may have yet to slow down.
	case !f.answered, l.escorts != nil && l.escorts.lostAt >= f.sent:
		t.answers -= trialTurns / 2
		t.open = t.answers >= -trialTurns/2 && l.losses.Silent() < 2
	case !t.drained():
		t.open, l.modem.Learnt = false, Learnt{Rate: t.limit, Stated: t.limit}
		p.Host.Learn(l.Line, l.modem.Learnt)
	case t.answers == trialTurns:
		p.disbelieve(l)
	default:
		t.answers++
	}
}
