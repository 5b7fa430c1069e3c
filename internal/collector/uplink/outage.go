package uplink

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// No address can be put while most voters are down, so a line that gets a new one then looks dead, and one whose address a stranger
// gets looks well. A report cannot be taken back. So one that rests on probes is held for a moment after the outage, in which the collector can correct it.
// A collector that has had no link has missed new addresses too, and holds such a report until it has fetched them.
// A short stall holds no report, and a short outage only those that closed in it. The others name their doubts: see complete.go.

const (
	// addressDelay is the 5 s that an operator has to put an address, and the 2 s in which collectors hear of it.
	// It is under wire.Cutoff, so a report that is held on a window after the outage still counts.
	addressDelay = wire.AddressLag + 2*time.Second
	// lingering is for how long an aggregator may go on answering after an outage has begun.
	lingering = 3 * time.Second
	// longestFetch is for how long reports wait for the assignment, which a large fleet fetches all at once.
	longestFetch = 20 * time.Second
	// quickFetch is for how long even a report that is about to be too late waits for it, as if the link had come that much later.
	quickFetch = time.Second
	// shortLag is how far behind a close the addresses may be, if a report after an outage is not to wait. The reason is that of wire.LongStall.
	shortLag = 30 * time.Second
	// holdStep is how often a hold is looked at. The collector has that long to act on a new assignment.
	holdStep = time.Second / 4
)

// An Outage is a time in which the cluster could take no edits, or the collector hear of none.
// It runs from the collector's last Status before it to the first after it.
type Outage struct{ From, To time.Time }

// A hold follows an Outage. It lasts for addressDelay after the cluster has resumed, and until the collector has what was put before it linked again.
type hold struct {
	resumed  time.Time // by the cluster's time
	relinked time.Time // by this machine's
	revision uint64    // of the assignment, when it did
	fetched  bool
	before   *wire.Assignment // the last from before the Outage, or nil
	// ended is resumed, but for the short stalls that have prolonged the hold.
	ended time.Time
	// complete is up to when the addresses were complete before the Outage, or zero if that is not known.
	complete time.Time
}

// Outage returns the last one, or the zero Outage.
func (u *Uplink) Outage() Outage {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.outage
}

// BeforeOutage returns the last assignment from before an Outage whose reports are still held, or nil. It may be the last run's.
func (u *Uplink) BeforeOutage() *wire.Assignment {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.hold == nil {
		return nil
	}
	return u.hold.before
}

// heardOfAddresses returns when the collector last knew them to be right.
func (u *Uplink) heardOfAddresses() time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.heardOfAddressesLocked()
}

func (u *Uplink) heardOfAddressesLocked() time.Time {
	if u.hold != nil {
		return u.outage.From
	}
	return u.heard
}

// Correct replaces a report for the links that have yet to carry it.
func (u *Uplink) Correct(report wire.Report) {
	frame := wire.Frame(wire.KindReport, report.Encode())
	u.mu.Lock()
	defer u.mu.Unlock()
	if p := u.find(report.Window); p != nil && p.epoch == report.Epoch {
		p.frame = frame
		u.spool.wake()
	}
}

// noteOutage takes a Status, before that counts its link as working. An aggregator that was
// only cut off itself may speak of an outage too, but then the collector has other links. It needs u.mu.
func (u *Uplink) noteOutage(l *link, status wire.Status) {
	heard, now, a := u.heard, time.UnixMilli(status.NowMS), u.Assignment()
	if u.heard = now; u.hasLink() || a == nil && !slices.ContainsFunc(u.pending, (*pending).mayBlameOldAddress) {
		return
	}
	if heard.IsZero() { // No run is known to have probed since.
		heard = now
	}
	fetched := u.fetched() != nil && a.Revision >= status.Revision
	if fetched && !l.resumed.After(heard) && u.hold == nil {
		return
	}
	h := &hold{resumed: l.resumed, ended: l.resumed, relinked: time.Now(), revision: status.Revision, fetched: fetched, before: a}
	if u.saved != nil {
		h.before = u.saved.assignment
	}
	u.beginHold(h, heard, now)
}

// onStalled takes the time of the cluster's last commit. No address can have been put since, although the links work.
func (u *Uplink) onStalled(body []byte) {
	ms, _ := binary.Varint(body)
	u.mu.Lock()
	defer u.mu.Unlock()
	h := &hold{resumed: u.Now(), relinked: time.Now(), fetched: true, before: u.Assignment()}
	if u.hold != nil {
		h.revision, h.fetched, h.ended = u.hold.revision, u.hold.fetched, u.hold.ended
	}
	committed := time.UnixMilli(ms)
	switch {
	case h.resumed.Sub(committed) >= wire.LongStall:
		h.ended = h.resumed
	case u.hold == nil, committed.Sub(h.ended) >= addressDelay: // A short stall only prolongs an outage whose addresses have not had their time.
		u.noteLagLocked()
		return
	}
	u.beginHold(h, committed, h.resumed)
}

// beginHold needs u.mu.
func (u *Uplink) beginHold(h *hold, from, now time.Time) {
	if u.hold == nil {
		u.outage.From, h.complete = from, u.completeLocked()
	} else { // It goes on from the last.
		h.before, h.complete = u.hold.before, u.hold.complete
	}
	u.outage.To, u.hold = now, h
	for _, p := range u.pending {
		p.held = p.held || u.holds(p)
	}
	time.AfterFunc(holdStep, func() { u.release(h) })
}

// restsOnProbesSince reports whether an address that could not be put in an outage, which began at some time, may change the report.
func (p *pending) restsOnProbesSince(outage time.Time) bool {
	return p.mayBlameOldAddress() || p.silenced.After(outage.Add(-addressDelay-lingering))
}

// holds needs u.mu.
func (u *Uplink) holds(p *pending) bool {
	h := u.hold
	if h == nil || !p.restsOnProbesSince(u.outage.From) {
		return false
	}
	if u.Assignment() == nil || u.saved != nil && p.inherited {
		return true
	}
	schedule := u.Assignment().Schedule()
	now, closed := u.outage.To.Add(time.Since(h.relinked)), schedule.Close(p.window)
	lag := closed.Sub(h.complete)
	closedBefore, closedAfter := lag <= wire.UsualLag, closed.After(u.outage.To) && lag < shortLag
	if live := !schedule.Overdue(p.window, now) && !p.inherited; live && (closedBefore || closedAfter) {
		return false
	}
	if now.Sub(h.resumed) < addressDelay {
		return true
	}
	// The list of a missed window waits for slow collectors. Any other ends at its cutoff, for which a report must be in time.
	age := now.Sub(closed)
	return !h.fetched && (closed.Before(h.resumed) || age < addressDelay || age > wire.Cutoff || time.Since(h.relinked) < quickFetch)
}

// release sends the live reports that need be held no longer, and answers the pulls that waited for others.
func (u *Uplink) release(h *hold) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.hold != h {
		return
	}
	if u.linked() == 0 { // The cluster has failed again before addresses could be put, so the outage goes on.
		time.AfterFunc(holdStep, func() { u.release(h) })
		return
	}
	live, lost := slices.Collect(u.live), sync.OnceValue(func() map[string]time.Time { return lostAddresses(h.before, u.Assignment()) })
	for _, p := range slices.Backward(u.pending) {
		if !p.held || u.holds(p) {
			continue
		}
		if p.mayBlameOldAddress() {
			p.retractReaddressed(u.Assignment())
			p.retractAnswers(u.Assignment().Schedule(), lost())
			u.spool.wake()
		}
		if !p.doubtFrom.IsZero() && p.doubtFrom.Before(h.resumed) { // The collector has corrected it for the outage's addresses.
			p.doubtFrom = h.resumed
		}
		if p.held = false; slices.Contains(live, p) {
			u.deliver(p)
		}
	}
	for l := range u.links {
		if l.pulled != 0 {
			u.onPull(l, l.pulled)
		}
	}
	if h.fetched && time.Since(h.relinked) > addressDelay && !slices.ContainsFunc(u.pending, func(p *pending) bool { return p.held }) {
		u.hold = nil
		return
	}
	if a := u.fetched(); a != nil {
		h.fetched = h.fetched || a.Revision >= h.revision || time.Since(h.relinked) > longestFetch
	}
	time.AfterFunc(holdStep, func() { u.release(h) })
}
