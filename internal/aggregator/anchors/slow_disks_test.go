//go:build integration

package anchors_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// slowDisks gives every aggregator's syncs some length, for a while.
func (c *carrier) slowDisks(sync, length time.Duration) {
	for _, a := range c.Aggregators {
		a.SetSyncTime(sync)
	}
	time.Sleep(length)
	for _, a := range c.Aggregators {
		a.SetSyncTime(0)
	}
}

func TestSlowDisksDelayProbedLinesOnlyByTheirCommits(t *testing.T) {
	for name, scene := range map[string]func(*carrier){
		"each sync takes 2.5 s": func(c *carrier) { c.slowDisks(2500*time.Millisecond, 100*time.Second) },
		"each sync takes 3.5 s": func(c *carrier) { c.slowDisks(3500*time.Millisecond, 100*time.Second) },
		"one stall of 13 s":     func(c *carrier) { c.slowDisks(time.Hour, 13*time.Second) },
		"a stall in each window": func(c *carrier) {
			for time.Sleep(time.Second); c.Schedule.LastClosed(time.Now()) < c.window+10; {
				time.Sleep(2 * time.Second)
				c.slowDisks(time.Hour, 8*time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onLeases(t, 0, func(c *carrier, network *leasing) {
				network.addresses.Delete("line-4")
				c.skip(3)
				scene(c)
				time.Sleep(time.Until(c.Schedule.Close(c.window + 14)))
				for window := c.window + 1; window <= c.window+10; window++ {
					if got := c.summary(window); got.LatencyMS > 7500 || got.BlindLines > 0 || got.AlertCount != 1 {
						c.t.Errorf("%+v", got)
					}
				}
			})
		})
	}
}

// The stalls are 2 s apart, which is too short a break for the address.
func TestALineThatMovesInAShortOrBrokenStallDoesNotAlert(t *testing.T) {
	for _, stalls := range [][]int{{11}, {16}, {24}, {40, 12}} {
		t.Run(fmt.Sprint(stalls), func(t *testing.T) {
			onLeases(t, 0, func(c *carrier, network *leasing) {
				edit := network.lease(2, "line-3")
				network.addresses.Delete("line-4")
				for _, seconds := range stalls {
					c.slowDisks(time.Hour, time.Duration(seconds)*time.Second)
					time.Sleep(2 * time.Second)
				}
				c.put(edit)
				time.Sleep(2 * time.Minute)
				// The dead line is blind in the windows that close before its silence is proved, or the stall counts as an outage.
				doubted := int64(min(stalls[0]+7, 20) / 10)
				if alerts := c.alertsIn(8, "late/addendum"); alerts["line-3"] > 0 || alerts["line-4"] < 8-doubted {
					c.t.Errorf("the alerts are %v", alerts)
				}
				c.wantStories(8, map[string]string{"line-3": `\?+\.+`, "line-4": `[?A]+A`})
			})
		})
	}
}

// No break has the 5 s that an operator is allowed for the address.
func TestALineThatMovesInASeriesOfShortStallsDoesNotAlert(t *testing.T) {
	onLeases(t, 0, func(c *carrier, network *leasing) {
		edit := network.lease(2, "line-3")
		for range 4 {
			c.slowDisks(time.Hour, 12*time.Second)
			time.Sleep(2 * time.Second)
		}
		c.put(edit)
		time.Sleep(2 * time.Minute)
		if alerts := c.alertsIn(10, "late/addendum"); len(alerts) > 0 {
			c.t.Errorf("the alerts are %v", alerts)
		}
	})
}

func TestANewSilenceInAShortStallBlindsOnlyItsLineAndHoldsUpNoSet(t *testing.T) {
	onLeases(t, 0, func(c *carrier, network *leasing) {
		network.addresses.Delete("line-4")
		network.weak.Store("line-5", true)
		c.slowDisks(time.Hour, 9*time.Second)
		time.Sleep(time.Minute)
		if got := c.summary(c.window + 1); got.LatencyMS > 1000 || got.BlindLines != 1 {
			c.t.Errorf("the stall ends before the close, and the window is %+v", got)
		}
		c.wantStories(4, map[string]string{"line-4": `\?AAA`, "line-5": `AAAA`, "line-6": `\.+`})
	})
}

func TestSlowDisksHideADeadLineForAMinuteAtMost(t *testing.T) {
	onLeases(t, 0, func(c *carrier, network *leasing) {
		network.addresses.Delete("line-4")
		c.slowDisks(3500*time.Millisecond, 100*time.Second)
		time.Sleep(time.Minute)
		c.wantStories(10, map[string]string{"line-4": `\?{0,6}A+`})
	})
}

// A window takes two commits and a sync of what was applied, for which syncs of 4.5 s are too slow already, with or without probes.
// At exactly 5 s the last falls into the next window's first, unless the commit that proves the addresses complete comes between.
func TestKnownIssueSyncsOfFiveSecondsDeferProbedWindows(t *testing.T) {
	onLeases(t, 0, func(c *carrier, network *leasing) {
		network.addresses.Delete("line-4")
		c.skip(3)
		c.slowDisks(5*time.Second, time.Minute)
		time.Sleep(time.Minute)
		deferred := 0
		for window := c.window + 1; window <= c.window+6; window++ {
			if c.summary(window).Status != client.Published {
				deferred++
			}
		}
		knownbug.Shows(c.t, deferred > 0, "%d of 6 windows are deferred", deferred)
	})
}

func TestALineThatMovesAsSlowDisksStallDoesNotAlert(t *testing.T) {
	onLeases(t, 0, func(c *carrier, network *leasing) {
		c.slowDisks(1200*time.Millisecond, 20*time.Second)
		edit := network.lease(2, "line-3")
		c.slowDisks(1200*time.Millisecond, 3*time.Second)
		c.slowDisks(time.Hour, 40*time.Second)
		c.put(edit)
		time.Sleep(2 * time.Minute)
		if alerts := c.alertsIn(10, "late/addendum"); len(alerts) > 0 {
			c.t.Errorf("the alerts are %v", alerts)
		}
	})
}

func (c *carrier) summary(window int64) (got client.Summary) {
	must.Do(json.Unmarshal(must.Get(c.operator.Raw(c.t.Context(), fmt.Sprint("/v1/windows/", window))), &got))
	return got
}
