package collector

import (
	"context"
	"errors"
	"iter"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/support/unwind"
)

// askOthersAfter is how long a check of the network waits for a bare majority of the aggregators.
const askOthersAfter = 200 * time.Millisecond

// Prober returns a function that probes the collector's lines until its ctx ends. every is as in [probe.Config].
func (c *Collector) Prober(method probe.Method, every time.Duration) (run func(ctx context.Context), _ error) {
	host := &probeHost{Collector: c, dial: new(net.Dialer).DialContext}
	host.limits.load(c)
	c.pings.Store(method == probe.ICMP)
	prober, err := probe.New(probe.Config{
		Method: method, Every: every, Probing: *c.probing.Load(), Host: host, Places: host, Logger: c.logger,
		Link: host.limits.file.Link, KeepLink: host.limits.learnLink,
	})
	host.prober = prober
	return func(ctx context.Context) {
		var saving sync.WaitGroup
		defer unwind.Wait(&saving)
		saving.Go(func() { host.limits.keep(ctx, c) })
		prober.Run(ctx)
	}, err
}

// A probeHost is a [probe.Host].
type probeHost struct {
	*Collector
	prober  *probe.Prober // or nil
	told    lineTable
	series  map[string]*probeSeries // by line
	samples []feed.Sample
	limits  pingLimits
	lookout lookout
	dial    func(ctx context.Context, network, address string) (net.Conn, error)
	// answered holds the aggregators that answered the last check.
	answered []string
}

type probeSeries struct{ success, duration feed.Series }

var successName, durationName = feed.Name{Metric: probe.SuccessMetric}, feed.Name{Metric: probe.DurationMetric}

func newProbeSeries(line string) *probeSeries {
	subject := &feed.Subject{Line: line}
	return &probeSeries{feed.Series{Subject: subject, Name: &successName}, feed.Series{Subject: subject, Name: &durationName}}
}

// Targets begins each round, in the prober's own goroutine. So it also hands over what a new metric config says of probes.
func (h *probeHost) Targets() (targets []probe.Target, changed bool) {
	if h.prober != nil {
		h.prober.Probing = *h.probing.Load()
	}
	r := h.currentLineTable()
	if r.assignment == h.told.assignment {
		return nil, false
	}
	h.told, h.series = r, make(map[string]*probeSeries, len(r.lines))
	h.limits.keepOnly(r.index)
	maps.DeleteFunc(h.lookout.losses, func(line string, _ int) bool { _, stays := r.index[line]; return !stays })
	h.mu.Lock()
	if h.reasons.slowed == nil {
		h.reasons.slowed = map[string]bool{}
	}
	maps.DeleteFunc(h.reasons.slowed, func(line string, _ bool) bool { _, stays := r.index[line]; return !stays })
	h.mu.Unlock()
	targets = make([]probe.Target, len(r.lines))
	for line, address := range r.addresses() {
		name := r.lines[line]
		targets[line] = probe.Target{Line: name, Address: address, Coming: r.coming(line), Learnt: h.limits.of(name)}
		h.series[name] = newProbeSeries(name)
	}
	for _, duty := range r.assignment.Duties() {
		seat := h.uplink.Seat(duty.Epoch)
		for position, name := range duty.Lines {
			t := &targets[r.index[name]]
			if t.Seats == 0 {
				t.Seat, t.Seats = seat.Seat, seat.Seats
			}
			if t.Limit = 0; position < len(duty.PingLimits) {
				t.Limit = duty.PingLimits[position]
			}
		}
	}
	for i := range r.pools {
		for _, line := range r.pools[i].Lines {
			if name := r.lines[line]; !r.shared[name] && !r.sharedIP[name] { // Their answers may be another line's.
				targets[line].Pool = &r.pools[i]
			}
		}
	}
	h.addAcceptances(targets, r)
	return targets, true
}

func (h *probeHost) Now() time.Time { return h.now() }

func (h *probeHost) Learn(line string, learnt probe.Learnt) { h.limits.learn(line, learnt) }

func (h *probeHost) Take(results []probe.Result) {
	h.samples = h.samples[:0]
	h.mu.Lock()
	for _, r := range results {
		h.detector.NotePace(r.Line, r.Time, r.Pace)
		series := h.series[r.Line]
		success := feed.Sample{Series: &series.success, Time: r.Time, Value: 1}
		if delete(h.reasons.slowed, r.Line); r.Lost {
			success.Value = 0
		}
		if r.Lost && r.Slowed {
			h.reasons.slowed[r.Line] = true
		}
		if h.samples = append(h.samples, success); r.Delay > 0 {
			h.samples = append(h.samples, feed.Sample{Series: &series.duration, Time: r.Time, Value: r.Delay.Seconds()})
		}
	}
	h.mu.Unlock()
	h.Collector.Take(h.samples, false, new(feed.Receipt)) // Their times are the cluster's already.
	h.logFindings(results)
}

func (h *probeHost) Tip(line string) {
	if position, has := h.told.index[line]; has && !h.told.coming(position) {
		h.uplink.Tip(h.told.assignment.Epoch, uint32(position))
	}
}

func (h *probeHost) Tips() (tips []probe.Tip) {
	for _, heard := range h.uplink.Tips() {
		for _, tip := range heard.Tips {
			if a := h.told.assignment; a != nil && heard.Epoch == a.Epoch && int(tip.Position) < 2*len(a.Lines) {
				line, onPool := int(tip.Position)%len(a.Lines), int(tip.Position) >= len(a.Lines)
				tips = append(tips, probe.Tip{Line: a.Lines[line], Seat: int(tip.Seat), Pool: onPool})
			}
		}
	}
	return tips
}

func (h *probeHost) Faulty() (lines []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	news := h.news()
	for line, name := range h.lineTable.lines {
		if news.Faulty.Has(uint32(line)) {
			lines = append(lines, name)
		}
	}
	return lines
}

func (h *probeHost) Well(lines iter.Seq[string]) (well int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	news := h.news()
	if !news.Fresh {
		return 0
	}
	for name := range lines {
		if line, has := h.lineTable.index[name]; has && news.Well(line) {
			well++
		}
	}
	return well
}

// Reachable reports whether the machines of a majority of the voters answer, since fewer may be
// cut off with the collector. A refusal shows the network as well as a connection does.
// In a storm the whole fleet asks, so it begins with a bare majority: the last one that answered.
func (h *probeHost) Reachable(ctx context.Context) bool {
	a := h.currentLineTable().assignment
	all := slices.DeleteFunc(slices.Clone(a.Aggregators), func(address string) bool { return slices.Contains(a.NonVoters, address) })
	usual := func(address string) bool { return slices.Contains(h.answered, address) }
	others := func(address string) bool { return !usual(address) }
	order := append(slices.DeleteFunc(slices.Clone(all), others), slices.DeleteFunc(slices.Clone(all), usual)...)
	majority := len(all)/2 + 1

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan string, len(all))
	ask := func(addresses []string) {
		for _, address := range addresses {
			go func() {
				conn, err := h.dial(ctx, "tcp", address)
				if err == nil {
					_ = conn.Close()
				}
				if err == nil || errors.Is(err, syscall.ECONNREFUSED) {
					answers <- address
				}
			}()
		}
	}
	first := min(majority, len(order))
	ask(order[:first])
	overdue := time.After(askOthersAfter)
	for h.answered = nil; len(h.answered) < majority; {
		select {
		case address := <-answers:
			h.answered = append(h.answered, address)
		case <-overdue:
			ask(order[first:])
		case <-ctx.Done():
			return false
		}
	}
	return true
}
