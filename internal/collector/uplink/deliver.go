package uplink

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// This file says which links carry a report. It goes to the most preferred
// aggregator that is linked, and a copy goes to the next. Another gets it if it asks, if
// it takes the place of either, or if the first does not acknowledge. Everything here needs u.mu.

// overdue is how long after a report its acknowledgement is missed.
const overdue = wire.StatusDelay + time.Second/2

// slack puts off that moment where owners have so many senders, or such large reports, that they take long to read them.
// To send those again would only make the slowest slower. It comes out of the time that the other links then have to answer.
func (u *Uplink) slack(p *pending) time.Duration {
	// An owner whose neighbours have failed takes half as much again, and a slow machine needs several times as long as its link.
	const promptSenders, slowestWaves = 3000, 8
	a := u.Assignment()
	if a == nil {
		return 0
	}
	return min(time.Duration(max(0, a.Senders-promptSenders))*time.Second/promptSenders+slowestWaves*p.wave, time.Second)
}

// holder returns the open link of some rank, or nil. Those that seem to work come first.
func (u *Uplink) holder(rank int) *link {
	for _, unheard := range []bool{false, true} {
		for l := range u.links {
			if l.unheard != unheard {
				continue
			}
			if rank--; rank < 0 {
				return l
			}
		}
	}
	return nil
}

// preferred returns the link that gets the reports, and second the one that gets the copies.
func (u *Uplink) preferred() *link { return u.holder(0) }
func (u *Uplink) second() *link    { return u.holder(1) }

// deliver sends a new report.
func (u *Uplink) deliver(p *pending) {
	if p.held {
		return
	}
	first := u.preferred()
	if first == nil {
		u.deposit(p)
		return
	}
	for l := range u.links {
		if l == first || p.window <= l.requested {
			u.sendOn(l, p)
		}
	}
	u.copyInTurn(p)
	answers, received, slack := first.answers, u.received.Load(), u.slack(p)
	time.AfterFunc(overdue+slack, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if first.answers != answers {
			return
		}
		u.lookFurther(received)
		for l := range u.links {
			if awaiting := l.awaiting; u.sendOn(l, p) && !awaiting {
				_ = l.conn.SetReadDeadline(time.Now().Add(l.patience - slack)) // It fails only if the next read will.
			}
		}
	})
}

// copyInTurn sends a report's copy, behind the fleet's wave of reports.
func (u *Uplink) copyInTurn(p *pending) {
	if p.wave == 0 {
		u.copyOn(u.second(), p)
		return
	}
	time.AfterFunc(p.wave, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.copyOn(u.second(), p)
	})
}

// sendOn reports whether it sent the report, which it does once on each link.
func (u *Uplink) sendOn(l *link, p *pending) bool {
	if p.held || slices.Contains(p.sent, l) {
		return false
	}
	p.sent = append(slices.DeleteFunc(p.sent, func(old *link) bool { return old.route.link != old }), l)
	l.send(u.framesLocked(l, p, wire.KindReport))
	return true
}

// copyOn sends a copy on a link, if there is one and it has not carried the report. A copy
// gets no answer, so unless the last is known to have arrived, pings show whether the link works. One that is due goes
// in the same packet: waking both ends for it would cost more than the copy does.
func (u *Uplink) copyOn(l *link, p *pending) {
	if l == nil || p.held || p.relistOn != nil || l == p.copied || slices.Contains(p.sent, l) {
		return
	}
	frame, needsPing := u.framesLocked(l, p, wire.KindCopy), !l.arrived && time.Since(l.written) >= wire.PingInterval
	p.copied, l.copied, l.arrived = l, time.Now(), false
	if needsPing {
		l.send(append(frame, sparePingFrame...))
	} else {
		l.enqueue(frame)
	}
}

// find returns the report on a window, or nil.
func (u *Uplink) find(window int64) *pending {
	if at := slices.IndexFunc(u.pending, func(p *pending) bool { return p.window == window }); at >= 0 {
		return u.pending[at]
	}
	return nil
}

// live yields the newest report, and those before it whose windows may still be published. The others wait until they are pulled.
func (u *Uplink) live(yield func(*pending) bool) {
	a := u.Assignment()
	for _, p := range slices.Backward(u.pending) {
		newest := u.pending[len(u.pending)-1].window
		if p.window < newest && (a == nil || a.Schedule().Overdue(p.window, a.Schedule().Close(newest))) || !yield(p) {
			return
		}
	}
}

// onRequest sends a window's report to an aggregator that has asked for it, now or once there is one.
func (u *Uplink) onRequest(l *link, window int64) {
	l.requested = max(l.requested, window)
	if p := u.find(window); p != nil {
		u.sendOn(l, p)
	}
}

// onPull always answers in the end, since the aggregator asks for the next window only then.
func (u *Uplink) onPull(l *link, window int64) {
	var body []byte
	l.pulled = 0
	if p := u.find(window); p != nil && p.held || p == nil && u.lastRun.owing {
		l.pulled = window
		return
	} else if p != nil {
		if p.aged && p.epoch == u.forgotten { // A refusal could cost it the window's last turn.
			u.relistLocked(p)
		}
		body = u.frameForLocked(l, p)[wire.HeaderSize:]
	}
	l.enqueue(wire.Frame(wire.KindPulled, body))
}

// resend sends again the reports that a link's aggregator could not take before.
func (u *Uplink) resend(l *link) {
	for _, window := range l.refused {
		if p := u.find(window); p != nil {
			p.sent = slices.DeleteFunc(p.sent, func(sent *link) bool { return sent == l })
			u.sendOn(l, p)
		}
	}
	l.refused = nil
}

// promote makes up for a link that has ended: the most preferred one that is left gets the live reports, and the next a copy.
func (u *Uplink) promote() {
	first := u.preferred()
	for p := range u.live {
		if first == nil {
			u.deposit(p)
		} else {
			u.sendOn(first, p)
			u.copyOn(u.second(), p)
		}
	}
}

// keepAlive pings a link that has been idle for long enough, and returns when to look again.
func (u *Uplink) keepAlive(l *link) time.Duration {
	interval, ping, idle := wire.SparePingInterval, sparePingFrame, time.Since(l.written)
	switch l {
	case u.preferred():
		interval, ping = wire.PingInterval, pingFrame
	case u.second():
		interval, idle = wire.PingInterval, min(idle, time.Since(l.copied))
	}
	if left := interval - idle; left > 0 {
		return min(left, wire.PingInterval)
	}
	l.send(ping)
	return wire.PingInterval
}

// pingSpares pings the spare links that would soon be due. It is called when the first link answers.
// The whole fleet's are answered together, so an aggregator is woken once and not for each ping.
//
// A copy has arrived if the other end's kernel has acknowledged it, and the aggregators hear each other. That
// covers a cut, a dead machine and a frozen process, and costs no frame. A copy that may not have is followed by a ping.
func (u *Uplink) pingSpares(first *link) {
	second := u.second()
	for l := range u.links {
		interval := wire.SparePingInterval - wire.PingInterval
		if l == second && l.copied.After(l.written) {
			l.arrived = first.allHeard && !l.writing && u.acknowledged(l.socket.Conn)
			if !l.arrived {
				interval = wire.PingInterval
			}
		}
		if l != first && time.Since(l.written) > interval {
			l.send(sparePingFrame)
		}
	}
}
