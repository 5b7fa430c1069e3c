// Package probe pings lines, or connects to them, and gives the result of each probe.
//
// A line's collectors share one budget of probes (budget.go). They take turns, and a member that
// has cause goes faster (line.go), within what it knows the modem to answer (train.go, volley.go), and tips the others (tips.go).
//
// A modem may also count its answers over a minute. All pings share one budget for that (account.go), and a silence that they can explain is no evidence (period.go).
//
// One goroutine does it all, in rounds a tenth of a second apart or less: it collects the
// answers, gives the results of probes whose time is up, and sends those that
// are due (schedule.go, flights.go). The kernel times the answers, so nothing need wake for each.
//
// A probe that gets no answer, or has no route, is the line's fault only if the
// collector's own network worked meanwhile (network.go). An answer from any line shows that. If there is
// none, the Reachable check decides between an outage of every line and no data.
// If the cluster goes on seeing those lines well, the outage is of the collector's path to them.
//
// A train measures a modem's limit. Members take turns for trains too, and each runs at most 128 at a time. A line gets
// one from each:
//
//   - Just after its first answer. This one waits for no turn, and stops if pings go unanswered. It is sent once more
//     if the modem had answers to spare.
//   - If that one stopped or met a limit, within 11 minutes in a committee of 21, or 35 s in one of 3. The line counts
//     as limited meanwhile.
//   - About once a day. The result is kept in data/ping_limits.json, so a restart needs none.
//   - When loss spoilt its last train. Such trains come ever more seldom, and stop once the modem is seen to count its answers.
//   - Up to three times in a row, if one silence has had it taken to count its answers. A second silence ends those, as does one that runs out.
//   - When it seems to count its answers, and yet keeps falling silent within its budget. This one waits for no turn.
//   - When it is limited and falls silent. This one waits for no turn, and ends at the first answer. It shows whether
//     somebody else is using up the modem's answers.
//
// A volley checks a limit, with about 25 pings within half a second, or up to 312 if few are answered. A faulty line
// answers its usual share of them, and a modem that has run out of answers cannot. Each train ends in one. A new address
// gets one, and so does a stated limit. A line with a limit under 12.5 gets none: a trial checks that (trial.go),
// and escorts tell its loss from its limit (escort.go). Volleys keep within a stated limit (volley_share.go).
//
// After a slow answer a member probes every 3 s, to see whether a queue empties. It sends at most 2,000 extra probes a second
// in all. The least delay rises once probes under 10 s apart have all been slower for 90 s. Rarer probes need five times as
// long, and at least 8 of them. So five swells in a row can alert on a strict modem, if a member misses every rest between them
// and the largest minority lies. On any line a rest of under 10 s may be missed, and then two swells are enough.
package probe

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/places"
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
	// While no probe must leave on time they are calmRound apart, since waking costs more than a ping.
	calmRound = 100 * time.Millisecond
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
	// Places, if set, has ports and nodes tested too.
	Places PlaceHost
	Logger *slog.Logger
	// Link names the interface on which an earlier run's answers last came. KeepLink, if set, is told this run's.
	Link     string
	KeepLink func(name string)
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
	// Pool is the place with whose other lines it is tested, or nil.
	Pool *places.Pool
	// Accepted grows with each acceptance of the line. AcceptedLoss is what an earlier run was told to keep of those.
	Accepted     int64
	AcceptedLoss float64
	// AcceptedAnew says that no earlier run has heard of the latest.
	AcceptedAnew bool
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
	// Slowed says that the line would be probed faster but for its modem's limit.
	Slowed bool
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
	// Source returns this machine's address on the route to another, or the zero address if there is no route.
	Source(to netip.AddrPort) netip.Addr
	// Interface names the interface by which that route leaves, or returns "". The source address may be another's, such as the loopback's.
	Interface(to netip.Addr) string
	// Linked reports whether an interface exists, and has a link.
	Linked(name string) bool
	Close()
}

// An Answer is a reply to a probe.
type Answer struct {
	Number uint64
	From   netip.Addr
	// Took is not positive if it is unknown.
	Took time.Duration
	// Refused says that the reply is a refusal. Repeated says that it is to the transport's own repeat of the probe.
	Refused, Repeated bool
}

// A Prober probes a host's lines.
type Prober struct {
	Config
	unusable int // targets that have no address

	clock
	started time.Time
	wake    time.Duration // when the next round is due
	newsAt  time.Duration
	// listening is until when an answer may come that cannot wait for a calmRound.
	listening time.Duration

	lines  map[string]*line
	queue  queue
	fast   *rate.Limiter
	trains int // that are running
	storm  storm

	flights []flight // oldest first
	room    []flight // of which flights is a part
	first   uint64   // the number of flights[0]
	waited  uint64   // the number of the first that has not waited for giveUp
	network network
	results []Result
	warning rate.Sometimes

	pools     []*pool // by key
	firstPool int     // of a round
	extra     *rate.Limiter
	glanced   uint64  // the number of the first flight that has not had its glance
	suspects  []*pool // that seem lossy
	findings  []places.Finding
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
		extra:   rate.NewLimiter(mostExtra, roundProbes),
		network: network{link: config.Link, worked: longAgo, heard: longAgo, watched: longAgo, linkAt: longAgo, outvoted: never},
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
	last := p.now
	if p.now = now.Sub(p.started); p.now-p.wake > stall {
		p.voidAwaited(last)
	}
	targets, changed := p.Host.Targets() // The cluster's time is known once there are any.
	if p.offset = time.Duration(p.Host.Now().UnixNano()) - p.now; changed {
		p.aim(targets)
	}
	p.Transport.Collect(p.answered)
	p.glanceAtPings()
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
	p.follow(p.now - last)
	p.handOverPlaces()
	// A connection must be given up on time, and a fixed rate may be too high to wait.
	if p.wake = p.now + p.round(); p.Method == ICMP && p.Every == 0 && p.now >= p.listening {
		p.wake = max(p.wake, p.queue.restUntil(p.now+calmRound))
	}
	return p.started.Add(p.wake)
}

func (p *Prober) round() time.Duration {
	every := cmp.Or(p.Every, fastest)
	if len(p.queue) > 0 {
		every = max(every, p.queue[0].turn/2)
	}
	return max(time.Millisecond, min(roundProbes*every/time.Duration(max(1, len(p.queue))), every/10, longestRound))
}
