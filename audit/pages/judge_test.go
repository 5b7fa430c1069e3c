package pages

import (
	"fmt"
	"slices"
)

// The manual's figures. Times are in windows of 10 s.
const (
	pageLines = 10
	// A line leaves its incident after a minute of being well, or four if it comes and goes. That is resolved after two more.
	leavesAfter, fitfulLeavesAfter, resolvedAfter = 6, 24, 12
	// Faults that begin within five minutes are one incident.
	young = 30
	// Lines are blind for 20 s before they count, and are looked at a minute after their silence ends.
	blindAfter, afterSilence = 2, 6
	// An outage of the cluster of three minutes ends all acknowledgements.
	longOutage = 18
	// The judge allows each stated time so many windows, either way.
	slack = 2
)

type kind string

const faultPage, blindPage, outagePage kind = "fault", "blind", "outage"

// A page is a critical incident after one window. It is at the pager, or somebody has taken it.
type page struct {
	alert       string // its labels at the pager, if it is there
	rings, over bool   // it has begun, or begun and ended, since the last window
	incident    int
	kind        kind
	place       place
	rule        string // the label that it pages for, or nothing if it stands for its place
	lines       []int
	past        bool // it was found afterwards
	flapping    bool
}

func (p page) firing() bool { return p.alert != "" && !p.over }

func (p page) String() string {
	state := "firing"
	switch {
	case p.rings:
		state = "ringing"
	case !p.firing():
		state = "taken"
	}
	text := fmt.Sprintf("#%d (%s, %s in %v, %d lines: %s", p.incident, state, p.kind, p.place, len(p.lines), describe(p.lines))
	if p.rule != "" {
		text += ", for " + p.rule
	}
	if p.past {
		text += ", found afterwards"
	}
	return text + ")"
}

// A rule is one promise of the manual. README.md words each.
type rule string

// A failure is the first breach that a story shows.
type failure struct {
	rule   rule
	window int
	what   string
	page   page // the one that it is about, if it is about one
}

func (f *failure) String() string {
	return fmt.Sprintf("%s, in window %d: %s", f.rule, f.window, f.what)
}

// A judge follows a script, and the pages that it raised. It knows nothing of how the tracker decides.
//
// The manual leaves some moments open, so each line has two accounts: when it must have a page, and when it may.
type judge struct {
	script
	seen    [][]page
	now     int
	index   map[int]int // of each line in the cast
	debts   []debt
	credits []credit
	// rang has the last window in which each incident did, and height the most lines that it has had since.
	rang, height map[int]int
	// missedSince is the first window of the latest outage of the cluster, and owedSince of the latest alerts that came late.
	missedSince, lastMissed int
	owedSince, owedCame     int
}

const never = -1000

func judged(s script, seen [][]page) *failure {
	j := &judge{script: s, seen: seen, index: map[int]int{}, rang: map[int]int{}, height: map[int]int{}, lastMissed: never, owedCame: never}
	for n, line := range s.cast {
		j.index[line] = n
		j.debts, j.credits = append(j.debts, debt{silencedAt: never, offAt: never}), append(j.credits, newCredit())
	}
	for j.now = 1; j.now < len(s.moments); j.now++ {
		j.followCluster()
		j.followDebts()
		j.followCredits()
		for _, check := range []func() *failure{j.checkRings, j.checkLines, j.checkEnds, j.checkStale, j.checkPlaces, j.checkRules, j.checkAfterwards} {
			if f := check(); f != nil {
				return f
			}
		}
		j.notePages()
	}
	return nil
}

func (j *judge) moment() *moment { return &j.moments[j.now] }
func (j *judge) pages() []page   { return j.seen[j.now] }

// sightOf returns a line as it is now.
func (j *judge) sightOf(line int) sight {
	if n, cast := j.index[line]; cast {
		return j.moment().lines[n]
	}
	return sight{at: homeOf(line)}
}

// did reports whether an act came just before this window.
func (j *judge) did(verbs ...verb) bool { return story(j.moment().deeds).has(verbs...) }

func (j *judge) followCluster() {
	m := j.moment()
	if m.delivery == missed {
		if j.lastMissed != j.now-1 {
			j.missedSince = j.now
		}
		j.lastMissed = j.now
	}
	if len(m.lateAlerts) > 0 && m.delivery != lagging {
		if j.now-j.owedCame > afterOutage {
			j.owedSince = m.lateAlerts[0]
		}
		j.owedCame = j.now
	}
}

// outageSoFar returns for how many windows the cluster has been out, up to this one.
func (j *judge) outageSoFar() int {
	if j.lastMissed != j.now {
		return 0
	}
	return j.now - j.missedSince + 1
}

func (j *judge) fail(broken rule, format string, args ...any) *failure {
	return failed(broken, j.now, format+". The pages are %v", append(args, j.pages())...)
}

func failed(broken rule, window int, format string, args ...any) *failure {
	f := &failure{rule: broken, window: window, what: fmt.Sprintf(format, args...)}
	f.page, _ = args[0].(page)
	return f
}

func overlap(a, b []int) bool {
	return slices.ContainsFunc(a, func(line int) bool {
		_, found := slices.BinarySearch(b, line)
		return found
	})
}
