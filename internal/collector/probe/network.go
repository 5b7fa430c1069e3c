package probe

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"sort"
	"syscall"
	"time"
)

// A check of the collector's own network begins after checkAfter of silence, and takes at most checkPatience. It ends before a probe's time is up.
const checkAfter, checkPatience = time.Second, 900 * time.Millisecond

// watchEvery spaces out the looks at its link while nothing answers.
const watchEvery = 100 * time.Millisecond

// linkEvery is how often it notes which interface leads to the lines that answer.
const linkEvery = 5 * time.Second

// A collector that hears no line has lost its path once others have seen nine tenths of them well for outvotedFor, and for
// outvotedProbes of its probes at a fixed rate. Most of a committee holds an honest member, which would have found a real outage by then.
const outvotedFor, outvotedProbes = 2 * time.Minute, 20

// network is what a prober knows of the collector's own network.
type network struct {
	worked         time.Duration // when it was last seen to
	since          time.Duration // Probes that were sent before this say nothing about their lines.
	down           bool
	link           string        // the interface on which answers last came, perhaps in an earlier run
	linkAt         time.Duration // when that was looked up
	heard, watched time.Duration // when an answer last came, and the link was last looked at
	outvoted       time.Duration // since when no line has answered while the cluster saw them well, or never
	pathLost       bool          // that has lasted, so its losses say nothing until a line answers
	check          chan bool     // gives the result of a check that is under way
}

// networkAnswered takes an answer from a line.
func (p *Prober) networkAnswered(from netip.AddrPort) {
	p.networkWorked()
	n := &p.network
	n.outvoted, n.pathLost, n.heard = never, false, p.now
	if p.now-n.linkAt >= linkEvery {
		n.linkAt = p.now
		p.noteLink(p.Transport.Interface(from.Addr()))
	}
}

func (p *Prober) noteLink(link string) {
	if link == "" || link == p.network.link {
		return
	}
	p.network.link = link
	if p.KeepLink != nil {
		p.KeepLink(link)
	}
}

func (p *Prober) networkWorked() {
	if p.network.down {
		p.Logger.Info("the collector's own network works again")
		p.network.down, p.network.since = false, p.now
	}
	p.network.worked = p.now
}

func (p *Prober) networkFailed() {
	if !p.network.down {
		p.Logger.Warn("no line answers, and the collector's own network is down: its lines have no data")
	}
	p.network.down, p.network.since = true, p.now
}

// linked reports whether the interface that leads to a line is up, and the one on which answers last came.
// The route alone cannot tell: a dead node takes it away, and so does a dead interface, which may leave a default route in its place.
func (p *Prober) linked(to netip.AddrPort, answeredOn string) bool {
	if answeredOn != "" && !p.Transport.Linked(answeredOn) {
		return false
	}
	if !p.Transport.Source(to).IsValid() {
		return answeredOn != ""
	}
	link := p.Transport.Interface(to.Addr())
	return link == "" || link == answeredOn || p.Transport.Linked(link) // With none to look at, the other check decides.
}

// watchLink looks at the link again before a probe is called lost on the word of a check alone.
// The kernel may take a second to say that a link is down, so the check may have missed that.
func (p *Prober) watchLink(f *flight) {
	n := &p.network
	if f.sent < n.since || n.heard > f.sent || p.now-n.watched < watchEvery {
		return
	}
	if n.watched = p.now; !p.linked(f.line.address, n.link) {
		p.networkFailed()
	}
}

// unrouted reports whether a probe failed for want of a route. A blackhole or prohibit route gives an error that has other causes too.
func (p *Prober) unrouted(to netip.AddrPort, err error) bool {
	return errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, syscall.EHOSTUNREACH) ||
		(errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EACCES)) && !p.Transport.Source(to).IsValid()
}

// check starts to find out whether the network works, when nothing has answered for checkAfter since a probe.
func (p *Prober) check(ctx context.Context) {
	known := max(p.network.worked, p.network.since)
	i := sort.Search(len(p.flights), func(i int) bool { return p.flights[i].sent >= known })
	if p.network.check != nil || i == len(p.flights) || p.now-p.flights[i].sent < checkAfter {
		return
	}
	address, link, result := p.flights[i].line.address, p.network.link, make(chan bool, 1)
	p.network.check = result
	p.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, checkPatience)
		defer cancel()
		result <- p.linked(address, link) && p.Host.Reachable(ctx)
	})
}

func (p *Prober) hearCheck() {
	select {
	case works := <-p.network.check:
		if p.network.check = nil; works && !p.lostItsPath() {
			p.networkWorked()
			return
		}
		p.networkFailed()
	default:
	}
}

// lostItsPath is asked while no line answers, and the rest of the network does.
func (p *Prober) lostItsPath() bool {
	n := &p.network
	switch {
	case n.pathLost:
	case 10*p.Host.Well(maps.Keys(p.lines)) <= 9*len(p.lines):
		n.outvoted = never
	case n.outvoted == never:
		n.outvoted = p.now
	case p.now-n.outvoted >= max(outvotedFor, outvotedProbes*p.Every):
		n.pathLost, n.down = true, true
		p.Logger.Warn("no line answers here, but other collectors see them well: its lines have no data until its path to them is mended")
	}
	return n.pathLost
}

// interfaces gives a transport its Source and Linked methods, and on Linux its Interface.
type interfaces struct{}

func (interfaces) Source(to netip.AddrPort) netip.Addr {
	// Dialling UDP picks a route, and sends nothing.
	route, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(to.Addr(), 1)))
	if err != nil {
		return netip.Addr{}
	}
	defer route.Close()
	return route.LocalAddr().(*net.UDPAddr).AddrPort().Addr()
}

func (interfaces) Linked(name string) bool {
	link, err := net.InterfaceByName(name)
	return err == nil && link.Flags&net.FlagRunning != 0
}
