package uplink

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	machine "github.com/quorvet/quorvet/internal/support/clock"
)

// agreement is how far ahead of the median an aggregator's time may be and
// still be put down to a quicker network.
const agreement = 100 * time.Millisecond

// A clock tells cluster time as an offset from this machine's monotonic clock,
// which no change of its wall clock moves. That stands still while the machine is suspended, so slept is added.
type clock struct {
	origin time.Time
	slept  func() time.Duration
	offset atomic.Int64 // a time.Duration
	lead   atomic.Int64 // likewise

	// These need the Uplink's lock. lower is an offset that was first seen at lowerAt, and is not believed yet.
	set     bool
	lower   time.Duration
	lowerAt time.Time
}

func (c *clock) start() { c.origin, c.slept = time.Now(), machine.WatchSleep() }

// follow takes an offset, and the reading that has just come with when it was asked for. It reports whether it believes them.
// A Status that waited out this machine's own stall looks like a time that was set back. So one that was asked
// for later must say the same, and must have come too soon to have waited out another.
func (c *clock) follow(offset, reading time.Duration, asked time.Time) bool {
	if step := time.Duration(c.offset.Load()) - offset; c.set && step > wire.StatusDelay {
		if c.lowerAt.IsZero() || (offset-c.lower).Abs() > wire.StatusDelay/2 {
			c.lower, c.lowerAt = offset, time.Now()
		}
		fresh := !asked.Before(c.lowerAt) && time.Since(asked) < wire.StatusDelay+step/2
		if !fresh || time.Since(c.lowerAt) < wire.StatusDelay/2 || (reading-offset).Abs() > wire.StatusDelay/2 {
			return false
		}
	}
	c.set, c.lowerAt = true, time.Time{}
	c.offset.Store(int64(offset))
	return true
}

func (c *clock) local() time.Time { return c.origin.Round(0).Add(time.Since(c.origin) + c.slept()) }

func (c *clock) now() time.Time { return c.at(time.Now()) }

// at returns the cluster's time at a moment of this machine's.
func (c *clock) at(t time.Time) time.Time {
	return c.origin.Round(0).Add(t.Sub(c.origin) + c.slept() + time.Duration(c.offset.Load()))
}

// offsetOf returns the offset that a timestamp implies if it took no time to arrive.
func (c *clock) offsetOf(unixMilli int64) time.Duration {
	return time.UnixMilli(unixMilli).Sub(c.local())
}

// offsets holds a link's latest readings. Delay only ever lowers a reading, so the largest is best.
type offsets struct {
	recent [4]time.Duration
	n      int
}

func (o *offsets) add(offset time.Duration) {
	if o.n > 0 && o.best()-offset > wire.LinkTimeout { // The network does not explain that, so time may have been set back.
		o.n = 0
	}
	o.recent[o.n%len(o.recent)] = offset
	o.n++
}

func (o *offsets) best() time.Duration { return slices.Max(o.recent[:min(o.n, len(o.recent))]) }

// setClock follows the median of the links, so that one aggregator cannot move
// the clock. The present offset breaks a tie. If the link that has just
// answered disagrees, the others are asked again, since their readings may be a minute old.
func (u *Uplink) setClock(answered *link) {
	votes := make([]time.Duration, 0, 8)
	for l := range u.links {
		votes = append(votes, l.offsets.best())
	}
	slices.Sort(votes)
	median := votes[len(votes)/2]
	if len(votes)%2 == 0 {
		median = min(max(time.Duration(u.clock.offset.Load()), votes[len(votes)/2-1]), median)
	}
	chosen := median
	for _, vote := range votes {
		if vote <= median+agreement {
			chosen = vote
		}
	}
	doubted := !u.clock.follow(chosen, answered.offsets.best(), answered.asked)
	if !doubted && (answered != u.preferred() || (answered.offsets.best()-chosen).Abs() <= agreement) {
		return
	}
	for l := range u.links {
		if (doubted || l != answered) && !l.awaiting {
			l.send(pingFrame)
		}
	}
}

// Lead returns how far the cluster's time is ahead of most voters' clocks, as last said by an aggregator that could not follow them, or 0.
func (u *Uplink) Lead() time.Duration { return time.Duration(u.clock.lead.Load()) }
