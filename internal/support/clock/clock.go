// Package clock tells the cluster's time: the median of the voters' clocks,
// carried forward on this machine's monotonic clock. One wrong clock, this
// machine's included, does not move it, nor does a brief error of them all.
package clock

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// fresh is how long a voter's reading counts.
	fresh = 3 * time.Second
	// tolerance is how far apart two clocks may be and still agree. It is also
	// the longest round trip that gives a reading.
	tolerance = time.Second
)

// Wall returns this machine's own idea of the time, which only counts as one vote.
func Wall() time.Time { return time.Now().Round(0) }

// Clock is safe for concurrent use.
type Clock struct {
	// Logged, if set before use, returns a time that the log shows to have passed, or zero
	// if it shows none. ok is false while this replica may be behind. It must not block.
	Logged func() (passed time.Time, ok bool)

	wall   func() time.Time
	origin time.Time
	// epoch is the cluster's time at origin, in Unix nanoseconds, or 0 while unknown.
	epoch atomic.Int64
	// skew is this machine's own opinion of epoch, as of the last look at suspended.
	skew      atomic.Int64
	suspended func() time.Duration
	toldLead  atomic.Int64

	mu       sync.Mutex
	readings map[uint64]reading
	jump     *jump
	tie      *tie
	// slept is the part of suspended that epoch allows for.
	slept time.Duration
}

// reading is one voter's opinion of Clock.epoch.
type reading struct {
	epoch int64
	taken time.Time
}

// New returns a clock that does not know the time yet, for a machine whose own clock is wall. Nil means Wall.
func New(wall func() time.Time) *Clock {
	if wall == nil {
		wall = Wall
	}
	return &Clock{wall: wall, origin: time.Now(), readings: map[uint64]reading{}, suspended: timeSuspended, slept: timeSuspended()}
}

// Wall returns the machine's own idea of the time.
func (c *Clock) Wall() time.Time { return c.wall() }

// Known reports whether a majority of voters has told the time. Until then, Now is this machine's.
func (c *Clock) Known() bool { return c.epoch.Load() != 0 }

// Now returns the cluster's time.
func (c *Clock) Now() time.Time {
	c.wake()
	epoch := c.epoch.Load()
	if epoch == 0 {
		return c.wall()
	}
	return time.Unix(0, epoch).Add(time.Since(c.origin))
}

// Observe takes what a voter's Wall showed in answer to a question asked at
// the given moment. voters is how many the cluster has.
func (c *Clock) Observe(voter uint64, wall, asked time.Time, voters int) {
	c.wake()
	possible := c.spanOf(wall, asked)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !possible.narrow() {
		// It tells no time, but can show that the voter's clock has been set since.
		if !possible.has(c.readings[voter].epoch) {
			delete(c.readings, voter)
		}
		return
	}
	c.readings[voter] = reading{epoch: c.likeliest(possible), taken: time.Now()}
	var epochs []int64
	for _, r := range c.readings {
		if time.Since(r.taken) <= fresh {
			epochs = append(epochs, r.epoch)
		}
	}
	slices.Sort(epochs)
	switch {
	case len(epochs) <= voters/2:
		c.tie = nil
	case len(epochs) == 2 && !near(epochs[0], epochs[1]):
		c.noteTie(epochs[0], epochs[1])
	default:
		c.tie = nil
		c.weigh(c.median(epochs, voters))
	}
}

// median takes the ascending opinions of most voters. While one of them agrees with the known time, those
// that are not heard are taken to agree too. Or a minority of wrong clocks would win whenever a link failed.
func (c *Clock) median(epochs []int64, voters int) int64 {
	known := c.epoch.Load()
	agreeing := slices.DeleteFunc(slices.Clone(epochs), func(epoch int64) bool { return !near(epoch, known) })
	median, majority := epochs[(len(epochs)-1)/2], voters/2+1
	mostEarlier := epochs[majority-1] < known-int64(tolerance)
	mostLater := epochs[len(epochs)-majority] > known+int64(tolerance)
	if len(agreeing) == 0 || near(median, known) || mostEarlier || mostLater {
		return median
	}
	return agreeing[(len(agreeing)-1)/2]
}

// Borrow takes a peer's Now, if this clock has nothing better, or if it confirms a jump.
func (c *Clock) Borrow(now, asked time.Time) {
	c.wake()
	possible := c.spanOf(now, asked)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch peer := c.likeliest(possible); {
	case !possible.narrow():
	case c.jump != nil && near(peer, c.jump.epoch) && !near(peer, c.epoch.Load()):
		c.believe(c.jump.epoch)
	default:
		c.epoch.CompareAndSwap(0, peer)
	}
}

// span has the epochs that one answer allows: it was given at any moment of its round trip.
type span struct{ earliest, latest int64 }

func (c *Clock) spanOf(shown, asked time.Time) span {
	latest := shown.UnixNano() - int64(asked.Sub(c.origin))
	return span{earliest: latest - int64(time.Since(asked)), latest: latest}
}

func (s span) narrow() bool { return s.latest-s.earliest <= int64(tolerance) }

func (s span) has(epoch int64) bool { return s.earliest <= epoch && epoch <= s.latest }

// likeliest moves a known epoch no further than it must. Without one it takes this
// machine's, if that fits: a first trip includes a handshake, so its middle is too early.
func (c *Clock) likeliest(possible span) int64 {
	known := c.epoch.Load()
	if c.jump != nil && near(c.jump.epoch, possible.latest) {
		known = c.jump.epoch
	}
	if known != 0 {
		return min(max(known, possible.earliest), possible.latest)
	}
	if own := c.wall().UnixNano() - int64(time.Since(c.origin)); possible.has(own) {
		return own
	}
	return possible.earliest + (possible.latest-possible.earliest)/2
}

// SleepUntil returns once the cluster's time has reached t, or ctx has ended.
func (c *Clock) SleepUntil(ctx context.Context, t time.Time) error {
	for left := t.Sub(c.Now()); left > 0; left = t.Sub(c.Now()) {
		if err := Sleep(ctx, min(left, UntilTick(tolerance))); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// tickOffset keeps ticks off whole seconds, at which windows close.
const tickOffset = 250 * time.Millisecond

// UntilTick returns the time to the next tick of a period, which is never more than the period.
// Waking costs an idle process more than most chores do, so all chores on all machines tick together.
func UntilTick(period time.Duration) time.Duration {
	return period - time.Duration(time.Now().Add(tickOffset).UnixNano()%int64(period))
}

// Tick is Sleep until the next tick of a period.
func Tick(ctx context.Context, period time.Duration) error { return Sleep(ctx, UntilTick(period)) }

// Sleep returns after d, or with ctx's error once that has ended.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
