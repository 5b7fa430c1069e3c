package ingest

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// link is one collector's frame connection.
type link struct {
	*Server
	conn net.Conn
	who  principal.Identity
	// resume is serve, as a value that is made only once.
	resume func()
	// id and meter were looked up at this revision of the assignments.
	id       atomic.Uint32
	meter    *meter
	revision uint64
	// limit is the size of the largest frame that it may send.
	limit    int
	listedAs uint32
	// retired says that the link has ended, and closed that it no longer has its connection either.
	retired, closed atomic.Bool
	// newest is the last window of which it has carried a report that is held, or that found no room or came too late.
	newest atomic.Int64
	pulls  pulls
	// fetched is closed once the last fetch has been answered. It is nil before the first.
	fetched chan struct{}
	// leavers and doubts have come for the next report.
	leavers wire.Leavers
	doubts  []byte
	// owed says that a Status is due, and spare that the collector's reports go elsewhere.
	owed, spare atomic.Bool
	// sending guards the write deadline.
	sending sync.Mutex
	asked   questions
	whys    whys
	facts   toldFacts
	// tipping says that a frame of tips is being written.
	tipping atomic.Bool
	// describes says that the collector wants a KindWelcome, and welcomed is the config that the last one named.
	describes atomic.Bool
	welcomed  string
	// deposits is the flag wire.Deposits.
	deposits atomic.Bool
}

// idler is a connection that needs no goroutine while it waits. See the listener's frames.
type idler interface {
	Idle(resume func()) bool
}

// ServeLink speaks wire.ReportProtocol with a collector until the connection ends, and closes it. It may return sooner.
func (in *Server) ServeLink(conn net.Conn, who principal.Identity) {
	l := &link{Server: in, conn: conn, who: who}
	l.resume = l.serve
	c, refusal := l.caller()
	if refusal != nil {
		l.refuse(refusal)
		conn.Close()
		return
	}
	in.links.Add(1)
	in.Reports.Hear(c.id)
	in.polling(c, 0)
	hinted, ok := conn.(interface{ Prefaced() bool })
	prefaced := ok && hinted.Prefaced()
	l.noteLink(c, prefaced)
	if prefaced {
		l.sendStatus()
	} else {
		l.writeStatus(nil)
	}
	l.limit, l.listedAs = wire.MaxReportSize(c.mostLines()), c.id
	in.directory.add(l)
	_ = l.expect() // If it fails, so will the read.
	l.serve()
}

// expect sets the deadline for the next frame.
func (l *link) expect() error { return l.conn.SetReadDeadline(time.Now().Add(wire.IdleTimeout)) }

// serve answers frames until the link ends or is idle.
func (l *link) serve() {
	for idler, parks := l.conn.(idler); !parks || !idler.Idle(l.resume); {
		// A connection that is closed takes no deadline, although its buffer may still hold frames.
		if err := cmp.Or(l.serveFrame(), l.expect()); err != nil {
			l.end(err)
			return
		}
	}
}

var errReopened = errors.New("a new link follows on this connection")

func (l *link) end(why error) {
	if l.closed.Store(true); errors.Is(why, errReopened) {
		go l.ServeLink(l.conn, l.who)
		return
	}
	if refusal, ok := errors.AsType[*wire.Refusal](why); ok {
		l.refuse(l.answered(refusal))
	}
	l.conn.Close()
	l.retire()
}

// retire reports whether the link was still open.
func (l *link) retire() bool {
	if l.retired.Swap(true) {
		return false
	}
	l.directory.remove(l)
	l.links.Add(-1)
	return true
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

// serveFrame reads and answers a frame. An error ends the link.
func (l *link) serveFrame() error {
	kind, body, err := wire.ReadFrameWithRoom(l.conn, l.limit, l.asked.room)
	if errors.Is(err, wire.ErrTooLarge) {
		return wire.Refuse(0, http.StatusRequestEntityTooLarge, "%v", err)
	} else if err != nil {
		return err
	}
	c, refusal := l.caller()
	switch retired := l.retired.Load(); {
	case retired && kind == wire.KindReopen:
		return errReopened
	case retired && kind == wire.KindDeposit:
		return l.takeDeposit(body)
	case retired:
		return nil // The collector sent it before it knew, and keeps its reports.
	case refusal != nil && refusal.Code == http.StatusServiceUnavailable:
		l.Answered(refusal.Code)
		l.sendAway()
		return nil
	case refusal != nil:
		return refusal
	}
	price := cost(len(body)+len(l.doubts), l.limit)
	if kind == wire.KindFetch {
		price = largest
	}
	// One link cannot run up a window's debt, but a stream of new ones could.
	if c.meter.Tokens() < -perWindow {
		return tooManyRequests()
	}

	handling, known := frameKinds[kind]
	if !known {
		return wire.Refuse(0, http.StatusBadRequest, "unknown frame kind %d", kind)
	}
	if refusal := l.handle(c, handling, body); refusal != nil {
		return refusal
	}

	acknowledge := kind != wire.KindFetch
	if kind != wire.KindLeavers && kind != wire.KindDoubts && kind != wire.KindWhy && kind != wire.KindGraph && kind != wire.KindPulled && kind != wire.KindTip && kind != wire.KindAnchors && kind != wire.KindAbout && kind != wire.KindConfig {
		l.spare.Store(kind == wire.KindSparePing)
	}
	if kind == wire.KindReport || kind == wire.KindCopy || kind == wire.KindSparePing {
		l.asked.first.Store(kind == wire.KindReport)
	}
	switch kind {
	case wire.KindReport, wire.KindCopy:
		// An outage's backlog must not delay the next report. So a new one is free, as is
		// one that is held already, if this link has yet to carry it: an older collector sends them all on each.
		// Nor can a collector know that another link has been quicker, or that this aggregator lags.
		taken, newest := l.Reports.Taken(c.id), l.newest.Load()
		if err = l.take(c, kind, body); l.Reports.Taken(c.id) > taken {
			price, acknowledge = 0, kind == wire.KindReport
		} else if l.newest.Load() > newest {
			price = 0
		}
	case wire.KindPulled:
		window := l.pullAnswered()
		if acknowledge = false; window != 0 {
			price = 0
		}
		if len(body) > 0 {
			err = l.take(c, kind, body)
		} else {
			l.Reports.TakeNone(c.id, window)
		}
	case wire.KindLeavers:
		acknowledge = false
		price, err = l.takeLeavers(body, price)
	case wire.KindDoubts:
		if l.doubts == nil { // Its report pays for it.
			price = 0
		}
		acknowledge, l.doubts = false, body
	case wire.KindWarmupReport:
		err = l.takeWarmupReport(c, body)
	case wire.KindAnchors:
		acknowledge, price = false, max(price, largest/4)
		l.asked.unanswered.Store(0)
	case wire.KindGraph:
		err = l.answerGraph(c, body)
		fallthrough
	case wire.KindWhy:
		if acknowledge = false; l.whys.answer() {
			price = 0 // Questions must not slow a collector's reports.
		}
	case wire.KindTip:
		acknowledge, price, err = false, 1, l.takeTips(c, body)
	case wire.KindAbout:
		acknowledge, price = false, 1
		l.Census.Told(c.id, l.Now(), wire.DecodeAbout(body))
	case wire.KindConfig:
		acknowledge, price = false, largest
		l.send(wire.Frame(wire.KindConfig, []byte(c.head.MetricConfigOf(c.id).Text)))
	case wire.KindSparePing:
	case wire.KindPing:
		l.Reports.Hear(c.id)
		l.seen(c)
		if windows, n := binary.Uvarint(body); n > 0 {
			if l.polling(c, windows); len(body) > n && body[n]&wire.WarmsUp != 0 && l.WarmupReports != nil {
				l.WarmupReports.Expect(c.id)
			}
			l.describes.Store(len(body) > n && body[n]&wire.Describes != 0)
			l.facts.mayTrail.Store(len(body) > n && body[n]&wire.ToleratesLag != 0)
			l.deposits.Store(len(body) > n && body[n]&wire.Deposits != 0)
			answersPulls := len(body) > n && body[n]&wire.AnswersPulls != 0
			l.Reports.SetAnswersPulls(c.id, answersPulls)
			l.pulls.hear(answersPulls)
		}
	case wire.KindFetch:
		l.seen(c)
		l.fetch(c, body)
	}
	if acknowledge {
		l.statuses.owe(l)
	}
	if err == nil && price > 0 {
		// A collector over its rate is read more slowly, which loses nothing.
		time.Sleep(c.meter.ReserveN(time.Now(), price).Delay())
	}
	l.limit = wire.MaxReportSize(c.mostLines())
	return err
}

func (l *link) take(c caller, kind wire.Kind, body []byte) error {
	epoch, window, findings, err := wire.SplitReport(body)
	if err != nil {
		return wire.Refuse(0, http.StatusBadRequest, "%v", err)
	}
	findings, malformed := l.lessDoubts(c, window, findings, l.doubts)
	l.doubts = nil
	if malformed != nil {
		l.leavers = nil
		l.refuse(l.answered(malformed))
		return nil
	}
	take := l.Reports.Take
	if kind == wire.KindCopy {
		take = l.Reports.TakeCopy
	}
	if leavers := l.leavers; leavers != nil {
		l.leavers = nil
		take = func(collector uint32, key reports.Key, findings wire.Findings) *wire.Refusal {
			return l.Reports.TakeWithLeavers(collector, key, findings, leavers)
		}
	}
	refusal := l.answered(take(c.id, reports.Key{Window: window, Epoch: epoch}, findings))
	l.noteReport(c, window, findings, refusal)
	schedule := c.head.Schedule
	lately := window > max(c.head.Final, schedule.LastClosed(l.Now())-schedule.ReportLife()) || window > schedule.LastClosed(l.Now())-2*schedule.Horizon() && c.meter.final.Allow()
	// A report for which there is no room is pulled when there is. A refusal would have it sent again at once.
	if quiet := refusal == nil || refusal.Code == http.StatusConflict || refusal.Code == http.StatusTooManyRequests; !quiet {
		l.refuse(refusal)
	} else if refusal == nil || lately {
		l.newest.Store(max(l.newest.Load(), window))
	}
	return nil
}

func (l *link) refuse(refusal *wire.Refusal) { l.send(wire.Frame(wire.KindRefusal, refusal.Encode())) }

// send drops the frame if the link has ended, since another may follow on its connection.
func (l *link) send(frames ...[]byte) {
	l.sending.Lock()
	defer l.sending.Unlock()
	for _, frame := range frames {
		if len(frame) > 0 && !l.retired.Load() {
			l.transmit(frame)
		}
	}
}

// write is send for a link that has ended.
func (l *link) write(frame []byte) {
	l.sending.Lock()
	defer l.sending.Unlock()
	l.transmit(frame)
}

// transmit closes a connection that does not take the frame in time, which ends its reader.
func (l *link) transmit(frame []byte) {
	_ = l.conn.SetWriteDeadline(time.Now().Add(2 * wire.LinkTimeout))
	if _, err := l.conn.Write(frame); err != nil {
		l.conn.Close()
	}
	_ = l.conn.SetWriteDeadline(time.Time{}) // Left to expire, it would wake a thread.
}
