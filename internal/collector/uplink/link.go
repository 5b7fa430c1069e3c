package uplink

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

const (
	// connectTimeout is short because TCP's own retries back off for too long.
	connectTimeout = 3 * time.Second
	// handshakeTimeout is long because an aggregator that is slow here is working
	// through a whole fleet's handshakes, and starting again would add to them.
	handshakeTimeout = 20 * time.Second
	// maxFrame bounds a compressed assignment.
	maxFrame = 256 << 20
)

// errHandshake marks a failure that cost the aggregator some work.
var errHandshake = errors.New("handshake")

var (
	pingFrame      = wire.Frame(wire.KindPing, nil)
	sparePingFrame = wire.Frame(wire.KindSparePing, nil)
	fetchFrame     = wire.Frame(wire.KindFetch, nil)
)

// A link is one connection. Its route's goroutine reads it, and a goroutine
// that lives only while there is something to write writes it, so a stuck link
// holds up nothing else. Silence ends it through the read deadline.
type link struct {
	route *route
	// aggregator is the name in its certificate.
	aggregator string
	conn       *tls.Conn
	socket     *socket
	mu         *sync.Mutex // the Uplink's
	began      time.Time
	// reopened says that it follows another link on its connection.
	reopened bool
	// deposited are the windows on which its aggregator had the collector's reports then.
	deposited []int64
	// parked is when it ended and kept its connection, and othersOut its aggregator's last word since.
	parked    time.Time
	othersOut wire.OthersOut

	queue    [][]byte
	writing  bool
	replaced bool          // another link has taken its connection
	awaiting bool          // an answer is due, and the read deadline is set
	unheard  bool          // no link had answered a report in time, and this one has not since
	patience time.Duration // for an answer
	ping     *time.Timer
	written  time.Time // when a frame that calls for an answer was last queued
	copied   time.Time // when a copy last was
	asked    time.Time // when a frame last began a wait for an answer
	answers  int       // Statuses so far
	// allHeard says that KindAllHeard has come ahead of the next Status, and arrived that the last copy has reached a live aggregator.
	allHeard, arrived bool

	decided   int64   // the aggregator's
	covered   int64   // by the faults of its next Status
	requested int64   // the newest window that it has asked for
	revision  uint64  // the aggregator's
	refused   []int64 // the windows to send again at the next Status
	offsets   offsets

	behind    time.Time // since when its revision has been older than lacked
	lacked    uint64    // the assignment's revision then
	consulted uint64    // the last revision that consult asked for

	resumed time.Time // when its aggregator last said that an outage had ended
	pulled  int64     // the window of a pull that waits for a held report, or 0

	welcomed    bool        // its aggregator takes an About
	told        *wire.About // the last that it has carried
	configID    string      // of the metric config that its aggregator has for this collector
	configAsked bool
}

// connect runs one connection from its dial to its end, and returns why it ended.
func (u *Uplink) connect(ctx context.Context, r *route, spare bool) error {
	dialCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	raw, err := u.config.Dial(dialCtx, "tcp", r.address)
	cancel()
	if err != nil {
		return err
	}
	// Closing TLS would write, and might block.
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()

	socket := &socket{Conn: raw, told: func(word byte) { u.told(r, word) }}
	conn, err := u.handshake(r, socket, spare && !u.overtakeFirst(ctx, r))
	if remote, ok := errors.AsType[*net.OpError](err); ok && remote.Op == "remote error" {
		return fmt.Errorf("%w: turned away, as happens while an aggregator starts or is busy: %w", errHandshake, err)
	} else if err != nil {
		return fmt.Errorf("%w: %w", errHandshake, err)
	}
	for l := (&link{route: r, conn: conn, socket: socket, mu: &u.mu, began: time.Now()}); l != nil; l = u.awaitReopening(l, err) {
		err = u.read(ctx, l)
	}
	return err
}

// read takes a link's frames, and returns why it ended.
func (u *Uplink) read(ctx context.Context, l *link) error {
	r, conn := l.route, l.conn
	server := conn.ConnectionState().PeerCertificates[0]
	l.aggregator = server.Subject.CommonName
	l.ping = time.AfterFunc(time.Hour, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if r.link == l {
			l.ping.Reset(u.keepAlive(l))
		}
	})
	defer l.ping.Stop()
	for {
		kind, body, err := wire.ReadFrame(conn, maxFrame)
		if err != nil {
			return err
		}
		// Nothing is sent before the first frame. An aggregator can be removed at any time, and answer at another's address.
		if credentials, certified := u.config.Credentials.(*identity.Credentials); certified {
			if err := credentials.CheckDistrust(server); err != nil {
				return err
			}
		}
		if err := u.receive(ctx, l, kind, body); err != nil {
			return err
		}
	}
}

// handshake leaves a read deadline in place for the first Status.
func (u *Uplink) handshake(r *route, raw net.Conn, spare bool) (*tls.Conn, error) {
	config := u.config.Credentials.ClientTLS(wire.ReportProtocol)
	if config.NextProtos = append(config.NextProtos, wire.QueueHint, wire.PrefaceHint); spare {
		config.NextProtos = append(config.NextProtos, wire.SpareHint)
	}
	slot := r.offerTicket(config)
	conn := tls.Client(raw, config)
	if err := raw.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	// A handshake needs a deep stack, which a goroutine of its own gives back.
	done := make(chan error, 1)
	go func() { done <- conn.Handshake() }()
	if err := <-done; err != nil {
		return nil, err
	}
	state := conn.ConnectionState()
	slot.resumed = state.DidResume // A ticket is not read before the first frame is.
	if state.NegotiatedProtocol != wire.ReportProtocol {
		return nil, fmt.Errorf("the server does not speak %s", wire.ReportProtocol)
	}
	return conn, raw.SetWriteDeadline(time.Time{})
}

// send queues a frame that calls for an answer. The caller holds the lock.
func (l *link) send(frame []byte) {
	if !l.awaiting && !l.replaced {
		l.asked = time.Now()
		l.await(true)
	}
	l.written = time.Now()
	l.enqueue(frame)
}

// enqueue queues a frame that gets no Status, and so does not put off the next ping. The caller holds the lock.
func (l *link) enqueue(frame []byte) {
	if l.replaced {
		return
	}
	l.queue = append(l.queue, frame)
	if !l.writing {
		l.writing = true
		go l.flush()
	}
}

// await starts or stops the wait for an answer.
func (l *link) await(due bool) {
	var deadline time.Time
	if l.awaiting = due; due {
		deadline = time.Now().Add(l.patience)
	}
	_ = l.conn.SetReadDeadline(deadline) // It fails only if the next read will.
}

func (l *link) flush() {
	for {
		l.mu.Lock()
		frames := l.queue
		l.queue, l.writing = nil, len(frames) > 0
		l.mu.Unlock()
		if len(frames) == 0 {
			return
		}
		for _, frame := range frames {
			if err := l.socket.writeFrame(l.conn, frame); err != nil {
				_ = l.socket.Close()
				return
			}
		}
	}
}
