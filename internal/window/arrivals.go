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
	patience, longPatience = 400 * time.Millisecond, 2 * time.Second
)

// Arrivals records how a number of reports has grown. The zero value is ready.
type Arrivals struct {
	samples []sample
}

type sample struct {
	at      time.Time
	reports int
}

// Observe takes the number of reports that have come by now.
func (a *Arrivals) Observe(now time.Time, reports int) {
	if len(a.samples) == 0 {
		now = time.Time{} // Nobody saw these come.
	}
	if len(a.samples) == 0 || reports != a.total() {
		a.samples = append(a.samples, sample{now, reports})
	}
}

func (a *Arrivals) total() int { return a.samples[len(a.samples)-1].reports }

// quiet reports whether the rush that began at start is over: the latter part of
// the time since then has brought at most a fifth of the reports. Liars are too few
// to keep a rush going, and collectors that are dead never were part of it.
func (a *Arrivals) quiet(start, now time.Time) bool {
	age := now.Sub(start)
	lately := now.Add(-min(age*3/5, age/4+120*time.Millisecond))
	after, _ := slices.BinarySearchFunc(a.samples, lately.Add(1), func(s sample, t time.Time) int { return s.at.Compare(t) })
	return 5*(a.total()-a.samples[after-1].reports) <= a.total()
}

// NearlyAll reports whether at most one in a hundred of the expected reports is missing.
func (a *Arrivals) NearlyAll(expected int) bool { return 100*a.total() >= 99*expected }

// Ripe reports whether it is time to go on without the reports that are missing.
// They were due at start. A quiet moment may be only a pause, so the fewer have come, the longer the wait.
func (a *Arrivals) Ripe(expected int, start, now time.Time) bool {
	least := earliest
	switch got := a.total(); {
	case 5*got < 2*expected:
		least = longPatience
	case 5*got < 4*expected:
		least = patience
	}
	return now.Sub(start) >= least && a.quiet(start, now)
}
