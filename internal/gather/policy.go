// Package gather is the leader's side of one window: it learns which reports
// the shards hold, has each committee merged by one of them, knows when to stop
// waiting, and ranks the result.
//
// Deciding early never harms the false discovery rate; it can only lose faults.
// So a window ends as soon as every awaited report is merged. Failing that, it
// ends after a grace, unless the reports still missing could make some line
// outside the set a clear fault. A minority cannot keep that true by itself.
//
// The grace exists for weak faults, and is cut short once nearly all of the
// collectors that are usually punctual have reported.
package gather

import (
	"time"

	"github.com/quorvet/quorvet/internal/shard"
	"github.com/quorvet/quorvet/internal/wire"
)

const (
	// Grace is how long after the close stragglers are awaited when no clear fault is in doubt.
	Grace = shard.Grace
	// Patience replaces Grace while fewer than Turnout of the awaited reports
	// have come. The delay is then more than a lying minority's doing, and
	// stopping would lose most weak faults.
	Patience = 2 * time.Second
	Turnout  = 0.8
	// The grace is cut short when the punctual collectors that are missing are at
	// most one in fewOverall of them all, and one in fewInCommittee of any committee.
	fewOverall, fewInCommittee = 100, 10

	// dwell lets every shard answer a leader that starts on a window late.
	dwell = 150 * time.Millisecond
	// hedge is how long a merge may take before another holder is asked too.
	hedge = 300 * time.Millisecond
	// stall is how long a committee's reports stay split between shards before the leader collects them.
	stall = 500 * time.Millisecond
	// linger is the most that merging the reports which came by the cutoff may
	// take. It outlasts the deadline: a deferred set is better than a hidden fault.
	linger = 10 * time.Second
	// reserve is the part of the deadline that is kept for that merging and the commit,
	// and for a leader that fails silently just then: its successor waits countTimeout for it.
	reserve = 4 * time.Second
	// overtime comes out of the reserve of the first window after an outage.
	overtime = reserve - time.Second
)

// Limits are the moments at which a window's wait changes.
type Limits struct {
	// Due ends the grace of a leader that starts at the close.
	Due, Grace, Patience, Cutoff time.Time
	// Overtime is set for a window that an outage has made late. Until then it
	// waits for a silent shard that is known to hold what a committee lacks.
	Overtime time.Time
}

// LimitsFor returns the limits of a window that closed at closed, for a leader
// that has led since leading, and starts on it at start. The cluster's last
// outage ended at resumed.
//
// A leader elected after the close gives collectors up to one cutoff to send
// again, as far as the deadline allows. An outage may have destroyed reports that
// were in time, so they get a whole cutoff from its end. Later elections do not prolong it,
// since every window behind this one waits too.
func LimitsFor(closed, resumed, leading, start time.Time) Limits {
	leading = later(leading, resumed)
	cutoff := later(closed, leading).Add(wire.Cutoff)
	if latest := closed.Add(wire.Deadline - reserve); cutoff.After(latest) {
		cutoff = latest
	}
	cutoff = later(cutoff, resumed.Add(wire.Cutoff))
	soonest := start.Add(dwell)
	limits := Limits{
		Due:      closed.Add(Grace),
		Grace:    later(closed.Add(Grace), soonest),
		Patience: later(closed, leading).Add(Patience),
		Cutoff:   later(cutoff, soonest),
	}
	if cutoff.After(closed.Add(wire.Deadline - reserve)) {
		limits.Overtime = limits.Cutoff.Add(overtime)
	}
	return limits
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
