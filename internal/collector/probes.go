package collector

import (
	"context"
	"errors"
	"net"
	"syscall"

	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Prober returns a prober of the collector's lines, for the caller to run.
func (c *Collector) Prober(config probe.Config) (*probe.Prober, error) {
	config.Logger = c.logger
	return probe.New(config, &probeHost{Collector: c})
}

// A probeHost is a [probe.Host].
type probeHost struct {
	*Collector
	told *wire.Assignment
}

func (h *probeHost) Targets() (lines, addresses []string, changed bool) {
	r := h.currentLineTable()
	if r.assignment == h.told {
		return nil, nil, false
	}
	h.told = r.assignment
	return r.lines, r.addresses(), true
}

// Reachable asks the aggregators' machines. A refusal shows the network as well as a connection does.
func (h *probeHost) Reachable(ctx context.Context) bool {
	addresses := h.currentLineTable().assignment.Aggregators
	addresses = addresses[:min(len(addresses), wire.Owners)]
	answers := make(chan bool, len(addresses))
	for _, address := range addresses {
		go func() {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err == nil {
				_ = conn.Close()
			}
			answers <- err == nil || errors.Is(err, syscall.ECONNREFUSED)
		}()
	}
	for range addresses {
		if <-answers {
			return true
		}
	}
	return false
}
