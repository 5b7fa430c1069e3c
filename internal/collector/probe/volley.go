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
	// The first round has mostInRound pings, to take what the modem has saved. The others have enough to expect an answer, up to as many.
	mostInRound = 12
	// The next is due volleyEvery after one that passed, since the fault may end and leave only the committee's own loss.
	volleyEvery = 90 * time.Second
	// A burst of loss can take a whole volley, and on a line that flaps fast it takes about every third.
	// So one that passed outweighs passWorth that fail, and a belief goes only after mostFailures more.
	passWorth    = 4
	mostFailures = 4
	// What a modem has saved goes in a large volley's first round, and it may just then earn one more. So a rate shows only in fewestHeard rounds.
	fewestHeard = 3
	// feelers is how many pings follow the end of a short silence at once.
	feelers = 2
)

// A volley is one that is under way.
type volley struct {
	inFirst, inRound       int // the pings of its first round, and of each later one
	lastRound              int
	rate                   float64 // the answers a second that it has to show
	needed                 int     // the answers that show it
	rounds                 []round // that have left
	sent, waiting, answers int
	countsFrom             int    // the first round whose answers count
	heard, lastHeard       int    // how many of the judged rounds had an answer, and the latest of them
	firstEarned            int    // the second of them, by when the modem has nothing saved
	ends                   *train // or nil
	void                   bool   // the collector's own trouble may have cost it pings
	stated                 bool   // it keeps within a stated limit, and may pass by outrunning a loss
	whole                  bool   // no count of answers passes it, but that of all its pings
	small                  bool   // the limit has made it so small that heavy loss often fails it
	feeling                bool   // it has sent only its feelers
	afterLoss              bool   // the probe before the answer that began it was lost
}

func (v *volley) size() int { return v.inFirst + v.lastRound*v.inRound }

func (v *volley) passed() bool {
	if v.whole {
		return v.answers == v.size()
	}
	return v.answers >= v.needed
}

// hasEnough reports whether more pings would add nothing. An answer that is only late can undo that.
func (v *volley) hasEnough() bool { return v.passed() || v.stated && v.outran() }

// judge takes the next of its pings whose time is up.
func (v *volley) judge(round int, answered, void bool) {
	if answered && (v.heard == 0 || round > v.lastHeard) {
		if v.heard, v.lastHeard = v.heard+1, round; v.heard == 2 {
			v.firstEarned = round
		}
	}
	v.waiting, v.void = v.waiting-1, v.void || void
}

// unheard returns for how long it had had no answer when it ended.
func (v *volley) unheard() time.Duration {
	if v.heard == 0 {
		return volleyLasts
	}
	return time.Duration(len(v.rounds)-1-v.lastHeard) * longestRound
}

// cutShort reports whether answers came fast enough to pass, and then stopped. An outage does that, and a limit does not.
func (v *volley) cutShort() bool {
	return v.heard >= fewestHeard && (v.heard-1)*(volleyRounds-1) >= (v.needed-1)*v.lastHeard
}

// earnedFast reports whether the modem earned several answers, at a rate that would have passed.
func (v *volley) earnedFast() bool {
	return v.heard > fewestHeard && (v.heard-2)*(volleyRounds-1) >= (v.needed-1)*(v.lastHeard-v.firstEarned)
}

// trickled reports whether answers still came in its last third, so that no outage can explain its failure.
func (v *volley) trickled() bool { return 3*v.lastHeard > 2*volleyRounds }

// spare is what a member knows of the answers that a modem has left, since the line's present trouble began.
type spare struct {
	volley  *volley
	sendAt  time.Duration // its next round, or never
	nextAt  time.Duration // the earliest time for another
	apartAt time.Duration // the same on a cramped line that loses few probes
	paidAt  time.Duration // when the last one will have been paid for, under a stated limit
	owed    bool          // there has been loss since the last one that passed
	// untried says that the limit was only stated, or was measured at another address. A volley in the member's turn tries it
	// before any trouble comes. If that fails, the member keeps to its turns until one passes.
	untried bool
	// worth is positive while the modem is known to have answers to spare. Each volley that fails takes one from it.
	worth int
	// failures counts the volleys in a row that have failed as a limit makes them: with no probe lost before them, or no answer to many pings.
	// Heavy loss fails many small volleys too, but it takes the probes as well, and leaves each volley an answer or two.
	failures int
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
		s.worth, s.owed = min(s.worth, 0), s.owed && !l.saves(f.sent)
	}
	return s.owed && s.worth <= 0
}

// begin starts a volley that a modem which has run out can pass only if it answers about so many pings a second.
func (s *spare) begin(now time.Duration, rate float64, inRound int) {
	s.volley = &volley{inFirst: inRound, inRound: inRound, lastRound: volleyRounds - 1, rate: headroom * rate, needed: 1 + int(rate*volleyLasts.Seconds())}
	s.sendAt = now
}

// passing reports whether a volley has had enough answers. It may yet have to wait for its lost pings to be judged.
func (s *spare) passing() bool { return s.volley != nil && s.volley.hasEnough() }

// resting reports whether a member keeps to its turns, since its volley has yet to pass. That leaves the modem's answers to the others.
func (l *line) resting() bool {
	s := &l.spare
	return s.owed && s.worth <= 0 && (s.volley != nil && !s.passing() || l.sent < s.nextAt)
}

// mayVolley reports whether the line's next answer may start a volley, which must follow it at once.
func (l *line) mayVolley() bool {
	return l.volleys() && (l.overdue > 0 || l.spare.owed || l.spare.untried)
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
	s.owed, s.untried = s.owed && l.volleys(), s.untried && l.volleys()
	if l.needsFeelers(now) {
		l.beginVolley(now)
		s.volley.feel()
		return
	}
	if due := s.owed || s.untried && f.turn; !due || now < l.volleyDueAt() || s.volley != nil || l.modem.train != nil || l.saves(now) {
		return
	}
	if l.cramped() && !l.nearTurn(f) {
		s.nextAt = l.turnAt
		return
	}
	l.beginVolley(now)
}

// needsFeelers reports whether an answer ends a silence that a period could have made. Whole volleys from all members would
// use up the next one. So each sends only feelers, and goes on if one is lost: the line is then lossy, or short of answers.
func (l *line) needsFeelers(now time.Duration) bool {
	s := &l.spare
	idle := s.volley == nil && l.modem.train == nil
	unproven := s.worth <= 0 || l.silences.explained
	return l.overdue > 0 && l.volleys() && idle && unproven && l.endsPeriod(now)
}

// feel puts a round of feelers before the others.
func (v *volley) feel() {
	v.feeling, v.lastRound, v.countsFrom = true, v.lastRound+1, 2*v.countsFrom
}

// beginVolley starts one that checks the line's limit.
func (l *line) beginVolley(now time.Duration) {
	s := &l.spare
	// A limit that explains the loss is as much under the believed one as the answers are under the probes.
	answered, inRound := max(1-l.recent.lately(), 1.0/mostInRound), mostInRound
	if s.worth == 0 || s.worth == passWorth { // Only one that follows a failure need be as large as can be.
		inRound = int(1/answered + 0.75)
	}
	s.begin(now, min(3*answered, 1)*min(l.rate, trainRate), inRound)
	if s.owed {
		s.apartAt = now + leastApart
	}
	s.volley.inFirst, s.volley.afterLoss = mostInRound, l.overdue > 0
	if !l.measured {
		l.fitVolley(answered)
	}
	if l.rate >= headroom*trainRate && !s.volley.whole { // A committee at full speed uses nearly that rate, so a few saved answers would hide a limit just under it.
		s.volley.countsFrom = 1
	}
}

// runVolley sends a volley's next round. Its pings count among the collector's fast probes, but once begun it goes ahead of them.
// One that no loss has asked for leaves room for them.
func (p *Prober) runVolley(l *line, late bool) {
	s, v, now := &l.spare, l.spare.volley, p.started.Add(p.now)
	room := p.fast.TokensAt(now)
	number, enough := len(v.rounds), v.hasEnough()
	v.void = v.void || late || number == 0 && v.ends == nil && (room < 0 || !s.owed && room < roundProbes)
	pings := v.inRound
	switch {
	case v.feeling && number == 0:
		pings, s.sendAt = feelers, s.sendAt+l.patience()
	case v.feeling:
		l.silences.grudged = v.rounds[0].answers < feelers
		pings, v.feeling, v.void = v.inFirst, false, v.void || !l.silences.grudged
	case number == 0:
		pings = v.inFirst
	}
	for i := 0; i < pings && !v.void && !enough; i++ {
		if v.void = !p.launch(flight{line: l, volley: v, round: number}); !v.void {
			v.sent, v.waiting = v.sent+1, v.waiting+1
			p.fast.ReserveN(now, 1)
		}
	}
	v.rounds, s.sendAt = append(v.rounds, round{left: p.now, pings: pings}), s.sendAt+longestRound
	if v.stated {
		s.paidAt = p.now + l.price(v.sent)
	}
	if v.void || enough || number == v.lastRound {
		s.sendAt = never
		p.finishVolley(l)
	}
}

// hearVolley takes an answer to one of its pings.
func (s *spare) hearVolley(round int, now time.Duration) {
	s.volley.rounds[round].answers++
	if round < s.volley.countsFrom || s.volley.feeling {
		return
	}
	if s.volley.answers++; s.volley.passed() {
		s.pass(now)
	}
}

// pass notes that the modem has answers to spare.
func (s *spare) pass(now time.Duration) {
	s.worth, s.owed, s.untried, s.nextAt = passWorth, false, false, now+volleyEvery
	s.failures = 0
}

// finishVolley learns from a volley, once all its pings are judged.
func (p *Prober) finishVolley(l *line) {
	s, v := &l.spare, l.spare.volley
	if v.waiting > 0 || s.sendAt != never {
		return
	}
	switch s.volley = nil; {
	case v.ends != nil:
		v.ends.spare, v.ends.unheard = v.passed(), v.unheard()
		p.finishTrain(l, v.ends)
	case v.void || v.passed():
	case v.hasEnough(), v.earnedFast() && !v.whole:
		s.pass(p.now)
	case v.cutShort(): // It proves nothing either way.
		s.nextAt = l.turnAt
	default:
		p.failVolley(l, v)
	}
}

// failVolley takes one that found no answers to spare. Several of those end the member's belief in the limit.
func (p *Prober) failVolley(l *line, v *volley) {
	s := &l.spare
	s.worth--
	if !v.afterLoss || v.heard == 0 && v.sent > mostInRound {
		s.failures++
	} else if v.heard > 0 {
		s.failures = 0
	}
	if s.worth <= -mostFailures && (!v.small || s.failures >= mostFailures) {
		s.worth, s.failures, s.owed, s.untried = 0, 0, false, false
		p.disbelieve(l)
		return
	}
	s.nextAt = l.turnAt // It may have met the others' volleys, which it cannot in its own turn.
	if v.countsFrom > 0 && v.inRound == mostInRound && v.trickled() {
		s.worth = min(s.worth, -1) // The earlier pass came from the modem's savings.
	}
	// Loss under a limit must not alert once a later volley passes. But one failure that an outage can explain shows no limit.
	l.modem.fell = l.modem.fell || s.worth < 0 && v.trickled() || s.worth < -1
}
