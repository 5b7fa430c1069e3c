package listener

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/quiet"
)

// handshakeTimeout is allowed for the client's hello, and again once the handshake has had its turn.
const handshakeTimeout = 10 * time.Second

// A client may send so many bytes up to the end of its hello, and so many more to finish. That leaves room for a
// second hello and a certificate, but not for a long chain, each of whose signatures would be checked.
const (
	helloRoom  = 16 << 10
	finishRoom = 4 << 10
)

var errLongHandshake = errors.New("the handshake is too long")

// A handshake is what is known of one that is under way.
type handshake struct {
	// room is how many more bytes the client may send, and deadline by when.
	room     int
	deadline time.Time
	// hello is what the client has sent, until it is queued.
	hello []byte
	// answered says that the client's answer has had a turn, the last of which came at turnBegan.
	answered  bool
	turnBegan time.Time
}

// expect gives the client some bytes, and handshakeTimeout, for its next step.
func (c *conn) expect(room int) {
	c.handshake.room, c.handshake.deadline = room, time.Now().Add(handshakeTimeout)
	_ = c.SetDeadline(c.handshake.deadline)
}

const httpsHint = "HTTP/1.0 400 Bad Request\r\nContent-Type: text/plain\r\nConnection: close\r\n\r\n" +
	"This is a Quorvet aggregator, which speaks only TLS: use https:// instead of http://.\n"

// A refusal is why a connection is turned away, as Config.Refused is told it.
type refusal string

func (r refusal) Error() string { return string(r) }

// greet shakes hands with a new connection, and passes it to its route.
func (d *server) greet(c *conn) {
	spent := false
	c.handshake, c.slow = new(handshake), d.slow
	secure := tls.Server(c, &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true, // Or each connection would make a key that it never uses.
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			began := time.Now()
			c.idleSince.Store(nil)
			if err := d.queue(c, hello.SupportedProtos); err != nil {
				return nil, err
			}
			c.expect(finishRoom)
			// A client that gives up after a long wait for its turn is not to blame.
			spent = time.Since(began) < time.Second
			if greet := d.Routes[c.route].Greet; greet != nil {
				c.greeting = greet()
			}
			if d.Instead != nil && d.Routes[c.route].Role == "" {
				return cmp.Or(d.Instead(hello), d.servers[c.route]), nil
			}
			return d.servers[c.route], nil
		},
	})
	c.expect(helloRoom)
	c.idleSince.Store(new(time.Now()))
	err := secure.Handshake()
	c.idleSince.Store(new(time.Now()))
	c.endTurn()
	spent, c.handshake = spent || c.handshake.answered, nil

	who, known := identity.Peer(secure.ConnectionState())
	c.valid = d.Credentials.Watch(secure.ConnectionState())
	reason, _ := errors.AsType[refusal](err)
	switch role := d.Routes[c.route].Role; {
	case reason != "":
	case isPlainHTTP(err):
		reason = "plain_http"
		c.hint()
	case err != nil:
		reason = "handshake"
	case role != "" && who.Role != role:
		reason = "role"
	case known && !d.connections.identify(c, who):
		reason = "too_often"
	}
	if good := known && reason == ""; good || spent {
		d.connections.chargeHandshake(c.debtor, good)
	}
	if reason != "" {
		d.Refused(string(reason))
		c.Close()
		return
	}
	_ = c.SetDeadline(time.Time{})
	var served net.Conn = secure
	if d.Routes[c.route].Role == principal.Collector {
		served = d.frames(c, secure)
	} else {
		c.replaceSocket(quiet.Conn)
	}
	c.owed.Store(0)
	c.tariff.Store(d.tariffOf(who, d.Routes[c.route]))
	// A new goroutine, since the handshake has grown this one's stack for good.
	go d.Routes[c.route].Serve(served, who)
}

// tariffOf returns how a connection is charged once its handshake is over. All of
// a collector's connections have one account. An unauthenticated caller has no allowance.
func (d *server) tariffOf(who principal.Identity, route Route) *tariff {
	switch who.Role {
	case principal.Aggregator:
		return nil
	case principal.Collector:
		return &tariff{budget: d.budget, account: d.connections.accountOf(who), allowance: d.collectorAllowance, http: route.Role == ""}
	default:
		return &tariff{budget: d.budget, account: new(account), allowance: func() time.Duration { return 0 }, http: true}
	}
}

func (d *server) collectorAllowance() time.Duration {
	if d.LargestReport == nil {
		return baseAllowance
	}
	return baseAllowance + time.Duration(d.LargestReport())*reportByteAllowance
}

// queue picks the route of a client that has offered some protocols, and waits
// for its turn at the key exchange.
func (d *server) queue(c *conn, protocols []string) error {
	c.route = max(0, slices.IndexFunc(d.Routes, func(r Route) bool { return slices.Contains(protocols, r.Protocol) }))
	route := d.Routes[c.route]
	c.spare, c.prefaced = slices.Contains(protocols, wire.SpareHint), slices.Contains(protocols, wire.PrefaceHint)
	if route.Role == principal.Collector && !d.connections.roomForCollector(c) {
		return refusal("out_of_files")
	}
	early := func() bool { return route.Soon != nil && !c.spare && route.Soon() }
	closed := func() bool { return route.Open != nil && !route.Open() && !early() }
	if route.Role != principal.Aggregator && !d.connections.inCredit(c.debtor) { // That may be a neighbour's doing.
		if c.collector = d.Credentials.PassHolder(protocols); c.collector == "" && route.Resume {
			c.collector = d.Credentials.TicketHolder(offeredTicket(c.handshake.hello))
		}
	}
	c.handshake.hello = nil
	lane, full := d.lanes[c.route], refusal("busy")
	if !d.connections.inCredit(c.debtor) {
		lane, full = d.slow, "noisy_address"
	}
	timeout, began := time.After(laneWait), time.Now()
	var entered bool
	if lane != d.slow && slices.Contains(protocols, wire.QueueHint) {
		over := c.tellOfQueue(closed)
		// To have waited in vain for the route to open is no sign of a rush.
		defer func() { over(!entered && (!closed() || time.Since(began) < laneWait)) }()
	}
	switch {
	case lane == d.slow && closed(): // It would hold up the other routes.
	case c.spare: // It must not keep a turn while the route is closed to it alone.
		entered = lane.enterLast(timeout, func() bool { return closed() || route.Hold != nil && route.Hold() })
	default:
		entered = lane.enter(timeout)
	}
	if entered {
		c.lane, c.turn = lane, lane.begin
	}
	for entered && closed() {
		entered = pause(timeout)
	}
	entered = entered && d.affordHandshake(route)
	switch {
	case closed():
		return refusal("closed")
	case !entered:
		return full
	case c.abandoned():
		return refusal("abandoned")
	}
	return nil
}

// tellOfQueue sends wire.Queued if a handshake's turn is slow to come. The caller
// says when the wait is over, and whether the client is turned away for want of room.
func (c *conn) tellOfQueue(closed func() bool) (over func(full bool)) {
	var once sync.Once
	queued := func() {
		if !closed() {
			_, _ = c.Write([]byte{wire.Queued}) // If it fails, so will the handshake.
		}
	}
	timer := time.AfterFunc(queuedAfter, func() { once.Do(queued) })
	return func(full bool) {
		if timer.Stop(); !full {
			once.Do(func() {}) // Nothing may be written once TLS has begun to answer.
			return
		}
		once.Do(queued)
		_, _ = c.Write([]byte{wire.Full})
	}
}

// affordHandshake waits for the shared budget while a window needs the processor. Nobody
// is known before a handshake, so it has no allowance. Those on peers' routes go first.
func (d *server) affordHandshake(route Route) bool {
	used := handshakeCost
	if route.Role == principal.Aggregator {
		used = 0
	}
	return d.Busy == nil || !d.Busy() || d.budget.wait(used, handshakeCost)
}

func isPlainHTTP(err error) bool {
	record, ok := errors.AsType[tls.RecordHeaderError](err)
	method, _, _ := strings.Cut(string(record.RecordHeader[:]), " ")
	return ok && record.Conn != nil && slices.Contains([]string{"GET", "HEAD", "POST", "PUT", "DELET", "OPTIO", "PATCH"}, method)
}

// hint tells a client of plain HTTP what to do. It reads on for a moment, since
// closing a socket with a request unread resets it, and can lose the answer.
func (c *conn) hint() {
	_ = c.SetDeadline(time.Now().Add(time.Second))
	_, _ = io.WriteString(c, httpsHint)
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok && socket.CloseWrite() == nil {
		_, _ = io.CopyN(io.Discard, c, 64<<10)
	}
}
