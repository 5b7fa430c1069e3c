package probe

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Many modems answer only so many pings a second. A committee that sped up past that limit would cause the loss that it
// looks for, and so speed up for good. A member therefore goes no faster than its share of a rate that it has seen the modem answer.
// It measures that alone, with a train of pings: the first half uses up what the modem has saved, and the second is counted.
const (
	trainRate = 25 // pings a second
	// A train lasts a second for each seat, within these bounds. A small committee cannot use up a modem's savings so fast.
	shortestTrain, longestTrain = 3 * time.Second, 8 * time.Second
	// A result stands for about trainEvery, or until the line has partial loss, which may be a new modem's limit.
	trainEvery = 24 * time.Hour
	// A train that a burst of loss has spoilt is tried mostTries times in all.
	mostTries = 3
	// mostTrains run at a time. Other lines wait for their next slot.
	mostTrains = 64
	// A check follows so many losses in a row, and waits at most checkAgain after one that was answered.
	checkAfterLosses = 2
	checkAgain       = 10 * time.Minute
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
	var key [16]byte
	binary.BigEndian.PutUint64(key[:], c.hash)
	binary.BigEndian.PutUint64(key[8:], uint64(number))
	room := c.gap - c.length - 2*slotMargin
	return time.Duration(number)*c.gap - c.shift() + slotMargin + time.Duration(fraction(xxhash.Sum64(key[:]))*float64(room))
}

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
}

// A modem is what a member knows of a line's limit, and its work to find out.
type modem struct {
	Learnt
	tries   int           // spoilt trains since the last result that stood
	doubted bool          // partial loss has been found since
	fell    bool          // the last train showed that this member had been too fast
	trainAt time.Duration // when a train is to begin or send its next ping, or never
	train   *train
	// deaf says that it has ignored a whole check, and answered nothing since. checkAt is the earliest time for the next.
	deaf    bool
	checkAt time.Duration
}

// ignoring reports whether it has answered nothing since a check began.
func (m *modem) ignoring() bool { return m.deaf || m.train != nil && m.train.check && !m.train.heard }

func (m *modem) noteAnswer() {
	if m.deaf = false; m.train != nil {
		m.train.heard = true
	}
}

// drainable reports whether another member's train could make this one lose a probe.
func (m *modem) drainable() bool { return m.Rate < headroom*trainRate }

type train struct {
	start    time.Duration
	answered []bool // by ping
	sent     int
	judged   int
	check    bool // it looks for any answer, and ends at the first
	heard    bool // the line has answered something since it began
	void     bool // the collector's own trouble may have cost it pings
}

// measure returns the rate that a train's second half was answered at. Spoilt says that it lost most to one burst, and did well otherwise, which no limit does.
func (t *train) measure() (rate float64, spoilt bool) {
	counted := t.answered[len(t.answered)/2:]
	answers, run, longest := 0, 0, 0
	for _, answered := range counted {
		if run++; answered {
			answers, run = answers+1, 0
		}
		longest = max(longest, run)
	}
	return trainRate * float64(max(answers-1, 0)) / float64(len(counted)), longest >= 3 && 2*longest > len(counted)-answers && 2*answers >= len(counted)-longest
}

// bookTrain sets when the line's next train is to begin.
func (p *Prober) bookTrain(l *line) {
	m := &l.modem
	if m.train != nil {
		return
	}
	if m.trainAt = never; !p.learns(l) {
		return
	}
	now, stands := p.now+p.offset, trainEvery/2+time.Duration(l.phase()*float64(trainEvery))
	if m.tries > 0 || m.doubted {
		stands = 0
	} else if l.troubled && m.At != 0 { // It would measure the fault.
		return
	}
	m.trainAt = l.calendar().next(l.Seat, max(now, min(time.Duration(m.At)*time.Second, now)+stands)) - p.offset
}

// learns reports whether a line's limit must be measured. A lone member never goes faster than its turn.
func (p *Prober) learns(l *line) bool { return p.Every == 0 && p.stated(l) == 0 && l.Seats > 1 }

// checks reports whether a line's silence needs a check.
func (p *Prober) checks(l *line) bool { return l.limited && p.learns(l) && !l.eager }

// checkSilence begins a check of a limited modem that has fallen silent, since somebody else's pings may be using up its answers.
// A train still wins some of those, and costs a dead line nothing.
func (p *Prober) checkSilence(l *line) {
	m := &l.modem
	if p.checks(l) && l.unexcused >= checkAfterLosses && !l.answering() && !m.deaf && m.train == nil && p.now >= m.checkAt && p.trains < mostTrains {
		p.trains++
		m.train, m.trainAt = &train{start: p.now, answered: make([]bool, longestTrain*trainRate/time.Second), check: true}, p.now
	}
}

// unfit reports whether a train would only measure the line's fault. Under heavy loss it could not be told from a limit.
func (l *line) unfit() bool {
	return l.losses.Silent() > afterLoss || l.modem.At != 0 && l.share > 0.5
}

// runTrain begins a line's train, or sends its next ping.
func (p *Prober) runTrain(l *line) {
	m, late := &l.modem, p.now-l.modem.trainAt > stall
	if m.train == nil {
		if late || p.trains == mostTrains || l.heard == longAgo || l.unfit() {
			p.bookTrain(l)
			return
		}
		p.trains++
		m.train = &train{start: m.trainAt, answered: make([]bool, l.calendar().length*trainRate/time.Second)}
	}
	t := m.train
	if late || t.check && t.heard || !p.launch(flight{line: l, train: t}) {
		t.void, t.answered = true, t.answered[:t.sent]
	} else {
		t.sent++
	}
	if m.trainAt = t.start + time.Duration(t.sent)*time.Second/trainRate; t.sent == len(t.answered) {
		m.trainAt = never
		p.finishTrain(l, t)
	}
}

// judgePing takes a ping of a train whose time is up.
func (p *Prober) judgePing(f *flight, void bool) {
	t := f.train
	t.answered[t.judged], t.judged, t.void = f.answered, t.judged+1, t.void || void
	p.finishTrain(f.line, t)
}

// finishTrain learns from a train, once all its pings are judged.
func (p *Prober) finishTrain(l *line, t *train) {
	if t.judged < len(t.answered) {
		return
	}
	m := &l.modem
	p.trains--
	if m.train = nil; t.check {
		if m.deaf = !t.void && !t.heard; t.heard { // Checks of a modem that answers should cost no more than its turns.
			m.checkAt = p.now + min(time.Duration(t.sent)*l.turn, checkAgain)
		}
	} else if !t.void {
		rate, spoilt := t.measure()
		// A train that did about as well as the line's other probes met a fault, and no limit.
		if m.tries > 0 || spoilt || l.troubled && rate > (1-l.share)*trainRate/2 {
			rate = max(rate, m.Rate)
		}
		m.doubted, m.fell = false, rate < min(fewPings, m.Rate/2)
		m.Learnt = Learnt{rate, int64((p.now + p.offset) / time.Second)}
		if m.tries++; !spoilt || !m.drainable() || m.tries == mostTries {
			m.tries = 0
		}
		p.Host.Learn(l.Line, m.Learnt)
	}
	p.plan(l)
}
