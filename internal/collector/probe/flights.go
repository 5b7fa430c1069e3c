package probe

import (
	"cmp"
	"context"
	"time"
)

// A flight is a probe whose result has not been given yet.
type flight struct {
	line        *line
	train       *train  // if it is one of its pings
	volley      *volley // likewise
	round       int     // of its volley
	sent, tipAt time.Duration
	took        time.Duration
	answered    bool
	turn        bool // it was sent in the member's turn
	escort      bool // it left right behind the one before it
	inSlot      bool // a train may have been running
	excused     bool // and may have used up the modem's answers
	stalled     bool // its answer may have come, and been dropped, while the collector stood still

	// These are for the test of its line's place: see pool.go.
	pool    *pool // or nil
	partner int32 // how many flights later the other ping of its pair is, or 0
	hunched int16 // what it has added to a hunch by being overdue
	extra   bool  // no line's test sees it
	control bool  // it is for another place's alibi
	witness bool  // its line had answered its last ping
	look    bool  // or had done so until the whole place fell silent
	slow    bool  // its line, or its partner's, may need more than a glance to answer
}

// probe sends a line a probe that counts, and reports whether it left.
func (p *Prober) probe(l *line, turn bool) bool {
	left := p.launch(flight{line: l, turn: turn, tipAt: l.tips.moved, inSlot: p.inSlot(l), excused: p.excused(l)})
	if l.noteSent(p.now); left {
		l.tips.moved = longAgo
		p.enlist(l)
	} else {
		l.overdueAt = never
	}
	if left && turn {
		p.escort(l)
	}
	if left && l.mayVolley() {
		p.listening = max(p.listening, l.overdueAt)
	}
	return left
}

func (p *Prober) launch(f flight) bool {
	err := p.Transport.Send(p.first+uint64(len(p.flights)), f.line.address)
	if err != nil && !p.unrouted(f.line.address, err) {
		p.warning.Do(func() {
			p.Logger.Warn("a probe could not be sent, so its line has no data", "line", f.line.Line, "address", f.line.address.Addr(), "error", err)
		})
		return false
	}
	f.sent = p.now
	p.makeRoom()
	p.flights = append(p.flights, f)
	return true
}

// makeRoom moves the flights back to the start of their room once they reach its end. It takes a new one only if their number has changed much.
func (p *Prober) makeRoom() {
	n := len(p.flights)
	if n < cap(p.flights) {
		return
	}
	if wanted := 2*n + roundProbes; len(p.room) < 3*wanted/4 || len(p.room) > 2*wanted {
		p.room = make([]flight, wanted)
	}
	p.flights = p.room[:copy(p.room, p.flights)]
}

func (p *Prober) answered(a Answer) {
	i := a.Number - p.first
	if i >= uint64(len(p.flights)) || p.flights[i].answered || a.From != p.flights[i].line.address.Addr().WithZone("") {
		return
	}
	f := &p.flights[i]
	p.networkAnswered(f.line.address)
	// A repeat that is answered means a loss. But partial loss is not judged on a limited modem, where repeats cause more of it.
	works := !a.Refused && (!a.Repeated || f.line.limited && f.train == nil)
	if f.answered, f.took = works, a.Took; a.Took <= 0 || a.Took > 2*timeout { // The clock was set meanwhile.
		f.took = 0
	}
	if !f.answered {
		return
	}
	f.line.debit(f, p.now)
	f.line.escorts.noteOrder(withEscorts(p.flights[i:]))
	p.hearPooled(f)
	if f.extra {
		return
	}
	switch p.noteAnswer(f.line); {
	case f.escort:
	case f.volley != nil:
		f.line.spare.hearVolley(f.round, p.now)
	case f.train != nil:
		f.train.answers++
	default:
		f.line.bookVolley(f, p.now)
		f.line.noteAnswer(f.sent, cmp.Or(f.took, f.line.delay))
	}
	p.requeue(f.line)
}

// voidAwaited follows a stall that began after some moment. A probe that was well overdue by then still counts,
// or a collector that stalls every few seconds would find no dead line. A measurement of a modem can wait.
func (p *Prober) voidAwaited(began time.Duration) {
	for _, pl := range p.pools {
		pl.endSilence(p.now)
	}
	for i := range p.flights {
		f := &p.flights[i]
		awaited := max(f.line.patience(), stall)
		if f.line.delay == 0 {
			awaited = giveUp
		}
		f.stalled = f.stalled || f.train != nil || f.volley != nil || f.sent+awaited > began
	}
}

// giveUp is shortly before TCP repeats a request.
const giveUp = 900 * time.Millisecond

// spareRepeats ends the wait for those probes whose repeats would double the load on a line: a train's, a volley's, and a dead line's.
func (p *Prober) spareRepeats() {
	for p.waited = max(p.waited, p.first); p.waited-p.first < uint64(len(p.flights)); p.waited++ {
		f := &p.flights[p.waited-p.first]
		if f.sent+giveUp > p.now {
			return
		}
		if f.train != nil || f.volley != nil || f.line.dead() {
			p.Transport.Forget(p.waited)
		}
	}
}

// judge gives the results of the probes whose time is up. Each is stamped with
// a round after that, so that answers and losses keep their order, and none misses its window.
func (p *Prober) judge(ctx context.Context) {
	p.hearCheck()
	p.check(ctx)
	p.spareRepeats()
	done := 0
	for ; done < len(p.flights) && p.flights[done].sent+timeout <= p.now; done++ {
		f := &p.flights[done]
		p.watchLink(f)
		void := p.void(f)
		if !void && !f.answered && p.network.worked <= f.sent {
			break
		}
		p.Transport.Forget(p.first + uint64(done))
		if f.pool != nil {
			p.judgePooled(p.flights[done:])
		}
		switch {
		case f.train != nil:
			p.judgePing(f, void || f.line.index < 0)
		case f.line.index < 0 || f.escort || f.extra:
		case f.volley != nil:
			f.volley.judge(f.round, f.answered, void)
			p.finishVolley(f.line)
		case void:
			f.line.overdue = 0
			p.requeue(f.line)
		default:
			p.give(withEscorts(p.flights[done:]))
		}
	}
	p.flights, p.first = p.flights[done:], p.first+uint64(done)
	if len(p.results) > 0 {
		p.Host.Take(p.results)
		p.results = p.results[:0]
	}
}

// void reports whether the collector's own trouble may have cost a ping its answer.
func (p *Prober) void(f *flight) bool { return !f.answered && (f.stalled || f.sent < p.network.since) }

// give takes a probe and its escorts, and adds its result to those of this round.
func (p *Prober) give(group []flight) {
	f := &group[0]
	l, troubled, counts, retests := f.line, f.line.troubled, f.line.modem.Counts, f.line.modem.retests
	r := Result{Line: l.Line, Time: time.Unix(0, int64(f.sent+timeout+calmRound+p.offset)), Lost: !f.answered}
	r.Slowed = l.slowed && p.known(l) > 0
	var tell bool
	if r.Pace, tell = l.judge(group, p.Probing); f.answered && f.took > 0 {
		tell = tell || l.faulty && l.floor.fallsTo(f.took) // The others would alert until their turns.
		r.Delay, r.Pace.Young = l.floor.add(f.sent, f.took, p.Probing.Swell)
		if r.Pace.Raised = l.floor.doubtful(p.Probing.Swell); l.floor.swollen() { // One more probe for each result is one in about 3 s, which misses no rest of the queue.
			l.left = max(l.left, 1)
		}
	}
	if p.results = append(p.results, r); tell {
		p.tell(l)
	}
	if l.modem.Counts != counts {
		p.Host.Learn(l.Line, l.modem.Learnt)
	}
	if l.troubled != troubled || l.modem.Counts != counts || l.modem.retests != retests {
		p.bookTrain(l)
	}
	l.noteCalm(p.clock)
	p.weighStorm(l)
	p.judgeTrial(f)
	p.checkSilence(l)
	p.remeasure(l)
	p.requeue(l)
}
