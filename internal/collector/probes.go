package collector

import (
	"context"
	"errors"
	"iter"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// askOthersAfter is how long a check of the network waits for a bare majority of the aggregators.
const askOthersAfter = 200 * time.Millisecond

// Prober returns a prober of the collector's lines, for the caller to run.
func (c *Collector) Prober(config probe.Config) (*probe.Prober, error) {
	config.Logger = c.logger
	return probe.New(config, &probeHost{Collector: c, dial: new(net.Dialer).DialContext})
}

// A probeHost is a [probe.Host].
type probeHost struct {
	*Collector
	told *wire.Assignment
	dial func(ctx context.Context, network, address string) (net.Conn, error)
	// answered holds the aggregators that answered the last check.
	answered []string
}

func (h *probeHost) Targets() (lines, addresses []string, changed bool) {
	r := h.currentLineTable()
	if r.assignment == h.told {
		return nil, nil, false
	}
	h.told = r.assignment
	return r.lines, r.addresses(), true
}

func (h *probeHost) Well(lines iter.Seq[string]) (well int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	news := h.news()
	if news.window < h.lineTable.assignment.Schedule().LastClosed(h.now())-h.newsWindows() {
		return 0
	}
	for name := range lines {
		if line, has := h.lineTable.index[name]; has && news.recovered(line) {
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
