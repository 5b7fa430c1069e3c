package uplink

import (
	"maps"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// The cluster says up to when the collector's addresses are complete. If that is long before a close, because disks stall or
// the links are cut, a newer silence may be that of an old address. The report then goes out with no verdict on that line.
// Nor does it pass a line that was silent until then, since a stranger may have been given its address.
// It is kept whole, so a link that carries it later, when more is known, may have the verdict.

const (
	// usualLag is how far behind a close a working cluster's word is at most. The addresses then count as current.
	usualLag = wire.AddressLag + 3*time.Second
	// longestLag bounds how far behind it counts as being, or slow disks would hide a dead line for good.
	longestLag = time.Minute
)

// completeness is what the cluster has said of the addresses.
type completeness struct {
	// until is up to when those of the collector's assignment are complete. It is zero if nothing has been said.
	until time.Time
	// awaited is a later word, about a revision that the collector has yet to get.
	awaited wire.Complete
	// lag is the last time in which the word was known to fall behind. An address that comes soon after may be as late.
	lag Outage
	// silent has, for each line that a report of the last minutes blamed on probes, the close of the latest such window.
	silent map[string]time.Time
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
	if lag <= usualLag {
		return time.Time{}
	}
	u.noteLagLocked()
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
	if now, complete := u.Now(), u.completeLocked(); !complete.IsZero() {
		u.addresses.lag = Outage{From: now.Add(wire.AddressLag - min(now.Sub(complete), longestLag)), To: now}
	}
}

// UnheardSince returns from when on a line may have had a new address that is only told now. In a working cluster, that is now.
func (u *Uplink) UnheardSince(now time.Time) time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	since := now
	for _, late := range []Outage{u.outage, u.addresses.lag} {
		if now.Sub(late.To) < longestFetch && late.From.Before(since) {
			since = late.From
		}
	}
	return since
}

// outgoingLocked returns a report's frame, as it may be sent now.
func (u *Uplink) outgoingLocked(p *pending) []byte {
	if p.doubtFrom.IsZero() {
		return p.frame
	}
	doubted := slices.DeleteFunc(p.silences(), func(s silence) bool { return s.BeganMS <= p.doubtFrom.UnixMilli() })
	if len(doubted)+len(u.addresses.silent) == 0 {
		return p.frame
	}
	complete, moved, wary := u.completeLocked().UnixMilli(), readdressed(u.Assignment(), p.window), *p
	wary.rewrite(func(report *wire.Report) {
		for _, s := range slices.Backward(doubted) {
			if s.BeganMS > complete || moved(s) {
				retract(report, s.Position)
			}
		}
	})
	if closed := u.Assignment().Schedule().Close(p.window); closed.After(p.doubtFrom) && closed.Sub(u.completeLocked()) > usualLag {
		wary.retractPasses(func(line string) bool { return u.addresses.silent[line].After(p.doubtFrom) })
	}
	return wary.frame
}
