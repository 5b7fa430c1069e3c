// Package listener is an aggregator's one listening socket. It completes TLS
// handshakes at a pace that leaves the processor to the windows, and limits
// what any one collector or unauthenticated caller can hold open or make it compute.
//
// Callers with no credential yet get:
//
//   - 8,192 connections in all. When those are taken, one that has been idle for 0.25 s makes way.
//   - 10 s for a handshake, with 16 KiB for its hello and 4 KiB for the rest, certificates included.
//   - 16 failed handshakes an address, then one every 2 s. Beyond that, all share 100 a second.
//   - 128 HTTPS requests an address, then 4 a second. Beyond that, all share 200 a second.
//
// Near its limit of open files, an aggregator closes collectors' spare links to make room for first links.
package listener

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// Route is where the connections of one ALPN protocol go.
type Route struct {
	Protocol string
	// Role, if set, is the only role of certificate that may enter. A route without one is charged as HTTP.
	Role principal.Role
	// Open, if set, keeps handshakes waiting while it is false. Waiting costs
	// nothing, whereas a fleet that is turned away comes back, again and again.
	Open func() bool
	// Soon, if set, lets all but spare links shake hands while it is true, although the route is not open. Serve then has to wait.
	Soon func() bool
	// Hold, if set, keeps the handshakes of spare links waiting while it is true.
	Hold func() bool
	// Greet, if set, is called just before a client's hello is answered. WithConn applies its result.
	Greet func() func(context.Context) context.Context
	// Resume lets clients resume sessions that began at this aggregator.
	Resume bool
	// Serve takes over the connection. who is zero if there was no certificate.
	Serve func(conn net.Conn, who principal.Identity)
}

// Config describes a listener. A client that names no protocol takes the first route.
type Config struct {
	Credentials *identity.Credentials
	Routes      []Route
	// Instead, if set, may return a configuration to use in place of the cluster's, on a route that carries HTTP.
	Instead func(*tls.ClientHelloInfo) *tls.Config
	// Window is the cluster's. A collector may connect a few times in each.
	Window time.Duration
	// Lag is how long after its end a window closes.
	Lag time.Duration
	// LargestReport, if set, returns the size of the largest binary report. Taking one never waits.
	LargestReport func() int
	// SinceClose, if set, returns how long ago the last window closed.
	SinceClose func() time.Duration
	// Busy, if set, says that a window needs the processor. Handshakes then wait for the shared budget.
	Busy func() bool
	// KeysReplaced, if set, receives when some collectors' keys have stopped being valid.
	KeysReplaced <-chan struct{}
	// Sockets, if set, is shared with what this process dials.
	Sockets *Sockets
	// Refused is told of each connection that is turned away, with a short fixed reason.
	Refused func(reason string)
	Logger  *slog.Logger
}

type server struct {
	Config
	lanes       []*lane       // by route
	servers     []*tls.Config // by route
	slow        *lane
	connections *connections
	// poller starts it when the first real socket needs it.
	poller func() *poller
	// background is for the work that no window waits for.
	budget, background *budget
}

// Serve accepts connections until ctx ends, and then closes the listener and all of them.
func Serve(ctx context.Context, listener net.Listener, config Config) {
	d := &server{Config: config, slow: newSlowLane(), budget: newBudget(config.Window), background: newBackgroundBudget(), connections: newConnections(config.Window, cmp.Or(config.Sockets, NewSockets()))}
	d.budget.schedule.Lag = config.Lag
	d.poller = sync.OnceValue(func() *poller { return startPoller(ctx, d.pollPause) })
	var protocols []string
	for _, route := range config.Routes {
		protocols = append(protocols, route.Protocol)
	}
	for _, route := range config.Routes {
		server := config.Credentials.ServerTLS(protocols...)
		if route.Resume {
			server = config.Credentials.ResumingTLS(route.Protocol)
		}
		d.lanes, d.servers = append(d.lanes, newLane()), append(d.servers, server)
	}
	go d.closeReplaced(ctx)
	defer d.connections.closeAll()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			if ctx.Err() == nil {
				d.Logger.Warn("cannot accept a connection", "error", err)
			}
			_ = clock.Sleep(ctx, 100*time.Millisecond)
			continue
		}
		source, _ := netip.ParseAddrPort(socket.RemoteAddr().String())
		c := &conn{Conn: socket, connections: d.connections, debtor: debtor{source: source.Addr()}}
		if !d.connections.arrive(c) {
			d.Refused("crowded")
			socket.Close()
			continue
		}
		c.tariff.Store(&tariff{budget: d.budget, account: new(account), allowance: func() time.Duration { return baseAllowance }})
		go d.greet(c)
	}
}
