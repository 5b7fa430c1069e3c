package uplink

import (
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// No address can be put while most voters are down, so a line that gets a new one then looks dead. A report cannot be
// taken back. So one that blames such a silence is held for a moment after the outage, in which the collector can correct it.

const (
	// addressDelay is the 5 s that an operator has to put an address, and the 2 s in which collectors hear of it.
	// It is under wire.Cutoff, so a report that is held on a window after the outage still counts.
	addressDelay = 7 * time.Second
	// lingering is for how long an aggregator may go on answering after an outage has begun.
	lingering = 3 * time.Second
)

// An Outage is a time in which the cluster could take no edits. From is when the collector last heard from it before.
type Outage struct{ From, To time.Time }

// Outage returns the last one, or the zero Outage.
func (u *Uplink) Outage() Outage {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.outage
}

// Correct replaces a report for the links that have yet to carry it.
func (u *Uplink) Correct(report wire.Report) {
	frame := wire.Frame(wire.KindReport, report.Encode())
	u.mu.Lock()
	defer u.mu.Unlock()
	if p := u.find(report.Window); p != nil && p.epoch == report.Epoch {
		p.frame = frame
	}
}

// noteOutage takes the time of a Status, before that counts its link as working. An aggregator
// that was only cut off itself may speak of an outage too, but then the collector has other links. It needs u.mu.
func (u *Uplink) noteOutage(l *link, now time.Time) {
	heard := u.heard
	if u.heard = now; heard.IsZero() || !l.resumed.After(heard) || u.hasLink() {
		return
	}
	if heard.Sub(u.outage.To) > addressDelay { // Or else it goes on from the last.
		u.outage.From = heard
	}
	u.outage.To, u.holdUntil = l.resumed, time.Now().Add(addressDelay-max(now.Sub(l.resumed), 0))
	for _, p := range u.pending {
		p.held = p.held || u.holds(p)
	}
	time.AfterFunc(time.Until(u.holdUntil), u.release)
}

// holds needs u.mu.
func (u *Uplink) holds(p *pending) bool {
	return time.Now().Before(u.holdUntil) && p.silenced.After(u.outage.From.Add(-addressDelay-lingering))
}

// release sends the live reports that were held, and answers the pulls that waited for the others.
func (u *Uplink) release() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Now().Before(u.holdUntil) {
		return
	}
	for p := range u.live {
		if p.held {
			p.held = false
			u.deliver(p)
		}
	}
	for _, p := range u.pending {
		p.held = false
	}
	for l := range u.links {
		if l.pulled != 0 {
			u.onPull(l, l.pulled)
		}
	}
}
