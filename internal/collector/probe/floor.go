package probe

import (
	"slices"
	"time"
)

const (
	// A floor is the least of at least floorProbes, since a few that are far apart could each meet a full queue.
	floorProbes = 8
	// confirming is how many fast probes show the test a floor that has risen.
	confirming = 16
	// ownDelays is how much a prober's own machine may add to a delay.
	ownDelays = 10 * time.Millisecond
)

// A floor is a line's least delay of late. A busy line's queue swells and empties again, which leaves the floor alone.
// A longer route, or a queue that never empties, raises it.
type floor struct {
	lows   []low // each is the least from its probe on, so they ascend
	probes int
	began  time.Duration
	// since is when the delay was first seen well above the floor, if it has stayed there.
	since time.Duration
	// looks is how many more probes should come fast, to see whether the floor rises, or that it has.
	looks int
}

type low struct {
	delay time.Duration
	probe int
	next  time.Duration // when the probe after it left
}

func wellAbove(delay, floor time.Duration) bool { return delay > floor+floor/4+ownDelays }

// add takes a probe's delay. It returns the floor, and whether its probes are yet too few to rule out a swell.
func (f *floor) add(at, delay, swell time.Duration) (_ time.Duration, young bool) {
	if f.probes++; f.probes == 1 {
		f.began, f.since = at, never
	} else {
		f.lows[len(f.lows)-1].next = at
	}
	f.lows = append(slices.DeleteFunc(f.lows, func(l low) bool { return l.delay >= delay }), low{delay, f.probes, never})
	before := f.lows[0].delay
	// A low stays until the probes after it are enough by themselves.
	for f.probes-f.lows[0].probe >= floorProbes && at-f.lows[0].next >= swell {
		f.lows = slices.Delete(f.lows, 0, 1)
	}
	least := f.lows[0].delay

	if f.looks = max(f.looks-1, 0); wellAbove(least, before) {
		f.looks = confirming
	}
	if !wellAbove(delay, least) {
		f.since = never
	} else if f.since = min(f.since, at); at-f.since >= swell/4 { // Most swells are over by then.
		f.looks = max(f.looks, 1)
	}
	return least, f.probes < floorProbes || at-f.began < swell
}

func (f *floor) rising() bool { return f.looks > 0 }
