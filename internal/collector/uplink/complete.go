package uplink

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// The cluster says up to when the collector's addresses are complete. If that is long before a close, because disks stall or
// the links are cut, a newer silence may be that of an old address. The report then goes out with no verdict on that line.
// Nor does it pass a line that was silent until then, since a stranger may have been given its address. Nor does it call a place dead.
// It is kept whole, so a link that carries it later, when more is known, may have the verdict.
//
// A working cluster says nothing between a Status and the next close, so at a close the collector's last word is always old.
// Its report therefore goes whole, behind a list of its doubts, and the aggregator retracts those unless it knows better.
// The aggregator's next frames say what it knew, and so clear the doubts here too.

// longestLag bounds how far behind a close the word counts as being, or slow disks would hide a dead line for good.
const longestLag = time.Minute

// completeness is what the cluster has said of the addresses.
type completeness struct {
	// until is up to when those of the collector's assignment are complete. It is zero if nothing has been said.
	until time.Time
	// awaited is a later word, about a revision that the collector has yet to get.
	awaited wire.Complete
	// lag is the last time in which the word was known to fall behind. An address that comes soon after may be as late.
	lag Outage
	// unconfirmed is the last close at which the word was behind, until an aggregator says that the addresses were not.
	unconfirmed unconfirmedClose
	// silent has, for each line that a report of the last minutes blamed on probes, the close of the latest such window.
	silent map[string]time.Time
}

type unconfirmedClose struct {
	window int64
	closed time.Time
	// revision is that of the assignment as the report was made, and lag what the collector must assume meanwhile.
	revision uint64
	lag      Outage
}

func (u *Uplink) onComplete(body []byte) error {
	word, err := wire.DecodeComplete(body)
	if err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if setBack := u.completeLocked().After(u.Now()); setBack { // as by a restore
		u.addresses = completeness{}
	}
	if word.Until.After(u.addresses.awaited.Until) {
		u.addresses.awaited = word
	}
	if c := u.addresses.unconfirmed; word.Window != 0 && word.Window == c.window && word.Clears(c.revision, c.closed) {
		u.addresses.unconfirmed = unconfirmedClose{}
		if p := u.find(c.window); p != nil {
			p.doubtFrom = time.Time{}
		}
	}
	return nil
}

// completeLocked returns up to when the addresses are complete, or the zero time if the cluster has not said.
func (u *Uplink) completeLocked() time.Time {
	c := &u.addresses
	if a := u.fetched(); a != nil && a.Revision >= c.awaited.Revision && c.awaited.Until.After(c.until) {
		c.until = c.awaited.Until
	}
	return c.until
}

// doubtLocked returns from when on the silences in a window's new report may be those of old addresses, or the zero time if none may.
func (u *Uplink) doubtLocked(window int64) time.Time {
	a, complete := u.Assignment(), u.completeLocked()
	if a == nil || complete.IsZero() {
		return time.Time{}
	}
	closed := a.Schedule().Close(window)
	lag := closed.Sub(complete)
	if lag <= wire.UsualLag {
		return time.Time{}
	}
	c := &u.addresses
	if c.unconfirmed.lag.To.After(c.lag.To) {
		c.lag = c.unconfirmed.lag
	}
	c.unconfirmed = unconfirmedClose{window: window, closed: closed, lag: u.lagLocked()}
	if fetched := u.fetched(); fetched != nil {
		c.unconfirmed.revision = fetched.Revision
	}
	return closed.Add(-min(lag, longestLag))
}

// noteSilences takes the lines that a window's report blames on probes alone.
func (u *Uplink) noteSilences(closed time.Time, began map[string]time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	c := &u.addresses
	if c.silent == nil {
		c.silent = map[string]time.Time{}
	}
	maps.DeleteFunc(c.silent, func(_ string, last time.Time) bool { return closed.Sub(last) > 2*longestLag })
	for line := range began {
		c.silent[line] = closed
	}
}

func (u *Uplink) noteLagLocked() {
	if !u.completeLocked().IsZero() {
		u.addresses.lag = u.lagLocked()
	}
}

// lagLocked returns the time for which new addresses may be missing, if the last word is all that is known.
func (u *Uplink) lagLocked() Outage {
	now := u.Now()
	return Outage{From: now.Add(wire.AddressLag - min(now.Sub(u.completeLocked()), longestLag)), To: now}
}

// UnheardSince returns from when on a line may have had a new address that is only told now. In a working cluster, that is now.
func (u *Uplink) UnheardSince(now time.Time) time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	since := now
	for _, late := range []Outage{u.outage, u.addresses.lag, u.addresses.unconfirmed.lag} {
		if now.Sub(late.To) < longestFetch && late.From.Before(since) {
			since = late.From
		}
	}
	return since
}

// doubtsLocked returns the verdicts in a report that cannot stand, by what the collector knows now.
func (u *Uplink) doubtsLocked(p *pending) wire.Doubts {
	if p.doubtFrom.IsZero() {
		return wire.Doubts{}
	}
	return wire.Doubts{Revision: u.addresses.unconfirmed.revision, Lines: u.doubtedLinesLocked(p), Places: p.dead}
}

func (u *Uplink) doubtedLinesLocked(p *pending) (positions []uint32) {
	if len(p.blamed)+len(u.addresses.silent) == 0 {
		return nil
	}
	complete, a := u.completeLocked(), u.Assignment()
	moved := sync.OnceValue(func() func(silence) bool { return readdressed(a, p.window) })
	for _, s := range p.silences() {
		if s.BeganMS > p.doubtFrom.UnixMilli() && (s.BeganMS > complete.UnixMilli() || moved()(s)) {
			positions = append(positions, s.Position)
		}
	}
	if closed := a.Schedule().Close(p.window); closed.After(p.doubtFrom) && closed.Sub(complete) > wire.UsualLag {
		positions = append(positions, p.passes(func(line string) bool { return u.addresses.silent[line].After(p.doubtFrom) })...)
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// outgoingLocked returns a report's frame, with no verdict that is in doubt.
func (u *Uplink) outgoingLocked(p *pending) []byte {
	wary := pending{window: p.window, epoch: p.epoch, frame: p.frame}
	wary.retract(u.doubtsLocked(p))
	return wary.frame
}

// framesLocked returns a report or its copy, to be written at once. The aggregator is left to judge the doubts of the last close.
func (u *Uplink) framesLocked(l *link, p *pending, kind wire.Kind) []byte {
	if p.window != u.addresses.unconfirmed.window || p.relistOn != nil {
		return wire.Frame(kind, u.frameForLocked(l, p)[wire.HeaderSize:])
	}
	var ahead []byte
	if doubts := u.doubtsLocked(p); !doubts.None() {
		ahead = doubts.Frame()
	}
	return wire.AppendFrame(ahead, kind, p.frame[wire.HeaderSize:])
}
