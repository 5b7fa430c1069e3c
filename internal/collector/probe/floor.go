package probe

import (
	"slices"
	"time"
)

const (
	// A healthy queue stays empty for shortestRest between two swells. Probes that are further apart may miss that.
	shortestRest = 10 * time.Second
	// Each of those could meet another swell. So they raise the floor only once there are floorProbes of them, over the length of unseenSwells.
	floorProbes, unseenSwells = 8, 5
	// confirming is how many fast probes show the test a floor that has risen. A large rise is clear after convincing of them.
	confirming, convincing = 16, 4
	// ownDelays is how much a prober's own machine may add to a delay.
	ownDelays = 10 * time.Millisecond
)

// A floor is a line's least delay of late. A busy line's queue swells and empties again, which leaves the floor alone.
// A longer route, or a queue that never empties, raises it.
type floor struct {
	lows   []low // each is the least from its probe on, so they ascend
	probes int
	began  time.Duration
	// The answers from watched until latest are too close together for a rest to lie between two of them.
	watched, latest time.Duration
	// since is when the delay was first seen well above the floor, if it has stayed there. above counts the answers from then on.
	since time.Duration
	above int
	// looks is how many more probes should come fast, to see whether the floor rises, or that it has.
	looks int
	// overlong says that the delay has been well above the floor for longer than one swell. Only close probes can tell whether it is several.
	overlong bool
}

type low struct {
	delay time.Duration
	probe int
	next  time.Duration // when the probe after it left
}

func wellAbove(delay, floor time.Duration) bool { return delay > floor+max(floor/4, ownDelays) }

// add takes a probe's delay. It returns the floor, and whether its probes are yet too few to rule out a swell.
func (f *floor) add(at, delay, swell time.Duration) (_ time.Duration, young bool) {
	if f.probes++; f.probes == 1 {
		f.began, f.since = at, never
	} else {
		f.lows[len(f.lows)-1].next = at
	}
	if at-f.latest > shortestRest {
		f.watched = at
	}
	f.latest = at
	f.lows = append(slices.DeleteFunc(f.lows, func(l low) bool { return l.delay >= delay }), low{delay, f.probes, never})
	before := f.lows[0].delay
	for f.outlasted(f.lows[0], swell) {
		f.lows = slices.Delete(f.lows, 0, 1)
	}
	least := f.lows[0].delay

	if f.looks = max(f.looks-1, 0); wellAbove(least, before) {
		f.looks = confirming
	}
	if !wellAbove(delay, least) {
		f.since, f.above = never, 0
	} else if f.since, f.above = min(f.since, at), f.above+1; at-f.since >= swell/4 { // Most swells are over by then.
		f.looks = max(f.looks, 1)
	}
	f.overlong = at-f.since >= swell
	return least, f.probes < floorProbes || at-f.began < swell
}

// outlasted reports whether the delay has been above a low for longer than swells can explain.
func (f *floor) outlasted(l low, swell time.Duration) bool {
	return f.probes-l.probe >= floorProbes && (f.latest-max(l.next, f.watched) >= swell || f.latest-l.next >= unseenSwells*swell)
}

// fallsTo reports whether a delay is well under the floor, which therefore had risen.
func (f *floor) fallsTo(delay time.Duration) bool {
	return len(f.lows) > 0 && wellAbove(f.lows[0].delay, delay)
}

// swollen reports whether the latest delay was well above the floor.
func (f *floor) swollen() bool { return f.above > 0 }

// doubtful reports whether it has been so for longer than one swell, or the floor has risen too lately for the test to be sure.
func (f *floor) doubtful(swell time.Duration) bool {
	return f.above >= floorProbes && f.latest-f.since >= swell || f.looks > confirming-convincing
}

func (f *floor) rising() bool { return f.looks > 0 }
