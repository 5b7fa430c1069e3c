package main

import (
	"math/bits"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/window"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// tick is how often a holder looks.
const tick = 4 * time.Millisecond

// A rule returns how long it waits in a scene.
type rule struct {
	name string
	wait func(*scene) time.Duration
}

var rules = []rule{
	{"quiet", untilQuiet(false)},
	{"capped quiet", untilQuiet(true)},
	{"capped, punctual", untilPunctual},
	{"2 x 80%", byCount(0.8, 2)},
	{"3 x 80%", byCount(0.8, 3)},
	{"count 80%", byCount(0.8, 1)},
	{"wait 0.2 s", func(*scene) time.Duration { return 200 * time.Millisecond }},
	{"wait 0.5 s", func(*scene) time.Duration { return 500 * time.Millisecond }},
}

// byCount stops at a multiple of the time at which a share of all seats had reported, or at the cutoff.
func byCount(share float64, multiple time.Duration) func(*scene) time.Duration {
	return func(s *scene) time.Duration {
		if enough := int(share * float64(s.seats())); enough <= len(s.arrivals) {
			return min(wire.Cutoff, multiple*s.arrivals[enough-1].at)
		}
		return wire.Cutoff
	}
}

// untilQuiet, if capped, is the aggregators' own rule on one holder of every report, when it knows of no earlier window.
func untilQuiet(capped bool) func(*scene) time.Duration {
	return func(s *scene) time.Duration {
		var arrivals window.Arrivals
		closed, came := time.Unix(1e9, 0), 0
		for wait := time.Duration(0); wait < wire.Cutoff; wait += tick {
			for came < len(s.arrivals) && s.arrivals[came].at <= wait {
				came++
			}
			arrivals.Observe(closed.Add(wait), came)
			if arrivals.NearlyAll(s.seats()) || arrivals.Ripe(s.seats(), closed) || capped && arrivals.Outlasted(s.seats(), closed) {
				return wait
			}
		}
		return wire.Cutoff
	}
}

// untilPunctual is the aggregators' whole rule: capped quiet, unless the seats that were punctual in the last window are in sooner.
func untilPunctual(s *scene) time.Duration {
	capped := untilQuiet(true)
	awaited, count := s.last.held(window.RollCallAfter(capped(s.last))), 0
	for i, seats := range awaited {
		if 5*bits.OnesCount64(seats) < 4*s.activeEpoch.Rule.PerLine { // Such a roll says nothing.
			awaited[i] = 1<<s.activeEpoch.Rule.PerLine - 1
		}
		count += bits.OnesCount64(awaited[i])
	}
	longest, came := capped(s), 0
	if !window.FewEnoughToSkip(s.seats()-count, s.seats()) {
		return longest
	}
	for wait := time.Duration(0); wait < longest; wait += tick {
		for ; came < len(s.arrivals) && s.arrivals[came].at <= wait; came++ {
			count -= int(awaited[s.arrivals[came].committee] >> s.arrivals[came].seat & 1)
		}
		if window.PunctualAreIn(count, s.seats(), wait) {
			return wait
		}
	}
	return longest
}

func (s *scene) seats() int { return len(s.reports) * s.activeEpoch.Rule.PerLine }
