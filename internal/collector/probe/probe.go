// Package probe pings lines, or connects to them, and gives the result of each probe.
//
// A line's collectors share one budget of probes (budget.go). They take turns, and a member that
// has cause goes faster (line.go), within what it knows the modem to answer (train.go), and tips the others (tips.go).
//
// One goroutine does it all, in rounds a few milliseconds apart: it collects the
// answers, gives the results of probes whose time is up, and sends those that
// are due. The kernel times the answers, so nothing need wake for each.
//
// A probe that gets no answer, or has no route, is the line's fault only if the
// collector's own network worked meanwhile (network.go). An answer from any line shows that. If there is
// none, the Reachable check decides between an outage of every line and no data.
// If the cluster goes on seeing those lines well, the outage is of the collector's path to them.
package probe

import (
	"cmp"
	"container/heap"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

// A Method is a way to probe.
type Method string

// The methods. ICMP ignores a target's port, and TCP needs one.
const (
	ICMP Method = "icmp"
	TCP  Method = "tcp"
)

// The metrics, named as the blackbox exporter names them. A lost probe has no duration.
const (
	SuccessMetric  = "probe_success"
	DurationMetric = "probe_duration_seconds"
)

const (
	// MinEvery is the shortest time between the probes of one line.
	MinEvery = 10 * time.Millisecond
	// timeout is how long a probe may take, however often they are sent. A busy line's queue can hold one for over a second.
	timeout = 2 * time.Second
	// A round sends about roundProbes, whose answers fit in a socket's buffer, and rounds are at most longestRound apart.
	roundProbes  = 64
	longestRound = 20 * time.Millisecond
	// After a round that is this late, the socket's buffer may have lost answers.
	stall = 250 * time.Millisecond
	// mostFast is how many probes a second a collector sends between turns, however many of its lines fail.
	mostFast = 2000
	// newsEvery is how often it asks which lines the cluster finds faulty.
	newsEvery = 5 * time.Second
)

// Config describes a prober.
type Config struct {
	Method Method
	// Every, if set, is a fixed time between this collector's probes of one line, in place of the line's budget.
	Every   time.Duration
	Probing detect.Probing
	Host    Host
	Logger  *slog.Logger
	// Transport and Go, if set, take the place of the machine's sockets and of a new goroutine, as in a simulation.
	Transport Transport
	Go        func(func())
}

// A Target is a line to probe.
type Target struct {
	Line, Address string
	// Seat is this collector's place among the line's Seats.
	Seat, Seats int
	// Limit is the pings a second that the inventory says its modem answers, or 0.
	Limit float64
	// Coming says that the collector is only warming up on the line, which others still probe.
	Coming bool
	// Learnt is what an earlier run measured.
	Learnt Learnt
}

// A Result is a probe whose time is up.
type Result struct {
	Line string
	// Time is the cluster's.
	Time time.Time
	Lost bool
	// Delay is the line's least of late, or 0 if this probe measured none.
	Delay time.Duration
	Pace  detect.Pace
	// Limit is the pings a second that its modem is known to answer, if that slows its probes, and Wanted how many would not.
	Limit, Wanted float64
}

// A Host is the collector, as a prober sees it.
type Host interface {
	// Targets returns the lines, if they have changed since the last call.
	Targets() (targets []Target, changed bool)
	// Now returns the cluster's time.
	Now() time.Time
	// Take must not keep the slice.
	Take(results []Result)
	// Learn is told each measurement of a modem.
	Learn(line string, learnt Learnt)
	// Tip passes a tip to the line's other members, and Tips returns those that have come since the last call.
	Tip(line string)
	Tips() []Tip
	// Faulty lists the lines in which the cluster has found a fault.
	Faulty() []string
	// Reachable reports whether the collector is joined to the main part of the network.
	// Calls never overlap, and ctx has a deadline.
	Reachable(ctx context.Context) bool
	// Well counts those of some lines that the cluster has just seen well.
	Well(lines iter.Seq[string]) int
}

// A Transport sends numbered probes. It never blocks.
type Transport interface {
	// Send returns an error if the probe did not leave this machine.
	Send(number uint64, to netip.AddrPort) error
	// Collect visits the answers that have come.
	Collect(visit func(Answer))
	// Forget is called for each probe that has a number, in order, once its time is up. It may be called sooner too.
	Forget(number uint64)
	// Linked reports whether the interface that leads to an address has a link.
	Linked(to netip.AddrPort) bool
	Close()
}

// An Answer is a reply to a probe.
type Answer struct {
	Number uint64
	From   netip.Addr
	// Took is not positive if it is unknown.
	Took time.Duration
	// Refused says that the reply shows the probe to have failed.
	Refused bool
}

// A flight is a probe whose result has not been given yet.
type flight struct {
	line        *line
	train       *train // if it is one of its pings
	sent, tipAt time.Duration
	took        time.Duration
	answered    bool
	excused     bool // a train may have used up the modem's answers
	unrouted    bool // it never left, since this machine has no route to its line
}

// A Prober probes a host's lines.
type Prober struct {
	Config
	clock
	started time.Time
	wake    time.Duration // when the next round is due
	newsAt  time.Duration

	lines  map[string]*line
	queue  queue
	fast   *rate.Limiter
	trains int // that are running

	flights []flight // oldest first
	first   uint64   // the number of flights[0]
	network network
	results []Result
	warning rate.Sometimes
}

// New opens the sockets, so that a lack of permission stops the start.
func New(config Config) (p *Prober, err error) {
	if config.Every != 0 && config.Every < MinEvery {
		return nil, fmt.Errorf("probes of a line must be at least %v apart", MinEvery)
	}
	if config.Transport == nil {
		if config.Transport, err = open(config.Method); err != nil {
			return nil, err
		}
	}
	if config.Go == nil {
		config.Go = func(f func()) { go f() }
	}
	return &Prober{
		Config: config, fast: rate.NewLimiter(mostFast, 2*roundProbes), warning: rate.Sometimes{Interval: time.Minute},
		network: network{worked: longAgo, heard: longAgo, watched: longAgo, outvoted: never},
	}, nil
}

// Run probes until ctx ends, and closes the sockets.
func (p *Prober) Run(ctx context.Context) {
	defer p.Transport.Close()
	for ctx.Err() == nil {
		time.Sleep(time.Until(p.Round(ctx, time.Now())))
	}
}

// Round does what is due by this machine's time, and returns when to call it again.
func (p *Prober) Round(ctx context.Context, now time.Time) time.Time {
	if p.started.IsZero() {
		p.started = now
	}
	if p.now = now.Sub(p.started); p.now-p.wake > stall {
		p.network.since = p.now
	}
	targets, changed := p.Host.Targets() // The cluster's time is known once there are any.
	if p.offset = time.Duration(p.Host.Now().UnixNano()) - p.now; changed {
		p.aim(targets)
	}
	p.Transport.Collect(p.answered)
	p.judge(ctx)
	for _, tip := range p.Host.Tips() {
		p.hear(tip)
	}
	if p.now >= p.newsAt && p.Every == 0 && len(p.queue) > 0 {
		p.hearNews()
	}
	for len(p.queue) > 0 && p.queue[0].wake <= p.now {
		p.attend(p.queue[0])
	}
	p.wake = p.now + p.round()
	return p.started.Add(p.wake)
}

func (p *Prober) round() time.Duration {
	every := cmp.Or(p.Every, fastest)
	if len(p.queue) > 0 {
		every = max(every, p.queue[0].turn/2)
	}
	return max(time.Millisecond, min(roundProbes*every/time.Duration(max(1, len(p.queue))), every/10, longestRound))
}

// aim replaces the targets. A line keeps what is known of it, unless it has a new address: losses at the old one say nothing.
func (p *Prober) aim(targets []Target) {
	for _, l := range p.queue {
		l.index = -1
	}
	old, unusable := p.lines, []string{}
	p.lines, p.queue = make(map[string]*line, len(targets)), make(queue, 0, len(targets))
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
			if fresh.modem.Learnt = target.Learnt; l != nil {
				fresh.modem.Learnt, fresh.tips, fresh.floor, fresh.left = l.modem.Learnt, l.tips, l.floor, 1
			}
			l = fresh
		}
		if target.Seats = max(target.Seats, 1); target.Seat != l.Seat || target.Seats != l.Seats {
			l.turn = 0
		}
		l.Target, l.address, l.index = target, address, len(p.queue)
		p.lines[l.Line], p.queue = l, append(p.queue, l)
		p.replan(l)
	}
	heap.Init(&p.queue)
	if len(unusable) > 0 {
		p.Logger.Warn("some lines are not probed: give each an address of its own in the inventory, which for tcp is IP:PORT", "count", len(unusable), "example", unusable[0])
	}
}

// stated returns the pings a second that the operator says a line's modem answers, or 0.
func (p *Prober) stated(l *line) float64 { return cmp.Or(l.Limit, p.Probing.PingLimit) }

// known returns those that it is said or seen to answer, or 0.
func (p *Prober) known(l *line) float64 { return cmp.Or(p.stated(l), l.modem.Rate) }

// replan works out a line's budget from what is known of its modem, and books its probes.
func (p *Prober) replan(l *line) {
	before, known := l.turn, p.known(l)
	switch {
	case p.Every != 0:
		l.budget = budget{turn: p.Every, pace: p.Every}
	case p.stated(l) != 0:
		l.budget = statedBudget(l.Seats, known)
	default:
		l.budget = budgetFor(l.Seats, known)
		l.eager = l.Seats <= fewSeats && (l.modem.At == 0 || l.modem.tries > 0)
	}
	// The line's present members use most of what a strict modem answers.
	if p.Every == 0 && l.Coming && l.Seats > 1 && headroom*known < 2/probeGap.Seconds() {
		l.turn, l.pace = 5*l.turn, 5*l.turn
	}
	if l.turn != before {
		l.turnAt, l.fastAt = p.slot(p.now, l.turn, l.phase()), never
	}
	p.bookTrain(l)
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
	for _, l := range p.queue {
		l.faulty = false
	}
	for _, name := range p.Host.Faulty() {
		if l := p.lines[name]; l != nil {
			l.faulty = true
			p.requeue(l)
		}
	}
}

// attend does the first thing that is due on a line. A probe that is late is left out, since many such would be a burst.
func (p *Prober) attend(l *line) {
	switch late := p.now-l.wake > stall; l.wake {
	case l.overdueAt:
		if l.overdueAt = never; l.dead() {
			p.Transport.Forget(l.number)
		}
		if l.overdue++; l.overdue == tipAfter && !l.losses.Unsettled() && !p.excused(l) {
			p.tell(l)
		}
	case l.modem.trainAt:
		p.runTrain(l)
	case l.turnAt:
		l.turnAt, l.credit = p.slot(max(p.now, l.turnAt+l.turn/2), l.turn, l.phase()), min(l.credit+1, mostCredit)
		if late {
			l.left = max(l.left, 1)
		} else {
			p.probe(l)
		}
	default:
		if _, costs := l.urgency(); late || !p.fast.AllowN(p.started.Add(p.now), 1) {
			l.bookFast(p.now + l.step()/2)
		} else if l.fastAt = never; p.probe(l) && costs {
			l.credit--
		}
	}
	p.requeue(l)
}

// excused reports whether a train may be using up a line's answers now.
func (p *Prober) excused(l *line) bool {
	return p.learns(l) && l.modem.drainable() && !l.modem.ignoring() && !l.eager && l.calendar().busy(p.now+p.offset)
}

// probe sends a line a probe that counts, and reports whether it left.
func (p *Prober) probe(l *line) bool {
	l.number = p.first + uint64(len(p.flights))
	left := p.launch(flight{line: l, tipAt: l.tips.moved, excused: p.excused(l)})
	if l.noteSent(p.now); left {
		l.tips.moved = longAgo
	} else {
		l.overdueAt = never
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
	f.sent, f.unrouted = p.now, err != nil
	p.flights = append(p.flights, f)
	return true
}

func (p *Prober) answered(a Answer) {
	i := a.Number - p.first
	if i >= uint64(len(p.flights)) || p.flights[i].answered || a.From != p.flights[i].line.address.Addr().WithZone("") {
		return
	}
	f := &p.flights[i]
	p.networkAnswered(f.line.address)
	if f.answered, f.took = !a.Refused, a.Took; a.Took <= 0 || a.Took > 2*timeout { // The clock was set meanwhile.
		f.took = 0
	}
	if !f.answered {
		return
	}
	if f.train == nil {
		f.line.noteAnswer(f.sent, cmp.Or(f.took, f.line.delay))
	} else {
		f.line.modem.noteAnswer()
	}
	p.requeue(f.line)
}

// judge gives the results of the probes whose time is up. Each is stamped with
// a round after that, so that answers and losses keep their order, and none misses its window.
func (p *Prober) judge(ctx context.Context) {
	p.hearCheck()
	p.check(ctx)
	done := 0
	for ; done < len(p.flights) && p.flights[done].sent+timeout <= p.now; done++ {
		f := &p.flights[done]
		p.watchLink(f)
		void := !f.answered && f.sent < p.network.since
		if !void && !f.answered && p.network.worked <= f.sent {
			break
		}
		p.Transport.Forget(p.first + uint64(done))
		switch {
		case f.train != nil:
			p.judgePing(f, void || f.line.index < 0)
		case f.line.index < 0:
		case void:
			f.line.overdue = 0
			p.requeue(f.line)
		default:
			p.give(f)
		}
	}
	p.flights, p.first = p.flights[done:], p.first+uint64(done)
	if len(p.results) > 0 {
		p.Host.Take(p.results)
		p.results = p.results[:0]
	}
}

// give adds a probe's result to those of this round.
func (p *Prober) give(f *flight) {
	l, troubled := f.line, f.line.troubled
	r := Result{Line: l.Line, Time: time.Unix(0, int64(f.sent+timeout+longestRound+p.offset)), Lost: !f.answered}
	if p.Every == 0 && l.slowed {
		r.Limit, r.Wanted = p.known(l), math.Ceil(float64(l.Seats)/headroom)
	}
	var tell bool
	if r.Pace, tell = l.judge(f, p.Probing, p.checks(l)); f.answered && f.took > 0 {
		r.Delay, r.Pace.Young = l.floor.add(f.sent, f.took, p.Probing.Swell)
	}
	if p.results = append(p.results, r); tell {
		p.tell(l)
	}
	if l.troubled != troubled {
		l.modem.doubted = l.modem.doubted || l.troubled && !l.limited
		p.bookTrain(l)
	}
	p.checkSilence(l)
	p.requeue(l)
}
