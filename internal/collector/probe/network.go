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

// watchEvery spaces out the looks at its link while nothing answers.
const watchEvery = 100 * time.Millisecond

// A collector that hears no line has lost its path once others have seen nine tenths of them well for outvotedFor, and for
// outvotedProbes of its probes. Most of a committee holds an honest member, which would have found a real outage by then.
const outvotedFor, outvotedProbes = 2 * time.Minute, 20

// network is what a prober knows of the collector's own network.
type network struct {
	worked         time.Time // when it was last seen to
	since          time.Time // Probes that were sent before this say nothing about their lines.
	down           bool
	answered       netip.AddrPort // the last address that answered
	heard, watched time.Time      // when an answer last came, and the link was last looked at
	outvoted       time.Time      // since when no line has answered while the cluster saw them well, or zero
	pathLost       bool           // that has lasted, so its losses say nothing until a line answers
	check          chan bool      // gives the result of a check that is under way
}

func (p *Prober) networkWorked(now time.Time) {
	if p.network.down {
		p.Logger.Info("the collector's own network works again")
		p.network.down, p.network.since = false, now
	}
	p.network.worked = now
}

func (p *Prober) networkFailed(now time.Time) {
	if !p.network.down {
		p.Logger.Warn("no line answers, and the collector's own network is down: its lines have no data")
	}
	p.network.down, p.network.since = true, now
}

// linkOf returns an address on the link that a probe needed. If it had no route, that route may be the only one that is gone.
func (p *Prober) linkOf(f flight) netip.AddrPort {
	if f.unrouted && p.network.answered.IsValid() {
		return p.network.answered
	}
	return f.target.address
}

// watchLink looks at the link again before a probe is called lost on the word of a check alone.
// The kernel may take a second to say that a link is down, so the check may have missed that.
func (p *Prober) watchLink(f flight, now time.Time) {
	n := &p.network
	if f.sent.Before(n.since) || n.heard.After(f.sent) || now.Sub(n.watched) < watchEvery {
		return
	}
	if n.watched = now; !p.transport.linked(p.linkOf(f)) {
		p.networkFailed(now)
	}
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
	address, result := p.linkOf(f), make(chan bool, 1)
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
		if p.network.check = nil; works && !p.lostItsPath(now) {
			p.networkWorked(now)
			return
		}
		p.networkFailed(now)
	default:
	}
}

// lostItsPath is asked while no line answers, and the rest of the network does.
func (p *Prober) lostItsPath(now time.Time) bool {
	n := &p.network
	lines := func(yield func(string) bool) {
		for i := 0; i < len(p.targets) && yield(p.targets[i].success.Line); i++ {
		}
	}
	switch {
	case n.pathLost:
	case 10*p.host.Well(lines) <= 9*len(p.targets):
		n.outvoted = time.Time{}
	case n.outvoted.IsZero():
		n.outvoted = now
	case now.Sub(n.outvoted) >= max(outvotedFor, outvotedProbes*p.Every):
		n.pathLost, n.down = true, true
		p.Logger.Warn("no line answers here, but other collectors see them well: its lines have no data until its path to them is mended")
	}
	return n.pathLost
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
