package probe

import "time"

// Many modems answer only so many pings a second. A committee that sped up past that limit would cause the loss that it
// looks for, and so speed up for good. A member therefore goes no faster than its share of a rate that it has seen the modem answer.
// It measures that alone, with a train of pings: the first half uses up what the modem has saved, and the second is counted.
const (
	trainRate = 25 // pings a second
	// A train lasts a second for each seat, within these bounds. A small committee cannot use up a modem's savings so fast.
	shortestTrain, longestTrain = 3 * time.Second, 8 * time.Second
	// A result stands for about trainEvery, unless it is doubted. Doubts that keep coming wait twice as long each time.
	trainEvery = 24 * time.Hour
	// A result is doubted if a line that seems limited was losing doubtfulShare of its other probes too.
	doubtfulShare = 0.25
	// A line's first train waits for no slot, since most modems answer all of it. It gives up once mostOverdue pings are, before others lose many.
	// A volley of smallRound pings a round then asks why. If that passes, the line is lossy, and gets one more such train, which may lose half.
	mostOverdue, smallRound = 4, 2
	// mostTrains run at a time. Other lines wait for their next slot.
	mostTrains = 128
	// A check follows so many losses in a row, and waits at most checkAgain after one that was answered.
	checkAfterLosses = 2
	checkAgain       = 10 * time.Minute
	// longestCheck is enough to win an answer from the strictest modem, against a flood at trainRate and the other members' checks.
	longestCheck = 2 * longestTrain
)

// A calendar gives each seat in turn a slot for a train on one line. All members work it out alike,
// so none counts a loss that a train may have caused, and trains never meet.
type calendar struct {
	hash        uint64
	seats       int
	length, gap time.Duration // of a train, and between slots on average
}

// slotMargin allows for members' clocks, and for a modem to recover.
const slotMargin = 500 * time.Millisecond

func (l *line) calendar() calendar {
	length := min(max(time.Duration(l.Seats)*time.Second, shortestTrain), longestTrain)
	return calendar{l.hash, l.Seats, length, length * 15 / 4}
}

// number returns that of the slot whose stretch of the cluster's time holds a moment.
func (c calendar) number(at time.Duration) int64 { return int64((at + c.shift()) / c.gap) }

func (c calendar) shift() time.Duration { return time.Duration(fraction(c.hash) * float64(c.gap)) }

// start returns when a slot's train begins. That is at random within its stretch, so that no member's turns always meet the slots.
func (c calendar) start(number int64) time.Duration {
	room := c.gap - c.length - 2*slotMargin
	return time.Duration(number)*c.gap - c.shift() + slotMargin + time.Duration(fraction(mix(c.hash, number))*float64(room))
}

// round returns how long it takes to give each seat a slot.
func (c calendar) round() time.Duration { return c.gap * time.Duration(c.seats) }

// busy reports whether a train may be running at a moment of the cluster's time.
func (c calendar) busy(at time.Duration) bool {
	start := c.start(c.number(at))
	return at >= start-slotMargin && at < start+c.length+slotMargin
}

// next returns the start of a seat's first slot after a moment of the cluster's time.
func (c calendar) next(seat int, after time.Duration) time.Duration {
	number := c.number(after)
	for (uint64(number)+c.hash%uint64(c.seats))%uint64(c.seats) != uint64(seat%c.seats) || c.start(number) <= after {
		number++
	}
	return c.start(number)
}

// Learnt is what a member has measured of one modem.
type Learnt struct {
	// Rate is the pings a second that it answered.
	Rate float64 `json:"rate"`
	// At is when, in Unix seconds of the cluster's time.
	At int64 `json:"at"`
	// Stated is the limit that the operator had given then, if any.
	Stated float64 `json:"stated,omitempty"`
	// Deaf says that it has ignored a whole check, and answered nothing since.
	Deaf bool `json:"deaf,omitempty"`
	// Counts is positive if it seems to count its answers over a period. It is how many whole trains would show that it does not.
	Counts int `json:"counts,omitempty"`
}

// noBudget reports whether no train has shown how many answers a modem that counts them has.
func (l Learnt) noBudget() bool { return l.Counts > 0 && l.Rate == 0 }

// A modem is what a member knows of a line's limit, and its work to find out.
type modem struct {
	Learnt
	doubted bool          // the line's own loss may have spoilt the result
	retests int           // trains that are still to come in its next slots, while Counts rests on one silence
	tries   int           // trains in a row that were sent on a doubt
	rushed  bool          // it has had its train that waits for no slot
	lossy   bool          // that train gave up, though the modem had answers to spare
	spoilt  bool          // by a burst of loss, so the modem may answer more
	fell    bool          // this member has turned out to have been too fast
	trainAt time.Duration // when a train is to begin or send its next ping, or never
	train   *train
	calmAt  time.Duration // when the others' trains that wait for no slot are over too
	checkAt time.Duration // the earliest time for the next check
	deafAt  time.Duration // when it last ignored a whole check
}

// ignoring reports whether it has answered nothing since a check began.
func (m *modem) ignoring() bool { return m.Deaf || m.train != nil && m.train.check && !m.train.heard }

// noteAnswer takes any answer from a line.
func (p *Prober) noteAnswer(l *line) {
	m := &l.modem
	if m.train != nil {
		m.train.heard, m.train.heardAt = true, p.now
	}
	if m.Deaf {
		m.Deaf = false
		p.noteRevival(l)
		p.Host.Learn(l.Line, m.Learnt)
	}
}

func (m *modem) rushes() bool { return m.At == 0 && !m.rushed }

// drainable reports whether another member's train could make this one lose a probe.
func (m *modem) drainable() bool { return m.Rate < headroom*trainRate }

type train struct {
	start    time.Duration
	answered []bool // by ping
	sent     int
	judged   int
	answers  int
	rushed   bool          // it is outside the calendar, so it ends once a few pings are overdue
	check    bool          // it looks for any answer, and ends at the first
	heard    bool          // the line has answered something since it began
	spare    bool          // the volley at its end passed, so whatever it lost was not lost to a limit
	void     bool          // the collector's own trouble may have cost it pings
	spent    bool          // it was stopped in a silence
	heardAt  time.Duration // when the line last answered, or the train began
	// unheard is how long the volley at its end had had no answer.
	unheard time.Duration
}

func (l *line) newTrain(start time.Duration) *train {
	return &train{start: start, heardAt: start, answered: make([]bool, (l.calendar().length-volleyLasts)*trainRate/time.Second)}
}

// disbelieve has a modem count as the strictest kind until its next train.
func (p *Prober) disbelieve(l *line) {
	if !l.measured {
		p.Logger.Warn("a modem answers fewer pings than its ping_limit says, so its line is probed more slowly", "line", l.Line)
	}
	m := &l.modem
	m.Learnt, m.rushed, m.fell = Learnt{Stated: p.stated(l), Counts: m.Counts}, true, true
	p.Host.Learn(l.Line, m.Learnt)
	p.plan(l)
}

// bookTrain sets when the line's next train is to begin.
func (p *Prober) bookTrain(l *line) {
	m := &l.modem
	if m.train != nil || m.rushes() && l.measured && p.now < m.trainAt && m.trainAt != never {
		return
	}
	if m.trainAt = never; !l.measured {
		return
	}
	if m.rushes() {
		m.trainAt = l.turnAt + timeout/2
		return
	}
	c, now := l.calendar(), p.now+p.offset
	stands := trainEvery/2 + time.Duration(l.phase()*float64(trainEvery))
	ranOutTwice := m.Counts == wholeTrains // Each further train would silence it again.
	switch {
	case m.doubted && !ranOutTwice:
		stands = min(stands, c.round()*(1<<min(m.tries, 16)-1))
	case l.troubled && m.At != 0: // It would measure the fault.
		return
	case m.retests > 0 && m.Counts > 0:
		stands = 0
	}
	m.trainAt = c.next(l.Seat, max(now, min(time.Duration(m.At)*time.Second, now)+stands)) - p.offset
}

// checks reports whether a line's silence needs a check.
func (l *line) checks() bool { return l.limited && l.measured && !l.eager }

// mayBeFlooded reports whether somebody else's pings may still explain the line's silence. In a trial they are the other members'.
func (l *line) mayBeFlooded() bool {
	return l.checks() && !l.modem.Deaf || l.trial.open
}

// checkSilence begins a check of a limited modem that has fallen silent, since somebody else's pings may be using up its answers.
// A train still wins some of those, and costs a dead line nothing.
func (p *Prober) checkSilence(l *line) {
	m := &l.modem
	unexplained := l.unexcused >= checkAfterLosses && !l.answering() && !l.waitsOutPeriod()
	hasRoom := m.train == nil && p.now >= m.checkAt && p.trains < mostTrains
	if l.checks() && !m.Deaf && unexplained && hasRoom {
		length := longestCheck
		if p.trains++; 2*p.trains > mostTrains { // In a wide outage, other dead lines are waiting for theirs.
			length = longestTrain
		}
		m.train, m.trainAt = &train{start: p.now, answered: make([]bool, length*trainRate/time.Second), check: true}, p.now
	}
}

// unfit reports whether a train would only measure the line's fault.
func (l *line) unfit() bool {
	return l.modem.Deaf || !l.checks() && l.losses.Silent() > afterLoss
}

// runTrain begins a line's train, or sends its next ping.
func (p *Prober) runTrain(l *line) {
	m, late := &l.modem, p.now-l.modem.trainAt > stall
	if m.train == nil {
		if late || p.trains == mostTrains || l.heard == longAgo || l.spare.volley != nil || l.unfit() {
			p.bookTrain(l)
			return
		}
		p.trains++
		m.train = l.newTrain(m.trainAt)
		m.train.rushed = m.rushes()
		if m.rushed = true; m.train.rushed {
			m.calmAt = p.now + 2*l.turn + longestTrain
		}
	}
	t := m.train
	overdue := t.sent - t.answers - int(l.patience()*trainRate/time.Second)
	if m.lossy {
		overdue -= t.answers
	}
	givesUp := t.rushed && overdue >= mostOverdue
	switch {
	case late, t.check && t.heard, givesUp:
		t.void, t.answered = true, t.answered[:t.sent]
	case l.spends(t, p.now):
		t.spent, t.answered = true, t.answered[:t.sent]
	case !p.launch(flight{line: l, train: t}):
		t.void, t.answered = true, t.answered[:t.sent]
	default:
		t.sent++
	}
	if m.trainAt = t.start + time.Duration(t.sent)*time.Second/trainRate; t.sent == len(t.answered) {
		m.trainAt, t.unheard = never, volleyLasts
		// A volley in a silence could take all of a new period's answers, before any other member's probe.
		if answering := p.now-t.heardAt <= fastest+l.patience(); !t.check && !t.void && !t.spent && answering {
			l.spare.begin(p.now, trainRate, mostInRound)
			l.spare.volley.ends = t
		} else if givesUp && !m.lossy {
			l.spare.begin(p.now, trainRate, smallRound)
			l.spare.volley.ends = t
		}
		p.finishTrain(l, t)
	}
}

// spends reports whether a train has met a silence. If it went on, it could only use up the modem's next period.
func (l *line) spends(t *train, now time.Duration) bool {
	silentBefore := !t.heard && !l.answering() && l.inLongSilence(now)
	return !t.check && (silentBefore || now-t.heardAt > longestEvenGap*time.Second/trainRate+l.patience())
}

// judgePing takes a ping of a train whose time is up.
func (p *Prober) judgePing(f *flight, void bool) {
	t := f.train
	t.answered[t.judged], t.judged, t.void = f.answered, t.judged+1, t.void || void
	p.finishTrain(f.line, t)
}

// finishTrain learns from a train, once all its pings are judged.
func (p *Prober) finishTrain(l *line, t *train) {
	if t.judged < len(t.answered) || l.spare.volley != nil && l.spare.volley.ends == t || l.index < 0 {
		return
	}
	m := &l.modem
	p.trains--
	m.train = nil
	switch {
	case t.check && t.heard: // Checks of a modem that answers should cost no more than its turns.
		m.checkAt = p.now + min(time.Duration(t.sent)*l.turn, checkAgain)
		// If the silence goes on, answers are as scarce as the check found them.
		l.recent.checked = max(l.recent.checked, 1-1/float64(max(t.sent, 1)))
	case t.void && t.spare && t.rushed && !m.lossy:
		m.rushed, m.lossy = false, true
	case t.void, t.rushed && t.spent:
	case t.rushed && !t.spare && t.sent-t.answers >= mostOverdue: // The others' first trains may have taken its answers.
	case t.check:
		m.Deaf, m.deafAt = true, p.now
	default:
		p.learn(l, t)
	}
	p.Host.Learn(l.Line, m.Learnt)
	p.plan(l)
}
