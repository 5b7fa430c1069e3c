package uplink

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// A parked connection is pinged when it has been silent for probeAfter, and kept for longestSilence at most if that arrives.
	probeAfter, longestSilence = wire.LinkTimeout * 7 / 10, 6 * wire.LinkTimeout
	// believedFor is the least time between two dials of an aggregator that others say is out.
	believedFor = time.Minute
)

// awaitReopening takes a link that has ended. If its aggregator only cannot take reports for now, the connection is kept until it can.
// Meanwhile the route counts as one that has failed and is dialled again, so others take its place. It returns the link that follows, or nil.
func (u *Uplink) awaitReopening(l *link, why error) *link {
	if refusal, ok := errors.AsType[*wire.Refusal](why); !ok || refusal.Code != http.StatusServiceUnavailable {
		return nil
	}
	u.mu.Lock()
	r := l.route
	r.kept, l.parked = l, time.Now()
	u.unlink(r)
	first := r.failures == 0
	r.failures, r.refused, r.queued, r.rebuffed = max(r.failures, 1), true, false, false
	u.mu.Unlock()
	if u.nudge(); first {
		u.warnUnlinked(r, why)
	}
	for {
		kind, body, err := u.readParked(l)
		switch {
		case err != nil:
			return nil
		case kind == wire.KindOthersOut:
			u.hearOthersOut(l, body)
		case kind == wire.KindReopen:
			return u.reopen(l, wire.DecodeWindows(body))
		case kind != wire.KindRefusal:
			return nil
		}
	}
}

// reopen returns the link that follows one on its connection.
func (u *Uplink) reopen(l *link, deposited []int64) *link {
	u.mu.Lock()
	defer u.mu.Unlock()
	l.patience, l.awaiting = handshakeTimeout, false
	l.send(wire.Frame(wire.KindReopen, nil))
	l.replaced = true
	return &link{route: l.route, conn: l.conn, socket: l.socket, mu: l.mu, began: time.Now(), reopened: true, deposited: deposited}
}

func (u *Uplink) hearOthersOut(l *link, out wire.OthersOut) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !bytes.Equal(l.othersOut, out) {
		l.othersOut = out
		u.nudge()
	}
}

// knownOut returns for how much longer a route is not worth a dial, since every aggregator that keeps a connection
// says that this one takes no reports either. It is still tried seldom, so that no word can strand a collector. It needs u.mu.
func (u *Uplink) knownOut(r *route, now time.Time) time.Duration {
	var since time.Time
	for _, other := range u.routes {
		if !other.parked() {
			continue
		}
		if !other.kept.othersOut.Has(r.address) {
			return 0
		}
		since = slices.MaxFunc([]time.Time{since, other.kept.parked, r.dialled}, time.Time.Compare)
	}
	return max(0, since.Add(time.Duration((1+u.luck)*float64(believedFor))).Sub(now))
}

// readParked returns the next frame. In an outage a fleet's dials can keep an aggregator too busy to remind its
// collectors in time. If they hung up then, they would all need handshakes when it matters most. So they stay while its machine answers.
func (u *Uplink) readParked(l *link) (wire.Kind, []byte, error) {
	read := func(patience time.Duration) (wire.Kind, []byte, error) {
		_ = l.conn.SetReadDeadline(time.Now().Add(patience)) // It fails only if the read will.
		return wire.ReadFrame(l.conn, maxFrame)
	}
	for began := time.Now(); ; {
		if kind, body, err := read(probeAfter); !errors.Is(err, os.ErrDeadlineExceeded) {
			return kind, body, err
		}
		u.hearOthersOut(l, nil) // Its last word is out of date.
		u.mu.Lock()
		l.enqueue(sparePingFrame)
		u.mu.Unlock()
		kind, body, err := read(wire.LinkTimeout - probeAfter)
		if !errors.Is(err, os.ErrDeadlineExceeded) || !u.acknowledged(l.socket.Conn) || time.Since(began) >= longestSilence {
			return kind, body, err
		}
	}
}

func (r *route) parked() bool { return r.kept != nil }

// deposit leaves a report with the most preferred aggregator that keeps a connection, unless the outage's end could change what it says.
// A large fleet takes seconds to link again, and the first set need not wait for that. It needs u.mu.
func (u *Uplink) deposit(p *pending) {
	at := slices.IndexFunc(u.routes, (*route).parked)
	if at < 0 || p.held || p.relistOn != nil || p.restsOnProbesSince(u.heardOfAddressesLocked()) || !u.doubtsLocked(p).None() {
		return
	}
	if l := u.routes[at].kept; !slices.Contains(p.sent, l) {
		p.sent = append(p.sent, l)
		l.enqueue(wire.Frame(wire.KindDeposit, p.frame[wire.HeaderSize:]))
	}
}

// leaveQueues hangs up on the aggregators beyond the owners once one of those has called back. Each has thousands of
// such dials waiting, and would spend on their handshakes the time that the first set needs. It needs u.mu.
func (u *Uplink) leaveQueues(reopened *link) {
	owners := min(wire.Owners, len(u.routes))
	if !slices.Contains(u.routes[:owners], reopened.route) {
		return
	}
	for _, r := range u.routes[owners:] {
		if r.link == nil && !r.parked() && r != u.search.route {
			r.close()
		}
	}
}

// catchUp gives the live reports to a link that has just opened, since its aggregator may have asked for them before. It needs u.mu.
//
// When all links reopen together, each gets only what it would of a new report, so the preferred ones have a head start.
// All three owners would otherwise merge every report on two windows, and the leader would get three times their views.
func (u *Uplink) catchUp(l *link) {
	for _, window := range l.deposited {
		if p := u.find(window); p != nil {
			p.sent = append(p.sent, l)
		}
	}
	earlier := u.routes[:max(0, slices.Index(u.routes, l.route))]
	if !l.reopened || !slices.ContainsFunc(earlier, (*route).parked) {
		u.sendLive(l)
		return
	}
	time.AfterFunc(headStart, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if l.route.link == l {
			u.sendLive(l)
		}
	})
}

func (u *Uplink) sendLive(l *link) {
	first := u.preferred()
	together := first != nil && l.reopened && first.reopened && l.began.Sub(first.began) < wire.LinkTimeout
	for p := range u.live {
		switch {
		case l == first || !together:
			u.sendOn(l, p)
		case l == u.second():
			u.copyOn(l, p)
		}
	}
}
