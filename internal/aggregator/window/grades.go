package window

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// gradedFrom is how many alerts a set has when their strengths are rounded down to a few grades. A byte for each would then keep 40 readers waiting for about 10 ms.
const gradedFrom = 1 << 17

// grades returns the strengths to which a large set's are rounded down. counts has the levels of its alerts, from least on.
//
// Each decision that goes by a strength keeps its outcome, since a grade begins at each of their thresholds.
// And the set still passes the rule's test on the strengths that readers get, so they can repeat that.
func (t *tally) grades(counts *fdr.Histogram, least fdr.LogE, alerts int) []wire.Strength {
	rule, strength := t.activeEpoch.Merger, strengths()
	_, fewBackers := placement.BarelyClear(rule)
	ample, clear := wire.StrengthOf(rule.Ample(alerts).Float())+1, t.clearStrength()
	middle := ample
	if strength[least] >= ample { // No alert needs that grade, so it can tell the stronger from the weaker.
		middle = strength[least]/2 + clear/2
	}
	starts := []wire.Strength{middle, incident.DefaultPolicy().Decisive(rule, t.head.Schedule.Window), clear, wire.StrengthOf(fewBackers.Float()) + 1}
	grades, ties := grade(counts, least, func(s wire.Strength) bool { return slices.Contains(starts, s) })
	if rule.Admit(ties) < len(ties) { // Its weakest alerts only just pass.
		grades, _ = grade(counts, least, func(s wire.Strength) bool { return s < ample || slices.Contains(starts, s) })
	}
	return grades
}

// grade splits some alerts at the strengths that start a grade. It returns the weakest of each part, and the parts as ties, strongest first.
func grade(counts *fdr.Histogram, least fdr.LogE, starts func(wire.Strength) bool) (grades []wire.Strength, ties []fdr.Tie) {
	strength, begins := strengths(), true
	for level := least; level < fdr.LogEs; level++ {
		if level > least && strength[level] != strength[level-1] && starts(strength[level]) {
			begins = true
		}
		if counts[level] == 0 {
			continue
		}
		if begins {
			grades, ties, begins = append(grades, strength[level]), append(ties, fdr.Tie{E: level.E()}), false
		}
		ties[len(ties)-1].Lines += uint64(counts[level])
	}
	slices.Reverse(ties)
	return grades, ties
}

// noteGraded takes a storm's committed set. Later views may not raise an alert beyond the strength that readers were given, so it is enough to count each grade.
func (t *tally) noteGraded(set *wire.AlertList) {
	t.graded = map[wire.Strength]int{}
	for strength, lines := range set.Counts() {
		if lines > 0 {
			t.graded[wire.Strength(strength)] = lines
		}
	}
}
