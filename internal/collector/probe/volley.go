package probe

import (
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

// A volley is many pings within half a second. It tells a limit from a fault: a modem that
// has run out of answers gives only what it earns in that time, and a faulty line answers its usual share.
//
// Every whole train ends in one. And one must pass before partial loss is a fault, since what a member believes of a limit may be wrong:
// the modem may be new, the stated limit too high, or its savings larger than a train. The committee's fast probes would then cause the loss.
const (
	volleyRounds = 26
	volleyLasts  = (volleyRounds - 1) * longestRound
	// A round has enough pings to expect an answer, up to mostInRound.
	mostInRound = 12
	// The next is due volleyEvery after one that passed, since the fault may end and leave only the committee's own loss.
	volleyEvery = time.Minute
	// A burst of loss can take a whole volley, and on a line that flaps fast it takes about every third.
	// So one that passed outweighs passWorth that fail, and a belief goes only after mostFailures more.
	passWorth    = 4
	mostFailures = 4
	// What a modem has saved goes in a large volley's first round, and it may just then earn one more. So a rate shows only in fewestHeard rounds.
	fewestHeard = 3
)

// A volley is one that is under way.
type volley struct {
	inRound, needed          int
	rounds, waiting, answers int
	judged                   int    // of its pings
	heard, lastHeard         int    // how many of the judged rounds had an answer, and the latest of them
	ends                     *train // or nil
	void                     bool   // the collector's own trouble may have cost it pings
}

func (v *volley) passed() bool { return v.answers >= v.needed }

// judge takes the next of its pings whose time is up.
func (v *volley) judge(answered, void bool) {
	if round := v.judged / v.inRound; answered && (v.heard == 0 || round > v.lastHeard) {
		v.heard, v.lastHeard = v.heard+1, round
	}
	v.judged, v.waiting, v.void = v.judged+1, v.waiting-1, v.void || void
}

// cutShort reports whether answers came fast enough to pass, and then stopped. An outage does that, and a limit does not.
func (v *volley) cutShort() bool {
	return v.inRound == mostInRound && v.heard >= fewestHeard && (v.heard-1)*(volleyRounds-1) >= (v.needed-1)*v.lastHeard
}

// spare is what a member knows of the answers that a modem has left, since the line's present trouble began.
type spare struct {
	volley *volley
	sendAt time.Duration // its next round, or never
	nextAt time.Duration // the earliest time for another
	owed   bool          // there has been loss since the last one that passed
	// worth is positive while the modem is known to have answers to spare. Each volley that fails takes one from it.
	worth int
	// apart counts the losses outside the calendar's slots, if this member probes at a fixed rate.
	apart *detect.Losses
}

// volleys reports whether the member relies on a high limit, which it must then prove.
func (l *line) volleys() bool { return l.rate >= fewPings && l.pace < l.turn }

// ownDoing takes a probe, and reports whether the committee's own pings may explain the line's partial loss.
// It says so only of loss that this prober has seen, so an alert outlasts a restart or a new address.
func (l *line) ownDoing(f *flight, pace detect.Pace, law detect.Probing) bool {
	s := &l.spare
	if s.apart != nil { // It knows nothing of the modem, so the others' trains may use up its answers.
		if !f.inSlot {
			s.apart.Add(!f.answered, pace, law)
		}
		return l.losses.Likely() && 3*s.apart.Partial() < l.losses.Partial()
	}
	if !l.losses.Likely() && !l.losses.Unsettled() {
		s.worth = min(s.worth, 0)
	}
	return s.owed && s.worth <= 0
}

// begin starts a volley that a modem which has run out can pass only if it answers about so many pings a second.
func (s *spare) begin(now time.Duration, rate float64, inRound int) {
	s.volley, s.sendAt = &volley{inRound: inRound, needed: 1 + int(rate*volleyLasts.Seconds())}, now
}

// resting reports whether a member keeps to its turns, since its volley has yet to pass. That leaves the modem's answers to the others.
func (l *line) resting() bool {
	s := &l.spare
	return s.owed && s.worth <= 0 && (s.volley != nil || l.sent < s.nextAt)
}

// bookVolley is called at an answer, so no burst of loss is going on. Just after a loss, a modem that has run out has saved nothing.
func (l *line) bookVolley(f *flight, now time.Duration) {
	s := &l.spare
	if !s.owed && l.overdue > 0 && l.losses.Likely() {
		if s.owed = true; s.worth == 0 {
			s.nextAt = 0
		}
		if l.overdue > tipAfter && !f.turn && (s.worth > 0 || !l.watching) { // All members see a silence end together, and their volleys must not meet.
			s.nextAt = max(s.nextAt, l.turnAt)
		}
	}
	if s.owed = s.owed && l.volleys(); !s.owed || now < s.nextAt || s.volley != nil || l.modem.train != nil {
		return
	}
	// A limit that explains the loss is as much under the believed one as the answers are under the probes.
	answered, inRound := max(1-l.lately, 1.0/mostInRound), mostInRound
	if s.worth == 0 || s.worth == passWorth { // Only one that follows a failure need be as large as can be.
		inRound = int(1/answered + 0.75)
	}
	s.begin(now, min(3*answered, 1)*min(l.rate, trainRate), inRound)
}

// runVolley sends a volley's next round. Its pings count among the collector's fast probes, but once begun it goes ahead of them.
func (p *Prober) runVolley(l *line, late bool) {
	s, v, now := &l.spare, l.spare.volley, p.started.Add(p.now)
	v.void = v.void || late || v.rounds == 0 && v.ends == nil && p.fast.TokensAt(now) < 0
	for i := 0; i < v.inRound && !v.void && !v.passed(); i++ {
		if v.void = !p.launch(flight{line: l, volley: v}); !v.void {
			v.waiting++
			p.fast.ReserveN(now, 1)
		}
	}
	if v.rounds, s.sendAt = v.rounds+1, s.sendAt+longestRound; v.void || v.passed() || v.rounds == volleyRounds {
		s.sendAt = never
		p.finishVolley(l)
	}
}

// hearVolley takes an answer to one of its pings.
func (s *spare) hearVolley(now time.Duration) {
	if s.volley.answers++; s.volley.passed() {
		s.worth, s.owed, s.nextAt = passWorth, false, now+volleyEvery
	}
}

// finishVolley learns from a volley, once all its pings are judged.
func (p *Prober) finishVolley(l *line) {
	s, v := &l.spare, l.spare.volley
	if v.waiting > 0 || s.sendAt != never {
		return
	}
	switch s.volley = nil; {
	case v.ends != nil:
		v.ends.spare = v.passed()
		p.finishTrain(l, v.ends)
	case v.void || v.passed():
	case v.cutShort(): // It proves nothing either way.
		s.nextAt = l.turnAt
	case s.worth-1 > -mostFailures: // It may have met the others' volleys, which it cannot in its own turn.
		s.worth, s.nextAt = s.worth-1, l.turnAt
		l.modem.fell = l.modem.fell || s.worth < 0
	default:
		s.worth, s.owed = 0, false
		p.disbelieve(l)
	}
}
