package probe

import (
	"cmp"
	"container/heap"
	"net/netip"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

// A queue is a heap of lines, by when they wake.
type queue []*line

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].wake < q[j].wake }
func (q *queue) Push(any)          { panic("a queue is built whole") }
func (q *queue) Pop() any          { panic("a queue is built whole") }

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

// restUntil returns when the first probe is due that must leave on time, or else the limit. Only a turn may wait,
// and not on a limited modem, for which members keep their distance.
// There is no rest if more than a round's lines would be waiting by then.
func (q queue) restUntil(limit time.Duration) time.Duration {
	waiting := 0
	var visit func(i int)
	visit = func(i int) {
		if i >= len(q) || q[i].wake >= limit {
			return
		}
		l := q[i]
		if l.limited && !l.modem.Deaf {
			limit = min(limit, l.turnAt)
		}
		if limit, waiting = min(limit, l.fastAt, l.modem.trainAt, l.spare.sendAt), waiting+1; waiting > roundProbes {
			limit = longAgo
		}
		visit(2*i + 1)
		visit(2*i + 2)
	}
	visit(0)
	return limit
}

// aim replaces the targets. A line keeps what is known of it, unless it has a new address: losses at the old one say nothing.
func (p *Prober) aim(targets []Target) {
	for _, l := range p.queue {
		l.index = -1
	}
	old, unusable := p.lines, []string{}
	p.lines, p.queue = make(map[string]*line, len(targets)), make(queue, 0, len(targets))
	p.trains = 0
	for _, target := range targets {
		address, err := netip.ParseAddrPort(target.Address)
		if ip, notIP := netip.ParseAddr(target.Address); notIP == nil && p.Method == ICMP {
			address, err = netip.AddrPortFrom(ip, 0), nil
		}
		if err != nil {
			unusable = append(unusable, target.Line)
			continue
		}
		l := old[target.Line]
		if l == nil || l.address != address {
			fresh := newLine(target.Line)
			fresh.pinged = p.Method == ICMP
			fresh.pooled.acceptedLoss = target.AcceptedLoss
			if fresh.modem.Learnt = target.Learnt; l != nil {
				fresh.modem.Learnt, fresh.tips, fresh.floor, fresh.left = l.modem.Learnt, l.tips, l.floor, 1
				fresh.modem.Deaf = false
			}
			fresh.modem.doubted = fresh.modem.noBudget()
			fresh.spare.untried = l != nil || fresh.modem.drainable()
			l = fresh
		}
		if target.Seats = max(target.Seats, 1); target.Seat != l.Seat || target.Seats != l.Seats {
			l.turn = 0
		}
		l.pooled.justAccepted = target.AcceptedAnew
		if before := old[target.Line]; before != nil {
			l.pooled.justAccepted = target.Accepted > before.Accepted
		}
		l.Target, l.address, l.index = target, address, len(p.queue)
		p.lines[l.Line], p.queue = l, append(p.queue, l)
	}
	p.regroup()
	for _, l := range p.queue {
		if p.replan(l); l.modem.train != nil {
			p.trains++
		}
	}
	heap.Init(&p.queue)
	warned := p.unusable
	if p.unusable = len(unusable); p.unusable > 0 && warned == 0 || p.unusable > 2*warned {
		p.Logger.Warn("some lines are not probed: give each an address of its own in the inventory, which for tcp is IP:PORT", "count", len(unusable), "example", unusable[0])
	}
}

// stated returns the pings a second that the operator says a line's modem answers, or 0.
func (p *Prober) stated(l *line) float64 { return cmp.Or(l.Limit, p.Probing.PingLimit) }

// known returns those that it is said or seen to answer, or 0. A stated limit holds unless the modem has been seen to answer fewer.
func (p *Prober) known(l *line) float64 {
	if stated, m := p.stated(l), &l.modem; stated != 0 && (m.Stated != stated || m.Rate >= min(stated, headroom*trainRate)) {
		return stated
	}
	return l.modem.Rate
}

// replan works out a line's budget from what is known of its modem, and books its probes.
func (p *Prober) replan(l *line) {
	before, known := l.turn, p.known(l)
	switch {
	case p.Every != 0:
		if l.budget = (budget{turn: p.Every, pace: p.Every}); l.Seats > 1 && l.spare.apart == nil {
			l.spare.apart = new(detect.Losses)
		}
	case known != 0 && known == p.stated(l):
		l.budget = statedBudget(l.Seats, known)
	default:
		l.budget = budgetFor(l.Seats, known)
		l.eager = l.Seats <= fewSeats && (l.modem.At == 0 || l.modem.spoilt)
		l.measured = l.Seats > 1 // A lone member never goes faster than its turn.
	}
	// The line's present members use most of what a strict modem answers.
	if p.Every == 0 && l.Coming && l.Seats > 1 && headroom*known < 2/probeGap.Seconds() {
		l.turn, l.pace = 5*l.turn, 5*l.turn
	}
	if !l.limited {
		if l.restUntil = longAgo; l.escorts != nil {
			*l.escorts = escorts{}
		}
	}
	if l.turn != before {
		l.turnAt, l.fastAt, l.phased = p.slot(p.now, l.turn, l.phase()), never, l.phase()
	}
	p.bookTrain(l)
	l.bookTrial(p.now)
	l.book(p.clock)
}

// plan is replan for a line that is in the queue, if it still is.
func (p *Prober) plan(l *line) {
	if l.index >= 0 {
		p.replan(l)
		heap.Fix(&p.queue, l.index)
	}
}

// requeue books a line's next probe, after news of it.
func (p *Prober) requeue(l *line) {
	if l.index >= 0 {
		l.book(p.clock)
		heap.Fix(&p.queue, l.index)
	}
}

// hearNews marks the lines that the cluster finds faulty. A member that has missed the fault, or its repair, then catches up quickly.
func (p *Prober) hearNews() {
	p.newsAt = p.now + newsEvery
	faulty := map[string]bool{}
	for _, name := range p.Host.Faulty() {
		faulty[name] = true
	}
	var changed []*line
	for _, l := range p.queue {
		name, was := l.Line, l.faulty
		l.seen = faulty[name] && (l.seen || l.losses.Unsettled())
		if l.faulty = faulty[name] && !l.seen; l.faulty != was {
			changed = append(changed, l)
		}
	}
	for _, l := range changed {
		p.requeue(l)
	}
}

// attend does the first thing that is due on a line. A probe that is late is left out, since many such would be a burst.
func (p *Prober) attend(l *line) {
	switch late := p.now-l.wake > stall; l.wake {
	case l.overdueAt:
		l.overdueAt = never
		if l.overdue++; l.overdue == tipAfter && !l.losses.Unsettled() && !p.excused(l) {
			p.tell(l)
		}
	case l.modem.trainAt:
		p.runTrain(l)
	case l.spare.sendAt:
		p.runVolley(l, late)
	case l.turnAt:
		l.turnAt, l.phased, l.credit = p.nextTurn(l), l.phase(), min(l.credit+1, mostCredit)
		if late {
			l.left = max(l.left, 1)
		} else {
			p.probe(l, true)
		}
	default:
		if _, costs := l.urgency(); late || !p.fast.AllowN(p.started.Add(p.now), 1) {
			l.bookFast(p.now + l.step()/2)
		} else if l.fastAt = never; p.probe(l, false) && costs {
			l.credit--
		}
	}
	p.requeue(l)
}

// nextTurn returns when a line's turn comes after the one that is due. A new phase brings it forward, since a verdict stands for only one turn.
func (p *Prober) nextTurn(l *line) time.Duration {
	if l.phased != l.phase() {
		return p.slot(p.now+1, l.turn, l.phase())
	}
	return p.slot(max(p.now, l.turnAt+l.turn/2), l.turn, l.phase())
}

// excused reports whether a train may be using up a line's answers now.
func (p *Prober) excused(l *line) bool {
	drainable := l.modem.drainable() || l.othersMeasure(p.now)
	return l.measured && drainable && !l.modem.ignoring() && !l.eager && p.inSlot(l)
}

func (p *Prober) inSlot(l *line) bool { return l.calendar().busy(p.now + p.offset) }
