// Package probe pings lines, or connects to them, and gives a sample of each probe.
//
// One goroutine does it all, in rounds a few milliseconds apart: it collects the
// answers, gives the samples of probes whose time is up, and sends those that
// are due. The kernel times the answers, so nothing need wake for each.
//
// A probe that gets no answer, or has no route, is the line's fault only if the
// collector's own network worked meanwhile. An answer from any line shows that. If there is
// none, the Reachable check decides between an outage of every line and no data.
// If the cluster goes on seeing those lines well, the outage is of the collector's path to them.
package probe

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/collector/feed"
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
	// timeout is how long a probe may take, however often they are sent. It ends before TCP would send again, and so hide a loss.
	timeout = time.Second
	// A round sends about roundProbes, whose answers fit in a socket's buffer, and rounds are at most longestRound apart.
	roundProbes  = 64
	longestRound = 20 * time.Millisecond
	// After a round that is this late, the socket's buffer may have lost answers.
	stall = 250 * time.Millisecond
)

// Config describes a prober.
type Config struct {
	Method Method
	// Every is the time between the probes of one line.
	Every  time.Duration
	Logger *slog.Logger
}

// A Host is the collector, as a prober sees it.
type Host interface {
	// Targets returns the lines and their addresses, if they have changed since the last call.
	Targets() (lines, addresses []string, changed bool)
	// Take is as in [feed.Sink].
	Take(samples []feed.Sample, local bool, receipt *feed.Receipt)
	// Reachable reports whether the collector is joined to the main part of the network.
	// Calls never overlap, and ctx has a deadline.
	Reachable(ctx context.Context) bool
	// Well counts those of some lines that the cluster has just seen well.
	Well(lines iter.Seq[string]) int
}

// A transport sends numbered probes. It never blocks.
type transport interface {
	// send returns an error if the probe did not leave this machine.
	send(number uint64, to netip.AddrPort) (sent time.Time, err error)
	// collect visits the answers that have come.
	collect(visit func(answer))
	// forget is called for each probe that has a number, in order, once its time is up.
	forget(number uint64)
	// linked reports whether the interface that leads to an address has a link.
	linked(to netip.AddrPort) bool
	close()
}

type answer struct {
	number  uint64
	took    time.Duration // not positive if it is unknown
	refused bool
}

type target struct {
	address           netip.AddrPort
	success, duration feed.Series
}

// A flight is a probe whose sample has not been given yet.
type flight struct {
	target   *target
	sent     time.Time
	took     time.Duration
	answered bool
	unrouted bool // it never left, since this machine has no route to its line
}

// A Prober probes a host's lines.
type Prober struct {
	Config
	host      Host
	transport transport

	targets []target
	next    int       // of targets
	due     time.Time // for the next probe

	flights []flight // oldest first
	first   uint64   // the number of flights[0]
	network network
	samples []feed.Sample
	warning rate.Sometimes
}

// New opens the sockets, so that a lack of permission stops the start.
func New(config Config, host Host) (*Prober, error) {
	if config.Every < MinEvery {
		return nil, fmt.Errorf("probes of a line must be at least %v apart", MinEvery)
	}
	t, err := open(config.Method)
	if err != nil {
		return nil, err
	}
	return newProber(config, host, t), nil
}

func newProber(config Config, host Host, t transport) *Prober {
	return &Prober{Config: config, host: host, transport: t, warning: rate.Sometimes{Interval: time.Minute}}
}

// Run probes until ctx ends, and closes the sockets.
func (p *Prober) Run(ctx context.Context) {
	defer p.transport.close()
	for wake := time.Now(); ctx.Err() == nil; time.Sleep(time.Until(wake)) {
		now := time.Now()
		if now.Sub(wake) > stall {
			p.network.since = now
		}
		if lines, addresses, changed := p.host.Targets(); changed {
			p.aim(lines, addresses, now)
		}
		p.transport.collect(func(a answer) { p.answered(a, now) })
		p.judge(ctx, now)
		p.send(now)
		wake = now.Add(p.round())
	}
}

func (p *Prober) spacing() time.Duration { return p.Every / time.Duration(max(1, len(p.targets))) }

func (p *Prober) round() time.Duration {
	return max(time.Millisecond, min(roundProbes*p.spacing(), p.Every/10, longestRound))
}

// aim replaces the targets. It goes on from the same place in the list, so that most keep their turns.
func (p *Prober) aim(lines, addresses []string, now time.Time) {
	targets, unusable := make([]target, 0, len(lines)), []string{}
	for i, line := range lines {
		address, err := netip.ParseAddrPort(addresses[i])
		if ip, notIP := netip.ParseAddr(addresses[i]); notIP == nil && p.Method == ICMP {
			address, err = netip.AddrPortFrom(ip, 0), nil
		}
		if err != nil {
			unusable = append(unusable, line)
			continue
		}
		targets = append(targets, target{address, feed.Series{Line: line, Metric: SuccessMetric}, feed.Series{Line: line, Metric: DurationMetric}})
	}
	if len(unusable) > 0 {
		p.Logger.Warn("some lines are not probed: give each an address in the inventory, which for tcp is IP:PORT", "count", len(unusable), "example", unusable[0])
	}
	if len(p.targets) == 0 {
		p.due = now
	}
	p.targets, p.next = targets, p.next*len(targets)/max(1, len(p.targets))
}

// send does not make up for more than a round of lost time, which would be a burst.
func (p *Prober) send(now time.Time) {
	if earliest := now.Add(-2 * p.round()); p.due.Before(earliest) {
		p.due = earliest
	}
	for ; len(p.targets) > 0 && !p.due.After(now); p.due = p.due.Add(p.spacing()) {
		t := &p.targets[p.next]
		p.next = (p.next + 1) % len(p.targets)
		sent, err := p.transport.send(p.first+uint64(len(p.flights)), t.address)
		if err == nil || p.unrouted(t.address, err) {
			p.flights = append(p.flights, flight{target: t, sent: sent, unrouted: err != nil})
			continue
		}
		p.warning.Do(func() {
			p.Logger.Warn("a probe could not be sent, so its line has no data", "line", t.success.Line, "address", t.address.Addr(), "error", err)
		})
	}
}

func (p *Prober) answered(a answer, now time.Time) {
	i := a.number - p.first
	if i >= uint64(len(p.flights)) || p.flights[i].answered {
		return
	}
	p.networkWorked(now)
	p.network.outvoted, p.network.pathLost = time.Time{}, false
	p.network.answered, p.network.heard = p.flights[i].target.address, now
	p.flights[i].answered, p.flights[i].took = !a.refused, a.took
}

// judge gives the samples of the probes whose time is up. Each is stamped with
// a round after that, so that answers and losses are evenly spaced, and none misses its window.
func (p *Prober) judge(ctx context.Context, now time.Time) {
	p.hearCheck(now)
	done := 0
	for _, f := range p.flights {
		at := f.sent.Add(timeout)
		if at.After(now) {
			break
		}
		p.watchLink(f, now)
		void := f.sent.Before(p.network.since)
		if !void && !p.network.worked.After(f.sent) {
			p.check(ctx, f)
			break
		}
		p.transport.forget(p.first + uint64(done))
		done++
		if !void {
			p.samples = f.appendSamples(p.samples, at.Add(p.round()))
		}
	}
	p.flights, p.first = p.flights[:copy(p.flights, p.flights[done:])], p.first+uint64(done)
	if len(p.samples) > 0 {
		p.host.Take(p.samples, true, new(feed.Receipt))
		p.samples = p.samples[:0]
	}
}

func (f flight) appendSamples(to []feed.Sample, at time.Time) []feed.Sample {
	if !f.answered {
		return append(to, feed.Sample{Series: &f.target.success, Time: at})
	}
	to = append(to, feed.Sample{Series: &f.target.success, Time: at, Value: 1})
	if f.took <= 0 || f.took > 2*timeout { // The clock was set meanwhile.
		return to
	}
	return append(to, feed.Sample{Series: &f.target.duration, Time: at, Value: f.took.Seconds()})
}
