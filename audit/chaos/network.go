package chaos

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"
)

// An endpoint is the last byte of an address in a run's own block of loopback.
// Aggregator i is firstAggregator+i, and collector i is firstCollector+i.
// Readers and operators dial from outside the block.
type endpoint int

const (
	outsider        endpoint = 0
	firstAggregator endpoint = 10
	firstCollector  endpoint = 100
)

func aggregatorAt(index int) endpoint { return firstAggregator + endpoint(index) }

func (e endpoint) isAggregator() bool { return e >= firstAggregator && e < firstCollector }

// flow is one direction of one connection.
type flow struct {
	from, to, dialer endpoint
	// log says that the connection carries the replicated log.
	log bool
}

// peerDelay is added between aggregators, which widens the moments inside a commit.
const peerDelay = time.Millisecond

// network is a proxy in front of each aggregator. A partition holds a flow's
// bytes, and delivers them when it heals, as TCP would.
type network struct {
	block [4]byte

	mu         sync.Mutex
	partitions map[*func(flow) bool]bool
	healed     chan struct{} // closed when a partition ends
}

func newNetwork() *network {
	return &network{block: [4]byte{127, byte(64 + rand.N(128)), byte(rand.N(256))}, partitions: map[*func(flow) bool]bool{}, healed: make(chan struct{})}
}

func (n *network) ip(e endpoint) netip.Addr {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.block[3] = byte(e)
	return netip.AddrFrom4(n.block)
}

func (n *network) endpointOf(conn net.Conn) endpoint {
	ip := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	if e := endpoint(ip.As4()[3]); n.ip(e) == ip {
		return e
	}
	return outsider
}

// partition holds the flows that it matches until heal is called.
func (n *network) partition(holds func(flow) bool) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.partitions[&holds] = true
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.partitions, &holds)
		close(n.healed)
		n.healed = make(chan struct{})
	}
}

// pass waits until no partition holds a flow, or ctx ends.
func (n *network) pass(ctx context.Context, f flow) {
	for ctx.Err() == nil {
		n.mu.Lock()
		held, healed := false, n.healed
		for holds := range n.partitions {
			held = held || (*holds)(f)
		}
		n.mu.Unlock()
		if !held {
			return
		}
		select {
		case <-healed:
		case <-ctx.Done():
		}
	}
}

// front starts an aggregator's proxy, which runs until ctx ends, or calls abort. It returns the
// address that others dial, and the one where the aggregator must listen.
func (n *network) front(ctx context.Context, abort context.CancelCauseFunc, index int) (public, private string, err error) {
	self := aggregatorAt(index)
	listener, err := net.Listen("tcp", fmt.Sprint(n.ip(self), ":0"))
	if err != nil {
		return "", "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	// Nothing dials from the private address, so its port stays free while the aggregator is down.
	private = fmt.Sprint(n.ip(self+firstAggregator), ":", listener.Addr().(*net.TCPAddr).Port)
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil { // That would be a fault which the record does not list.
				abort(fmt.Errorf("the proxy of aggregator %d: %w", index, err))
				return
			}
			go n.relay(ctx, conn, self, private)
		}
	}()
	return listener.Addr().String(), private, nil
}

// relay carries one connection, until either end has closed it and the other has been told.
func (n *network) relay(ctx context.Context, caller net.Conn, callee endpoint, private string) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { caller.Close() })
	hello := make([]byte, 4096)
	size, err := caller.Read(hello)
	if err != nil {
		return
	}
	dialer := n.endpointOf(caller)
	there := flow{from: dialer, to: callee, dialer: dialer, log: bytes.Contains(hello[:size], []byte("quorvet-log/"))}
	back := there
	back.from, back.to = callee, dialer

	// A dial that its caller gives up never arrives, as in TCP. Otherwise a long partition would hold a file for each.
	waiting, watched := bufio.NewReader(caller), make(chan struct{})
	go func() {
		defer close(watched)
		if _, err := waiting.Peek(1); err != nil {
			end()
		}
	}()
	n.pass(ctx, there)
	// The caller's own address is kept, since some limits go by address.
	server, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: caller.RemoteAddr().(*net.TCPAddr).IP}}).DialContext(ctx, "tcp", private)
	if err != nil {
		n.pass(ctx, back)
		return
	}
	context.AfterFunc(ctx, func() { server.Close() })
	if _, err := server.Write(hello[:size]); err == nil {
		go func() {
			defer server.Close()
			if <-watched; n.pump(ctx, there, waiting, server) {
				end() // Nobody is left to take what a partition holds back.
			}
		}()
		n.pump(ctx, back, server, caller)
	}
}

// pump copies one flow, and reports whether its sender ended it. That crosses a partition no sooner than its bytes.
func (n *network) pump(ctx context.Context, f flow, from io.Reader, to io.Writer) (hungUp bool) {
	buffer := make([]byte, 16<<10)
	for {
		size, readErr := from.Read(buffer)
		if f.from.isAggregator() && f.to.isAggregator() {
			time.Sleep(peerDelay)
		}
		if n.pass(ctx, f); ctx.Err() != nil {
			return false
		}
		if _, err := to.Write(buffer[:size]); err != nil || readErr != nil {
			return readErr != nil
		}
	}
}
