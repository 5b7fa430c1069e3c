// Package simnet is a network in memory, for use inside a synctest bubble.
//
// Its connections behave as TCP does. What is sent across a cut is neither lost
// nor refused: it waits, and arrives in order once the cut has healed, even if
// its sender has closed the connection meanwhile. A write never blocks.
package simnet

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// retransmission is what a lost packet costs.
	retransmission = 200 * time.Millisecond
	// keepAlive is how soon an idle connection finds that its peer has rebooted.
	keepAlive = 15 * time.Second
)

// Conditions hold for every path.
type Conditions struct {
	// RoundTrip is the least. Each one-way trip takes up to a fifth longer.
	RoundTrip time.Duration
	// Loss is the share of writes that must be sent again.
	Loss float64
}

// A Flow is one direction of a connection, by the names of its hosts.
type Flow struct{ From, To, Dialer string }

// Network joins hosts, which it knows by name. It is safe for concurrent use.
type Network struct {
	mu          sync.Mutex // also guards every Process, listener and connection
	conditions  Conditions
	random      *rand.Rand
	cuts        []*func(Flow) bool
	impairments []*impairment
	hosts       map[string]*host
	listeners   map[string]*listener // by address
	conns       map[*conn]bool
	// healed is closed, and replaced, whenever more may pass than before.
	healed chan struct{}
	closed bool
	losses []Loss
}

// A Loss is a write that had to be sent again. It held up all that followed it on its connection.
type Loss struct {
	Flow
	Written, Arrived time.Time
}

// Losses returns those so far.
func (n *Network) Losses() []Loss {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.losses)
}

type host struct {
	name string
	ip   netip.Addr
	// off hosts answer nothing, not even with a refusal.
	off bool
}

// New returns an empty network. The seed fixes its delays.
func New(conditions Conditions, seed uint64) *Network {
	return &Network{
		conditions: conditions, random: rand.New(rand.NewPCG(seed, 0)), healed: make(chan struct{}),
		hosts: map[string]*host{}, listeners: map[string]*listener{}, conns: map[*conn]bool{},
	}
}

// Cut holds back the flows that match, until heal is called.
func (n *Network) Cut(matches func(Flow) bool) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts = append(n.cuts, &matches)
	n.reroute()
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.cuts = slices.DeleteFunc(n.cuts, func(cut *func(Flow) bool) bool { return cut == &matches })
		n.reroute()
	}
}

// Between matches the flows from any of some hosts to any of the others, and back.
func Between(some, others []string) func(Flow) bool {
	return func(f Flow) bool {
		return slices.Contains(some, f.From) && slices.Contains(others, f.To) || slices.Contains(others, f.From) && slices.Contains(some, f.To)
	}
}

// Touching matches every flow from or to any of the hosts.
func Touching(hosts ...string) func(Flow) bool {
	return func(f Flow) bool { return slices.Contains(hosts, f.From) != slices.Contains(hosts, f.To) }
}

// Close ends every connection and listener.
func (n *Network) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for c := range n.conns {
		c.close()
	}
	for _, l := range n.listeners {
		l.close()
	}
	n.closed = true
	n.reroute() // A dial to a host that is off would wait for ever.
}

func (n *Network) isCut(f Flow) bool {
	return slices.ContainsFunc(n.cuts, func(matches *func(Flow) bool) bool { return (*matches)(f) })
}

// reroute applies a change in the cuts to every connection, and has every dialer try again.
func (n *Network) reroute() {
	for c := range n.conns {
		c.hold(n.isCut(c.inbound) || c.jammedBy != nil)
	}
	close(n.healed)
	n.healed = make(chan struct{})
}

// trip draws how long one packet takes.
func (n *Network) trip() time.Duration {
	trip := time.Duration(float64(n.conditions.RoundTrip) * (0.5 + n.random.Float64()/10))
	if n.random.Float64() < n.conditions.Loss {
		trip += retransmission
	}
	return trip
}

// A Process owns sockets on one host, from its start until it is killed.
type Process struct {
	// ByteTime, if set before it dials, is how long each of its connections takes to send a byte.
	ByteTime time.Duration

	network *Network
	host    *host
	dead    bool
}

// Start begins a process on a host, which is created or switched on if need be.
func (n *Network) Start(name string) *Process {
	n.mu.Lock()
	defer n.mu.Unlock()
	h := n.hosts[name]
	if h == nil {
		number := len(n.hosts) + 1
		h = &host{name: name, ip: netip.AddrFrom4([4]byte{10, 0, byte(number >> 8), byte(number)})}
		n.hosts[name] = h
	}
	if h.off {
		h.off = false
		for c := range n.conns {
			if c.peer.process.host == h && c.peer.vanished {
				c.resetIn(time.Duration(n.random.Int64N(int64(keepAlive))))
			}
		}
		n.reroute()
	}
	return &Process{network: n, host: h}
}

// Kill closes the process's sockets, as a kernel does. What it has written is still delivered.
func (p *Process) Kill() { p.end(false) }

// PowerOff silences the host. Its peers learn nothing until it is started again.
func (p *Process) PowerOff() { p.end(true) }

func (p *Process) end(powerOff bool) {
	n := p.network
	n.mu.Lock()
	defer n.mu.Unlock()
	p.dead, p.host.off = true, p.host.off || powerOff
	for c := range n.conns {
		if c.process == p && powerOff {
			c.vanish()
		} else if c.process == p {
			c.close()
		}
	}
	for _, l := range n.listeners {
		if l.process == p {
			l.close()
		}
	}
}

// Dial connects to HOST:PORT, where the host is given by name.
func (p *Process) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	for {
		c, trip, healed, err := p.connect(address)
		var answered <-chan time.Time
		if healed == nil {
			answered = time.After(trip)
		}
		select {
		case <-healed:
			continue
		case <-answered:
		case <-ctx.Done():
			if err = ctx.Err(); c != nil {
				c.Close()
			}
		}
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
		}
		return c, nil
	}
}

// connect gives the outcome that a dial has after a round trip, or else the channel to wait on.
func (p *Process) connect(address string) (_ *conn, roundTrip time.Duration, healed <-chan struct{}, err error) {
	n := p.network
	n.mu.Lock()
	defer n.mu.Unlock()
	name, _, _ := net.SplitHostPort(address) // No host has the empty name.
	out, back := Flow{From: p.host.name, To: name, Dialer: p.host.name}, Flow{From: name, To: p.host.name, Dialer: p.host.name}
	roundTrip = max(n.trip()+n.trip(), time.Microsecond)
	switch h, l := n.hosts[name], n.listeners[address]; {
	case p.dead || n.closed:
		return nil, roundTrip, nil, net.ErrClosed
	case h != nil && h.off, n.isCut(out), n.isCut(back):
		return nil, 0, n.healed, nil
	case l == nil:
		return nil, roundTrip, nil, syscall.ECONNREFUSED
	default:
		near, far := newConn(p, back), newConn(l.process, out)
		near.peer, far.peer = far, near
		l.backlog = append(l.backlog, far)
		l.ready.Signal()
		return near, roundTrip, nil, nil
	}
}

// Listen accepts what is dialled to an address on the process's own host.
func (p *Process) Listen(address string) net.Listener {
	n := p.network
	n.mu.Lock()
	defer n.mu.Unlock()
	l := &listener{process: p, address: address, ready: sync.NewCond(&n.mu)}
	n.listeners[address] = l
	return l
}

func (p *Process) addr() net.Addr { return &net.TCPAddr{IP: p.host.ip.AsSlice(), Port: 1} }

type listener struct {
	process *Process
	address string
	ready   *sync.Cond
	backlog []*conn
	closed  bool
}

func (l *listener) Accept() (net.Conn, error) {
	l.ready.L.Lock()
	defer l.ready.L.Unlock()
	for len(l.backlog) == 0 && !l.closed {
		l.ready.Wait()
	}
	if l.closed {
		return nil, net.ErrClosed
	}
	c := l.backlog[0]
	l.backlog = l.backlog[1:]
	return c, nil
}

func (l *listener) Addr() net.Addr { return l.process.addr() }

func (l *listener) Close() error {
	l.ready.L.Lock()
	defer l.ready.L.Unlock()
	l.close()
	return nil
}

func (l *listener) close() {
	if !l.closed {
		l.closed = true
		delete(l.process.network.listeners, l.address)
		for _, c := range l.backlog {
			c.close()
		}
		l.ready.Broadcast()
	}
}
