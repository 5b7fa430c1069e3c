package main

import "github.com/quorvet/quorvet/audit/trial/story"

// A fate is what happens to one poll on its way to the collector.
type fate struct {
	lost, repeated, overtaken bool
	lateMillis                int // of its timestamp
}

// A courier decides the fate of each of a line's polls, given its second from the start.
type courier func(second int) fate

// A feed is a poller's way of delivering. The zero feed is perfect.
type feed struct {
	name string
	// uneven is set if the cadence no longer tells how many samples a window has.
	uneven bool
	start  func(story.Line, setting) courier
}

var (
	gappy = feed{name: "gaps", uneven: true, start: func(l story.Line, s setting) courier {
		silent := l.Spells(float64(60*s.step()), float64(8*s.step()))
		return func(int) fate { return fate{lost: silent()} }
	}}

	halved = feed{name: "half-lost", uneven: true, start: func(l story.Line, _ setting) courier {
		return func(int) fate { return fate{lost: l.Chance(.5)} }
	}}

	disordered = feed{name: "disordered", start: func(l story.Line, _ setting) courier {
		return func(int) fate { return fate{repeated: l.Chance(.3), overtaken: l.Chance(.2)} }
	}}

	jittery = feed{name: "jitter", start: func(l story.Line, s setting) courier {
		return func(int) fate { return fate{lateMillis: l.IntN(300 * s.poll)} }
	}}

	// interrupted is away from every line for 100 steps.
	interrupted = feed{name: "outage", start: func(_ story.Line, s setting) courier {
		return func(second int) fate { return fate{lost: second >= s.halfway() && second < s.halfway()+100*s.step()} }
	}}

	// slowing and quickening change their rate sixfold.
	slowing = feed{name: "slowing", uneven: true, start: func(_ story.Line, s setting) courier {
		return func(second int) fate { return fate{lost: second >= s.halfway() && second/s.poll%6 != 0} }
	}}
	quickening = feed{name: "quickening", uneven: true, start: func(_ story.Line, s setting) courier {
		return func(second int) fate { return fate{lost: second < s.halfway() && second/s.poll%6 != 0} }
	}}

	// joining first polls a quarter of the lines just in time for them to warm up before they fail.
	joining = feed{name: "joining", start: func(l story.Line, s setting) courier {
		return func(second int) fate { return fate{lost: l.Index%4 == 0 && second < (s.history-25)*s.step()} }
	}}
)

// halfway is the second in the middle of the history.
func (s setting) halfway() int { return s.history / 2 * s.step() }

func (f feed) courier(l story.Line, s setting) courier {
	if f.start == nil {
		return func(int) fate { return fate{} }
	}
	return f.start(l, s)
}
