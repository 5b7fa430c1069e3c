// Package door is an aggregator's one listening socket. It completes TLS
// handshakes at a pace that leaves the processor to the windows, and limits
// what any one collector or stranger can hold open.
package door

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/clock"
	"github.com/quorvet/quorvet/internal/identity"
)

// handshakeTimeout is allowed for the client's hello, and again once the handshake has had its turn.
const handshakeTimeout = 10 * time.Second

// Route is where the connections of one ALPN protocol go.
type Route struct {
	Protocol string
	// Role, if set, is the only role of certificate that may enter.
	Role identity.Role
	// Open, if set, is asked before any key exchange. Collectors redial often,
	// so turning them away must be cheap.
	Open func() bool
	// Serve takes over the connection. who is zero if there was no certificate.
	Serve func(conn net.Conn, who identity.Identity)
}

// Config describes a door. A client that names no protocol takes the first route.
type Config struct {
	Credentials *identity.Credentials
	Routes      []Route
	// Window is the cluster's. A collector may connect a few times in each.
	Window time.Duration
	// Refused is told of each connection that is turned away, with a short fixed reason.
	Refused func(reason string)
	Logger  *slog.Logger
}

type door struct {
	Config
	lanes  []*lane // by route
	slow   *lane
	guests *guests
}

// Serve accepts connections until ctx ends, and then closes the listener and all of them.
func Serve(ctx context.Context, listener net.Listener, config Config) {
	d := &door{Config: config, slow: newSlowLane(), guests: newGuests(config.Window)}
	var protocols []string
	for _, route := range config.Routes {
		d.lanes = append(d.lanes, newLane())
		protocols = append(protocols, route.Protocol)
	}
	server := config.Credentials.ServerTLS(protocols...)
	defer d.guests.closeAll()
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
		c := &conn{Conn: socket, guests: d.guests, debtor: debtor{source: source.Addr()}}
		if !d.guests.arrive(c) {
			d.Refused("crowded")
			socket.Close()
			continue
		}
		go d.greet(c, server)
	}
}

var (
	errClosed = errors.New("closed")
	errBusy   = errors.New("busy")
	errFull   = errors.New("out_of_files")
	errNoisy  = errors.New("noisy_address")
)

func (d *door) greet(c *conn, server *tls.Config) {
	spent := false
	secure := tls.Server(c, &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			c.route = max(0, slices.IndexFunc(d.Routes, func(r Route) bool { return slices.Contains(hello.SupportedProtos, r.Protocol) }))
			if open := d.Routes[c.route].Open; open != nil && !open() {
				return nil, errClosed
			}
			if d.Routes[c.route].Role == identity.Collector && !d.guests.roomForCollector() {
				return nil, errFull
			}
			lane, full := d.lanes[c.route], errBusy
			if !d.guests.inCredit(c.debtor) {
				lane, full = d.slow, errNoisy
			}
			began := time.Now()
			if !c.enter(lane) {
				return nil, full
			}
			_ = c.SetDeadline(time.Now().Add(handshakeTimeout))
			// A client that gives up after a long wait for its turn is not to blame.
			spent = time.Since(began) < time.Second
			return server, nil
		},
	})
	_ = c.SetDeadline(time.Now().Add(handshakeTimeout))
	err := secure.Handshake()
	c.leaveLane()
	_ = c.SetDeadline(time.Time{})

	who, known := identity.Peer(secure.ConnectionState())
	refusal := ""
	switch role := d.Routes[c.route].Role; {
	case errors.Is(err, errClosed), errors.Is(err, errBusy), errors.Is(err, errNoisy), errors.Is(err, errFull):
		refusal = err.Error()
	case err != nil:
		refusal = "handshake"
	case role != "" && who.Role != role:
		refusal = "role"
	case known && !d.guests.identify(c, who):
		refusal = "too_often"
	}
	if good := known && refusal == ""; good || spent {
		d.guests.settle(c.debtor, good)
	}
	if refusal != "" {
		d.Refused(refusal)
		c.Close()
		return
	}
	// A new goroutine, since the handshake has grown this one's stack for good.
	go d.Routes[c.route].Serve(secure, who)
}
