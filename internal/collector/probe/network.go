package probe

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// checkPatience bounds a check of the collector's own network.
const checkPatience = 900 * time.Millisecond

// network is what a prober knows of the collector's own network.
type network struct {
	worked   time.Time // when it was last seen to
	since    time.Time // Probes that were sent before this say nothing about their lines.
	down     bool
	answered netip.AddrPort // the last address that did
	check    chan bool      // gives the result of a check that is under way
}

func (p *Prober) networkWorked(now time.Time) {
	if p.network.down {
		p.Logger.Info("the collector's own network works again")
		p.network.down, p.network.since = false, now
	}
	p.network.worked = now
}

// unrouted reports whether a probe failed for want of a route. A blackhole or prohibit route gives an error that has other causes too.
func (p *Prober) unrouted(to netip.AddrPort, err error) bool {
	return errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, syscall.EHOSTUNREACH) ||
		(errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EACCES)) && !p.transport.linked(to)
}

// check starts to find out whether the network works, when nothing has answered since a probe.
func (p *Prober) check(ctx context.Context, f flight) {
	if p.network.check != nil {
		return
	}
	address := f.target.address
	if f.unrouted && p.network.answered.IsValid() { // Its own route may be the only one that is gone.
		address = p.network.answered
	}
	result := make(chan bool, 1)
	p.network.check = result
	go func() {
		ctx, cancel := context.WithTimeout(ctx, checkPatience)
		defer cancel()
		result <- p.transport.linked(address) && p.host.Reachable(ctx)
	}()
}

func (p *Prober) hearCheck(now time.Time) {
	select {
	case works := <-p.network.check:
		if p.network.check = nil; works {
			p.networkWorked(now)
			return
		}
		if !p.network.down {
			p.Logger.Warn("no line answers, and the collector's own network is down: its lines have no data")
		}
		p.network.down, p.network.since = true, now
	default:
	}
}

// interfaces gives a transport its linked method.
type interfaces struct{}

func (interfaces) linked(to netip.AddrPort) bool {
	// Dialling UDP picks a route, and sends nothing.
	route, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(to.Addr(), 1)))
	if err != nil {
		return false
	}
	defer route.Close()
	all, _ := net.Interfaces() // With none to look at, the other check decides.
	for _, link := range all {
		addresses, _ := link.Addrs()
		for _, address := range addresses {
			if own, ok := address.(*net.IPNet); ok && own.IP.Equal(route.LocalAddr().(*net.UDPAddr).IP) {
				return link.Flags&net.FlagRunning != 0
			}
		}
	}
	return true
}
