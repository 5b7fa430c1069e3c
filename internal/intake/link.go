package intake

import (
	"encoding/binary"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/identity"
	"github.com/quorvet/quorvet/internal/shard"
	"github.com/quorvet/quorvet/internal/wire"
)

// link is one collector's frame connection.
type link struct {
	*Intake
	conn net.Conn
	who  identity.Identity
	// id and meter were looked up at this revision of the assignments.
	id       atomic.Uint32
	meter    *meter
	revision uint64
	// owed says that a Status is due, and spare that the collector's reports go elsewhere.
	owed, spare atomic.Bool
	// sending guards the write deadline.
	sending sync.Mutex
	asked   questions
}

// ServeLink speaks wire.ReportProtocol with a collector until the connection ends, and closes it.
func (in *Intake) ServeLink(conn net.Conn, who identity.Identity) {
	in.links.Add(1)
	defer in.links.Add(-1)
	defer conn.Close()
	l := &link{Intake: in, conn: conn, who: who}

	c, refusal := l.caller()
	if refusal != nil {
		l.refuse(refusal)
		return
	}
	in.Shard.Hear(c.id)
	in.polling(c, 0)
	l.sendStatus()
	defer in.directory.add(c.id, l)()
	for limit := wire.MaxReportSize(c.mostLines()); ; {
		var err error
		if limit, err = l.serveFrame(limit); err != nil {
			if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
				l.refuse(in.answered(refusal))
			}
			return
		}
	}
}

// caller is recognise, less the look-ups by name while their answers cannot have changed.
func (l *link) caller() (caller, *wire.Refusal) {
	if head := l.Head(); l.meter != nil && l.revision == head.Revision && l.Ready() && !head.IsRevoked(l.who) {
		return caller{id: l.id.Load(), head: head, meter: l.meter}, nil
	}
	c, refusal := l.recognise(l.who)
	if refusal == nil {
		l.id.Store(c.id)
		if l.meter, l.revision = c.meter, c.head.Revision; c.retired {
			l.meter = nil // Its leave ends with no new revision.
		}
	}
	return c, refusal
}

// serveFrame reads and answers a frame of at most limit bytes, and returns the
// limit for the next. An error ends the link.
func (l *link) serveFrame(limit int) (int, error) {
	// This fails on a connection that is closed, whose buffer may still hold frames.
	if err := l.conn.SetReadDeadline(time.Now().Add(wire.IdleTimeout)); err != nil {
		return 0, err
	}
	kind, body, err := wire.ReadFrame(l.conn, limit)
	if errors.Is(err, wire.ErrTooLarge) {
		return 0, wire.Refuse(0, http.StatusRequestEntityTooLarge, "%v", err)
	} else if err != nil {
		return 0, err
	}
	c, refusal := l.caller()
	if refusal != nil {
		return 0, refusal
	}
	price := cost(len(body), limit)
	if kind == wire.KindFetch {
		price = largest
	}
	// One link cannot run up a window's debt, but a stream of new ones could.
	if c.meter.Tokens() < -perWindow {
		return 0, tooManyRequests()
	}

	acknowledge := kind != wire.KindFetch
	l.spare.Store(kind == wire.KindSparePing)
	switch kind {
	case wire.KindReport, wire.KindCopy:
		taken := l.Shard.Taken(c.id)
		if err = l.take(c, body); l.Shard.Taken(c.id) > taken {
			price = 0 // There is one for each window, and an outage's backlog must not delay the next.
			acknowledge = kind == wire.KindReport
		}
	case wire.KindRehearsal:
		err = l.rehearse(c, body)
	case wire.KindHandover:
		acknowledge, price, err = false, max(price, largest/4), l.handOver(c, body)
	case wire.KindSparePing:
	case wire.KindPing:
		l.Shard.Hear(c.id)
		l.seen(c)
		if windows, n := binary.Uvarint(body); n > 0 {
			l.polling(c, windows)
		}
	case wire.KindFetch:
		l.seen(c)
		var frame []byte
		if frame, err = l.assignments.frame(c); err == nil {
			l.send(frame)
		}
	default:
		err = wire.Refuse(0, http.StatusBadRequest, "unknown frame kind %d", kind)
	}
	if acknowledge {
		l.statuses.owe(l)
	}
	if err == nil && price > 0 {
		// A collector over its rate is read more slowly, which loses nothing.
		time.Sleep(c.meter.ReserveN(time.Now(), price).Delay())
	}
	return wire.MaxReportSize(c.mostLines()), err
}

func (l *link) take(c caller, body []byte) error {
	epoch, window, findings, err := wire.SplitReport(body)
	if err != nil {
		return wire.Refuse(0, http.StatusBadRequest, "%v", err)
	}
	refusal := l.answered(l.Shard.Take(c.id, shard.Key{Window: window, Epoch: epoch}, findings))
	if refusal != nil && refusal.Code != http.StatusConflict {
		l.refuse(refusal)
	}
	return nil
}

func (l *link) refuse(refusal *wire.Refusal) { l.send(wire.Frame(wire.KindRefusal, refusal.Encode())) }

// send closes a connection that does not take the frame in time, which ends its reader.
func (l *link) send(frame []byte) {
	l.sending.Lock()
	defer l.sending.Unlock()
	_ = l.conn.SetWriteDeadline(time.Now().Add(2 * wire.LinkTimeout))
	if _, err := l.conn.Write(frame); err != nil {
		l.conn.Close()
	}
	_ = l.conn.SetWriteDeadline(time.Time{}) // Left to expire, it would wake a thread.
}
