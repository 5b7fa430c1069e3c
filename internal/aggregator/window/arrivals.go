package window

import (
	"slices"
	"time"
)

// The rule for when to stop. journal/when-to-stop.md has the rules that it was raced against.
const (
	// earliest is when a report that was sent within 50 ms of the close has come.
	earliest = 80 * time.Millisecond
	// patience is the least wait while a fifth or more of the reports are missing, and longPatience while most are.
	patience, longPatience = 350 * time.Millisecond, 2 * time.Second
)

// Arrivals records how a number of reports has grown. The zero value is ready.
type Arrivals struct {
	samples []sample
	// first is the time of the first observation, and last and previous those of the last two.
	first, last, previous time.Time
}

type sample struct {
	at      time.Time
	reports int
}

// Observe takes the number of reports that have come by now.
func (a *Arrivals) Observe(now time.Time, reports int) {
	a.previous, a.last = a.last, now
	if len(a.samples) == 0 {
		a.samples, a.first, a.previous = []sample{{reports: reports}}, now, now // Nobody saw these come.
	} else if reports != a.total() {
		a.samples = append(a.samples, sample{now, reports})
	}
}

func (a *Arrivals) total() int { return a.samples[len(a.samples)-1].reports }

// since returns how many reports have come after a time.
func (a *Arrivals) since(t time.Time) int {
	after, _ := slices.BinarySearchFunc(a.samples, t.Add(1), func(s sample, t time.Time) int { return s.at.Compare(t) })
	return a.total() - a.samples[after-1].reports
}

// reached returns when a share of the reports so far had come, or the zero time if that was before the first observation.
func (a *Arrivals) reached(share float64) time.Time {
	return a.samples[slices.IndexFunc(a.samples, func(s sample) bool { return float64(s.reports) >= share*float64(a.total()) })].at
}

// quiet reports whether the rush that began at start is over. Either the last quarter of
// the time since then has brought next to nothing, or its latter part has brought at most a fifth
// of the reports. Liars are too few to keep that from happening, and the dead never were part of the rush.
//
// It goes by the observation before the last, since a process that has stalled sees the time before it sees the reports.
func (a *Arrivals) quiet(start time.Time) bool {
	age := a.previous.Sub(start)
	return 100*a.since(a.previous.Add(-age/4)) <= a.total() ||
		5*a.since(a.previous.Add(-min(age*3/5, age/4+120*time.Millisecond))) <= a.total()
}

// NearlyAll reports whether at most one in a hundred of the expected reports is missing.
func (a *Arrivals) NearlyAll(expected int) bool { return 100*a.total() >= 99*expected }

// Ripe reports whether it is time to go on without the reports that are missing.
// They were due at start. A quiet moment may be only a pause, so the fewer have come, the longer the wait.
func (a *Arrivals) Ripe(expected int, start time.Time) bool {
	least := earliest
	switch got := a.total(); {
	case 5*got < 2*expected:
		least = longPatience
	case 5*got < 4*expected:
		least = patience
	}
	return a.previous.Sub(start) >= least && a.quiet(start)
}

// Outlasted reports whether the wait has lasted 2.25 times as long as four fifths of all seats took. Liars that trickle can put off
// quiet for longer. At 2, liars that flood just after the stop would make over 1% of the weak faults go.
func (a *Arrivals) Outlasted(seats int, start time.Time) bool {
	at := slices.IndexFunc(a.samples, func(s sample) bool { return 5*s.reports >= 4*seats })
	if at < 0 || seats == 0 {
		return false
	}
	took := later(a.samples[at].at, a.first).Sub(start)
	return a.previous.Sub(start) >= max(earliest, took*9/4)
}
