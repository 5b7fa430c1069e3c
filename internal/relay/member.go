package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

const (
	// stalledFor is how long a member may leave out its pings.
	stalledFor = 10 * time.Second
	// busyFor is how long one that pings may take over FullChunk bytes. A new connection would only give it more to read.
	busyFor = time.Minute
	// sendPause gathers small writes into one packet, and bounds what a member's pings can cost.
	sendPause = 20 * time.Millisecond
	// framesAtOnce bounds what a stalled member keeps in memory after the queue has dropped it.
	framesAtOnce = 16
)

var errBehind = errors.New("it is further behind than the queue reaches")

// A member is one collector's connection to one stream.
type member struct {
	// socket is under the TLS, so closing it never waits.
	socket net.Conn
	conn   *tls.Conn
	stream *stream
	// valid says whether its certificate still counts.
	valid func() error
	wake  chan struct{}
	// ping is the last that has not been returned.
	ping atomic.Pointer[[]byte]
	// sent is the place up to which it has been sent all.
	sent uint64
	// opensThrough is that up to which it is sent samples before the KindHeldEnd.
	opensThrough uint64
}

// newConnectPace bounds what a lying member can cost by connecting again and again.
func newConnectPace() *rate.Limiter { return rate.NewLimiter(rate.Every(time.Second), 8) }

// serveMember feeds a connection that has shaken hands, until either side ends it.
func (r *Relay) serveMember(ctx context.Context, socket net.Conn, conn *tls.Conn) error {
	_ = conn.SetReadDeadline(time.Now().Add(stalledFor))
	kind, body, err := wire.ReadFrame(conn, relayed.LargestRequest)
	if err != nil || kind != relayed.KindSubscribe {
		return fmt.Errorf("it did not subscribe: %w", errors.Join(err, errors.ErrUnsupported))
	}
	wanted, err := relayed.DecodeSubscription(body)
	if err != nil {
		return err
	}
	who, _ := identity.Peer(conn.ConnectionState())
	m := &member{socket: socket, conn: conn, valid: r.config.Credentials.Watch(conn.ConnectionState()), wake: make(chan struct{}, 1)}
	opening, err := r.admit(m, who, wanted)
	if err != nil {
		return err
	}
	defer r.dismiss(m, who.Name)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { m.readPings(); cancel(); socket.Close() }()

	if err := m.write(opening.frames); err != nil {
		return err
	}
	if wanted.Version >= relayed.ListsLines {
		if err := m.write(opening.extras); err != nil {
			return err
		}
	}
	if wanted.Version >= relayed.TellsSpells {
		if err := m.write(opening.spells); err != nil {
			return err
		}
	}
	if err := r.sendThrough(m, m.opensThrough); err != nil {
		return err
	}
	if err := m.write(wire.Frame(relayed.KindHeldEnd, nil)); err != nil {
		return err
	}
	return r.keepSending(ctx, m)
}

// admit enters a member in its stream, in place of any earlier connection of the same collector.
func (r *Relay) admit(m *member, who principal.Identity, wanted relayed.Subscription) (*opening, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	pace := r.duty.Load().paces[seat{wanted.StreamID, who.Name}]
	switch {
	case who.Role != principal.Collector || pace == nil:
		return nil, fmt.Errorf("%v is not one that this relay feeds in committee %d", who, wanted.Committee)
	case m.valid() != nil: // The duty may have changed since the handshake.
		return nil, m.valid()
	case !pace.Allow():
		return nil, fmt.Errorf("%v connects too often", who)
	}
	m.stream = r.streams[wanted.StreamID]
	if earlier := m.stream.readers[who.Name]; earlier != nil {
		earlier.socket.Close()
	}
	m.stream.readers[who.Name] = m
	r.commitLocked()
	opening := m.stream.open(r.place, &r.shelf)
	m.sent, m.opensThrough = m.stream.dropped, opening.place
	if wanted.After <= r.place { // A later one is from a run whose journal is gone.
		m.sent = min(max(m.sent, wanted.After), opening.place)
	}
	if wanted.Version >= relayed.ListsLines { // Members share an opening, so it may be older than what this one has had.
		m.opensThrough = max(opening.place, min(wanted.After, r.place))
	}
	return opening, nil
}

func (r *Relay) dismiss(m *member, name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m.stream.readers[name] == m {
		delete(m.stream.readers, name)
	}
}

func (m *member) readPings() {
	for {
		_ = m.conn.SetReadDeadline(time.Now().Add(stalledFor))
		kind, body, err := wire.ReadFrame(m.conn, relayed.LargestRequest)
		if err != nil || kind != relayed.KindPing || m.valid() != nil {
			return
		}
		m.ping.Store(&body)
		signal(m.wake)
		time.Sleep(sendPause)
	}
}

func (r *Relay) keepSending(ctx context.Context, m *member) error {
	for {
		// A ping is returned only behind all that had a place when it was read.
		ping := m.ping.Swap(nil)
		r.mu.Lock()
		through := r.place
		r.mu.Unlock()
		if err := r.sendThrough(m, through); err != nil {
			return err
		}
		if ping != nil {
			if err := m.write(wire.Frame(relayed.KindPing, *ping)); err != nil {
				return err
			}
		}
		time.Sleep(sendPause)
		select {
		case <-ctx.Done():
			return nil
		case <-m.wake:
		}
	}
}

// sendThrough sends a member its frames up to some place.
func (r *Relay) sendThrough(m *member, through uint64) error {
	for m.sent < through {
		var room [framesAtOnce]frame
		r.mu.Lock()
		behind, frames := m.sent < m.stream.dropped, room[:copy(room[:], m.stream.after(m.sent))]
		r.mu.Unlock()
		if behind {
			return errBehind
		}
		var bytes []byte
		m.sent = through
		for i, f := range frames {
			if f.place > through {
				break
			}
			if i == 0 {
				bytes = f.bytes[:len(f.bytes):len(f.bytes)] // All members share it, so to add another makes a copy.
			} else {
				bytes = append(bytes, f.bytes...)
			}
			if i == framesAtOnce-1 || len(bytes) >= relayed.FullChunk {
				m.sent = f.place
				break
			}
		}
		if err := m.write(bytes); err != nil {
			return err
		}
	}
	return nil
}

func (m *member) write(bytes []byte) error {
	for len(bytes) > 0 {
		_ = m.conn.SetWriteDeadline(time.Now().Add(busyFor))
		written, err := m.conn.Write(bytes[:min(len(bytes), relayed.FullChunk)])
		if err != nil {
			return err
		}
		bytes = bytes[written:]
	}
	return nil
}
