package relay

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	handshakeTimeout = 3 * time.Second
	// These bound the handshakes that are under way, in all and from one address.
	mostGreeted, mostGreetedFromOne = 1024, 128
	// An address may shake hands so often, which takes about a twentieth of a core. The burst lets a whole fleet return from behind one NAT.
	greetedASecond, greetedAtOnce = 50, 4096
	// mostPaced bounds the addresses whose pace is remembered.
	mostPaced = 1 << 14
)

// serveMembers listens where the duty says, and moves if that changes.
func (r *Relay) serveMembers(ctx context.Context) error {
	var serving sync.WaitGroup
	defer serving.Wait()
	address, stop := "", func() {}
	defer func() { stop() }()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.adopted:
		}
		if r.duty.Load().Address == "" { // It is not in the table, and has no members.
			continue
		}
		if wanted := r.membersAddress(); wanted != address {
			stop()
			serving.Wait()
			listener, err := r.config.Listen("tcp", wanted)
			if err != nil {
				return fmt.Errorf("listen for collectors: %w (change the relay's address in the table, or give --serve)", err)
			}
			r.config.Logger.Info("feeding collectors", "address", listener.Addr().String())
			own, cancel := context.WithCancel(ctx)
			address, stop = wanted, cancel
			serving.Go(func() { r.accept(own, listener) })
		}
	}
}

// membersAddress takes every interface, since the table's host may be a name or be translated. One on loopback is kept to that.
func (r *Relay) membersAddress() string {
	if r.config.Serve != "" {
		return r.config.Serve
	}
	listed := r.duty.Load().Address
	host, port, _ := net.SplitHostPort(listed) // The cluster has checked it.
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return listed
	}
	return ":" + port
}

func (r *Relay) accept(ctx context.Context, listener net.Listener) {
	var members sync.WaitGroup
	defer members.Wait()
	defer listener.Close()
	context.AfterFunc(ctx, func() { listener.Close() })
	config, warning := r.config.Credentials.RelayTLS(relayed.Protocol), rate.Sometimes{Interval: time.Minute}
	var greeted greetings
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			if ctx.Err() == nil {
				warning.Do(func() { r.config.Logger.Warn("cannot accept a connection", "error", err) })
			}
			_ = clock.Sleep(ctx, 100*time.Millisecond) // The loop ends with ctx.
			continue
		}
		from := feed.SenderOf(socket.RemoteAddr().String())
		if !greeted.begin(from) {
			socket.Close()
			continue
		}
		members.Go(func() {
			conn := tls.Server(socket, config)
			_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
			err := conn.HandshakeContext(ctx)
			greeted.end(from)
			// A new goroutine, since the handshake has grown this one's stack.
			members.Go(func() {
				defer socket.Close()
				defer context.AfterFunc(ctx, func() { socket.Close() })()
				if err == nil {
					err = r.serveMember(ctx, socket, conn)
				}
				if err != nil && ctx.Err() == nil {
					r.counts.ended.Add(1)
					r.config.Logger.Debug("a collector's connection ended", "from", socket.RemoteAddr().String(), "error", err)
				}
			})
		})
	}
}

// greetings counts the callers that have proved nothing yet.
type greetings struct {
	mu    sync.Mutex
	from  map[netip.Addr]int
	count int
	paces map[netip.Addr]*rate.Limiter
}

func (g *greetings) begin(from netip.Addr) (room bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	// An address gets more only while it has fewer than are free, so a few cannot take them all.
	if g.from[from] >= min(mostGreetedFromOne, mostGreeted-g.count) {
		return false
	}
	if g.from == nil {
		g.from = map[netip.Addr]int{}
	}
	if g.paces == nil || len(g.paces) == mostPaced {
		g.paces = map[netip.Addr]*rate.Limiter{}
	}
	if g.paces[from] == nil {
		g.paces[from] = rate.NewLimiter(greetedASecond, greetedAtOnce)
	}
	if !g.paces[from].Allow() {
		return false
	}
	g.from[from]++
	g.count++
	return true
}

func (g *greetings) end(from netip.Addr) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.count--
	g.from[from]--
	if g.from[from] == 0 {
		delete(g.from, from)
	}
}
