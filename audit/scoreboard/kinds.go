package main

import "time"

const (
	minute, hour, day = time.Minute, time.Hour, 24 * time.Hour
)

// A kind is a story, with how much of a network it stands for. The README gives the reasons for the frequencies.
type kind struct {
	name string
	// lines of every million are of this kind, and they have so many faults a day between them.
	lines, faults float64
	// events takes the place of lines where each line has one harmless event. It is how many there are a day.
	events float64
	lasts  time.Duration // a fault
	// odd says that only the story's odd lines are of this kind. The rest are their neighbours, and are not scored.
	odd bool
	// once says that a line has one fault at most, and not one a day.
	once bool
	// young lines are scored on their first day. Others are scored from their second.
	young bool
	// pinged says that each member has a poller of its own. Otherwise one poller feeds them all.
	pinged bool
	// probed says that the collectors' own probers measure the lines.
	probed *probing
}

var kinds = []kind{
	{name: "link", lines: 900_000, faults: 3000, lasts: hour},
	{name: "link-flaps", lines: 100_000, faults: 200, lasts: 2 * hour},

	{name: "dsl-step", lines: 100_000, faults: 150, lasts: 2 * hour},
	{name: "dsl-decay-hour", lines: 100_000, faults: 50, lasts: 4 * hour},
	{name: "dsl-decay-day", lines: 100_000, faults: 50, lasts: 30 * hour},
	{name: "dsl-deep-dip", lines: 3000, faults: 3, lasts: 2 * hour, odd: true},
	{name: "dsl-new", lines: 150, faults: 1, lasts: 2 * hour, young: true},
	{name: "cable-step", lines: 150_000, faults: 150, lasts: 2 * hour},
	{name: "cable-decay", lines: 150_000, faults: 50, lasts: 12 * hour},
	{name: "light-step", lines: 130_000, faults: 60, lasts: 2 * hour},
	{name: "light-decay", lines: 130_000, faults: 20, lasts: 30 * hour},
	{name: "light-cut", lines: 130_000, faults: 200, lasts: 2 * hour},

	{name: "light-first-measured", events: 7, odd: true},
	{name: "light-falls-from-zero", lines: 1, faults: 0.0002, lasts: 6 * hour, odd: true},
	{name: "delay-cycle-begins", events: 15, odd: true},
	{name: "delay-trebles-daily", lines: 1000, odd: true},
	{name: "delay-decay", lines: 50_000, faults: 10, lasts: 30 * hour},
	{name: "delay-step", lines: 50_000, faults: 50, lasts: 2 * hour},

	{name: "errors-flood", lines: 60_000, faults: 40, lasts: hour},
	{name: "errors-flood-clean", lines: 400_000, faults: 100, lasts: hour},
	{name: "errors-flood-motor", lines: 10_000, faults: 10, lasts: hour},
	{name: "errors-flood-new", lines: 150, faults: 1, lasts: hour, young: true},
	{name: "errors-flood-bins", lines: 60_000, faults: 40, lasts: hour},
	{name: "errors-tenfold-rare", lines: 40_000, faults: 20, lasts: 8 * hour},
	{name: "errors-tenfold-common", lines: 20_000, faults: 20, lasts: 8 * hour},
	{name: "errors-tenfold-bursts", lines: 60_000, faults: 20, lasts: 8 * hour},
	{name: "errors-evening", lines: 50_000},
	{name: "errors-cable", lines: 300_000, faults: 150, lasts: hour},
	{name: "corrections", lines: 300_000, faults: 50, lasts: hour},
	{name: "errored-seconds", lines: 300_000, faults: 100, lasts: 2 * hour},
	{name: "slow-total", lines: 100, young: true},
	{name: "slow-total-unnamed", lines: 1, young: true},

	{name: "household", lines: 190_000},
	{name: "household-camera", lines: 5000, odd: true},
	{name: "household-among-trunks", lines: 2, odd: true},
	{name: "camera-stops", lines: 5000, faults: 2, lasts: 2 * hour, odd: true},
	{name: "trunk-stops", lines: 1000, faults: 1, lasts: 2 * hour},
	{name: "trunk-falls", lines: 1000, faults: 0.5, lasts: 2 * hour},
	{name: "trunk-falls-among-households", lines: 1000, faults: 0.5, lasts: 2 * hour, odd: true},
	{name: "trunk-falls-32-bits", lines: 100, faults: 0.05, lasts: 2 * hour},

	{name: "link-repaired-under-new-labels", lines: 100, faults: 0.1, lasts: hour, odd: true, once: true},
	{name: "link-dead-beside-new-labels", lines: 100, faults: 0.02, lasts: 12 * hour, odd: true, once: true},
	{name: "counter-swaps-with-idle-one", events: 0.03, odd: true},
	{name: "link-fails-over-with-reset", lines: 100, faults: 0.005, lasts: 6 * hour, odd: true, once: true},
	{name: "counter-stops-restarting", events: 0.007, odd: true},
	{name: "gauge-climbs-by-its-level", lines: 1000, faults: 0.001, lasts: 6 * hour, once: true},
	{name: "errors-sender-restarts", events: 0.003, odd: true},

	{name: "ping-dead", lines: 25_000, faults: 300, lasts: hour, pinged: true},
	{name: "ping-loss-30", lines: 25_000, faults: 30, lasts: 2 * hour, pinged: true},
	{name: "ping-loss-60", lines: 25_000, faults: 30, lasts: 2 * hour, pinged: true},
	{name: "ping-flaps", lines: 25_000, faults: 30, lasts: 2 * hour, pinged: true},

	{name: "probe-dead", lines: 200_000, faults: 2400, lasts: 5 * minute, probed: &deadLines},
	{name: "probe-loss", lines: 200_000, faults: 500, lasts: 5 * minute, probed: &lossyLines},
	{name: "probe-delay", lines: 200_000, faults: 300, lasts: 5 * minute, probed: &slowLines},
	{name: "probe-flaps", lines: 100_000, faults: 200, lasts: 5 * minute, probed: &flappingLines},
	{name: "probe-limited-dead", lines: 50_000, faults: 300, lasts: 5 * minute, probed: &deadLimited},
	{name: "probe-limited-loss", lines: 45_000, faults: 60, lasts: 5 * minute, probed: &lossyLimited},
	{name: "probe-turns-strict", events: 1.4, probed: &turningStrict},
	{name: "probe-long-period", lines: 2000, faults: 6, lasts: 5 * minute, probed: &longPeriods},
}

// pollShares says what share of polled lines are polled at each rate. A run spreads the whole over the rates that it has.
var pollShares = map[time.Duration]float64{time.Second: 0.01, 10 * time.Second: 0.04, minute: 0.35, 5 * minute: 0.45, 15 * minute: 0.15}
