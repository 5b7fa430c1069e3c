package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/audit/trial/story"
)

// A cadence gives the seconds between polls, and in a window.
type cadence struct{ poll, window int }

var (
	tenAWindow    = cadence{1, 10}
	twoAWindow    = cadence{5, 10}
	oneAWindow    = cadence{10, 10}
	everyThird    = cadence{30, 10}
	everySixth    = cadence{60, 10}
	byMinute      = cadence{60, 60}
	byFiveMinutes = cadence{300, 300}
)

// step is the seconds from one window that holds a poll to the next. Histories
// and faults are measured in steps, so that slow polls do not shorten them.
func (c cadence) step() int { return max(c.poll, c.window) }

// A setting is one collector's life, in which any story can be played.
type setting struct {
	lines int
	cadence
	history    int // healthy steps before the plan begins
	feed       feed
	plan       plan
	configured bool   // by metrics.yaml
	repeats    int    // if more than one
	only       string // the stories to play, if not all
}

const (
	commonStories = "snr light rtt rtt-spikes crc-total loss up ping-dead"
	feedStories   = "snr rtt-spikes crc-total octets keepalives loss"
	noiseStories  = "snr-white snr snr-pink light rtt rtt-spikes clock-holdover crc"
)

var settings = []setting{
	{lines: 1, cadence: tenAWindow, history: 1000, repeats: 4},
	{lines: 1, cadence: oneAWindow, history: 200, repeats: 12},
	{lines: 20, cadence: tenAWindow, history: 200, repeats: 2},
	{lines: 20, cadence: byMinute, history: 3000},
	{lines: 20, cadence: everySixth, history: 200},
	{lines: 200, cadence: tenAWindow, history: 300},
	{lines: 200, cadence: twoAWindow, history: 600},
	{lines: 200, cadence: oneAWindow, history: 8700},
	{lines: 200, cadence: byFiveMinutes, history: 900},
	{lines: 2000, cadence: oneAWindow, history: 120},
	{lines: 2000, cadence: byMinute, history: 150},

	{lines: 200, cadence: twoAWindow, history: 400, feed: slowing},
	{lines: 200, cadence: twoAWindow, history: 400, feed: quickening},
	{lines: 50, cadence: tenAWindow, history: 300, feed: gappy, only: feedStories},
	{lines: 50, cadence: tenAWindow, history: 300, feed: halved, only: feedStories},
	{lines: 50, cadence: tenAWindow, history: 300, feed: disordered, only: feedStories},
	{lines: 50, cadence: tenAWindow, history: 300, feed: interrupted, only: feedStories},
	{lines: 50, cadence: tenAWindow, history: 300, feed: jittery, only: feedStories},
	{lines: 200, cadence: oneAWindow, history: 400, feed: gappy, only: feedStories},
	{lines: 200, cadence: oneAWindow, history: 400, feed: halved, only: feedStories},
	{lines: 200, cadence: oneAWindow, history: 400, feed: disordered, only: feedStories},
	{lines: 200, cadence: oneAWindow, history: 400, feed: interrupted, only: feedStories},
	{lines: 200, cadence: oneAWindow, history: 400, feed: jittery, only: feedStories},

	{lines: 1, cadence: tenAWindow, history: 200, plan: oneFault, repeats: 4},
	{lines: 1, cadence: byMinute, history: 1500, plan: oneFault, repeats: 4},
	{lines: 20, cadence: tenAWindow, history: 60, plan: staggered},
	{lines: 20, cadence: tenAWindow, history: 200, plan: allAtOnce},
	{lines: 20, cadence: twoAWindow, history: 200, plan: flapping},
	{lines: 20, cadence: twoAWindow, history: 200, plan: longFault},
	{lines: 40, cadence: oneAWindow, history: 300, plan: longFault},
	{lines: 200, cadence: tenAWindow, history: 100, plan: staggered},
	{lines: 200, cadence: oneAWindow, history: 600, plan: staggered},
	{lines: 200, cadence: oneAWindow, history: 200, plan: allAtOnce},
	{lines: 200, cadence: oneAWindow, history: 300, plan: recurring},
	{lines: 200, cadence: byMinute, history: 1500, plan: staggered},
	{lines: 200, cadence: everyThird, history: 130, plan: brief},
	{lines: 200, cadence: everySixth, history: 100, plan: staggered},
	{lines: 200, cadence: twoAWindow, history: 200, plan: staggered, feed: joining},
	{lines: 200, cadence: twoAWindow, history: 200, plan: staggered, feed: slowing},
	{lines: 20, cadence: tenAWindow, history: 200, plan: staggered, feed: halved, only: feedStories},
	{lines: 200, cadence: oneAWindow, history: 200, plan: staggered, feed: gappy, only: feedStories},
	{lines: 200, cadence: twoAWindow, history: 200, plan: staggered, configured: true, only: commonStories},
	{lines: 2000, cadence: oneAWindow, history: 100, plan: staggered, only: commonStories},
	{lines: 200, cadence: tenAWindow, history: 200, plan: fiveFaults, only: commonStories + " snr-white dsl"},
	{lines: 200, cadence: oneAWindow, history: 200, plan: fiveFaults, only: commonStories + " snr-white dsl"},
	{lines: 200, cadence: tenAWindow, history: 200, plan: afterBlips, only: commonStories + " snr-white dsl"},
	{lines: 200, cadence: oneAWindow, history: 200, plan: afterBlips, only: commonStories + " snr-white dsl"},

	{lines: 1, cadence: tenAWindow, history: 200, plan: jolt, repeats: 5, only: noiseStories},
	{lines: 20, cadence: twoAWindow, history: 200, plan: jolt, only: noiseStories},
	{lines: 200, cadence: tenAWindow, history: 100, plan: jolt, only: noiseStories},
	{lines: 200, cadence: oneAWindow, history: 200, plan: jolt, only: noiseStories},
	{lines: 2000, cadence: oneAWindow, history: 100, plan: jolt, only: noiseStories},
	{lines: 200, cadence: tenAWindow, history: 200, plan: growingJolts, only: noiseStories},
}

func (s setting) suits(told story.Story) bool {
	if s.only != "" {
		return slices.Contains(strings.Fields(s.only), told.Name)
	}
	return told.HasFault || s.plan.lay == nil
}

// A testCase is a story in a setting.
type testCase struct {
	story story.Story
	setting
}

func allCases() (cases []testCase) {
	for _, told := range story.All() {
		for _, s := range settings {
			if s.suits(told) {
				cases = append(cases, testCase{told, s})
			}
		}
	}
	return cases
}

// name also seeds the case, so that its data does not depend on what else is run.
func (c testCase) name() string {
	parts := []string{fmt.Sprintf("%s/lines=%d,poll=%d,window=%d,history=%d", c.story.Name, c.lines, c.poll, c.window, c.history), c.feed.name, c.plan.name}
	if c.configured {
		parts = append(parts, "configured")
	}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), ",")
}
