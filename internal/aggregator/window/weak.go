package window

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// This file ranks an open list's weak lines. Whether one may alert depends on all the window's
// other alerts, so the leader keeps what it knows of the weak ones among those too.

// evidence is what views have shown of one of a committee's lines.
type evidence struct {
	position uint32
	// level is the best that a view gave it, or 0 if it was no candidate. highest is the most that absent reports can make of that.
	level, highest fdr.LogE
}

// alreadyAlerts is the highest level of a line that is a committed alert.
const alreadyAlerts fdr.LogE = fdr.LogEs

// ceiling keeps an alert's level within the e-value that readers were given, so that they can repeat every ranking's test.
func (e evidence) ceiling() fdr.LogE {
	if e.highest != alreadyAlerts {
		return fdr.LogEs
	}
	return levelOf(strengths()[e.level]+1) - 1
}

// evidence lists a view's candidates, possible lines and undecided lines, by position. It leaves out those that have alerted, which in a storm are nearly all.
func (t *tally) evidence(committee int, v *view, alerted alerting) []evidence {
	lines := t.activeEpoch.Committees[committee].Lines
	if alerted.hasAll(v, lines) {
		return nil
	}
	candidates := t.candidatesUnder(committee, v, alerted.least)
	var possible, undecided []evidence
	l := t.list(committee, &v.possible)
	for i, position := range l.positions {
		if !alerted.Has(lines[position]) {
			possible = append(possible, evidence{position: position, highest: l.levels[i]})
		}
	}
	for _, position := range v.undecided {
		if !alerted.Has(lines[position]) {
			undecided = append(undecided, evidence{position: position, highest: alreadyAlerts - 1})
		}
	}
	return joinEvidence(joinEvidence(candidates, possible), undecided)
}

// candidatesUnder lists those of a view's candidates that do not reach a level, as they stand.
func (t *tally) candidatesUnder(committee int, v *view, least fdr.LogE) (under []evidence) {
	if v.candidates.allReach(least) {
		return nil
	}
	l := t.list(committee, &v.candidates)
	if least == fdr.LogEs {
		under = make([]evidence, 0, len(l.levels))
	}
	for i, level := range l.levels {
		if level < least {
			under = append(under, evidence{l.positions[i], level, level})
		}
	}
	return under
}

// joinEvidence merges two lists by position. A line that is in both gets the greater of each of its levels.
func joinEvidence(a, b []evidence) []evidence {
	if len(b) == 0 {
		return a
	}
	joined := make([]evidence, 0, max(len(a), len(b)))
	for _, e := range b {
		for len(a) > 0 && a[0].position < e.position {
			joined, a = append(joined, a[0]), a[1:]
		}
		if len(a) > 0 && a[0].position == e.position {
			e.level, e.highest, a = min(max(e.level, a[0].level), e.ceiling(), a[0].ceiling()), max(e.highest, a[0].highest), a[1:]
		}
		joined = append(joined, e)
	}
	return append(joined, a...)
}

// eachWeak yields the weak lines, each with its committee.
func (t *tally) eachWeak(yield func(int, evidence) bool) {
	for i := range t.committees {
		for _, e := range t.committees[i].weak {
			if !yield(i, e) {
				return
			}
		}
	}
}

func (t *tally) weakLines() (lines int) {
	for i := range t.committees {
		lines += len(t.committees[i].weak)
	}
	return lines
}

// rankWeak works out which weak lines may alert now, and ends the doubts of those that never can.
func (t *tally) rankWeak() {
	if t.ranked || t.lean || !t.settled {
		return
	}
	var alerts, candidates, highest fdr.Histogram
	rule, clearAlerts, weakDoubts := t.activeEpoch.Merger, t.inSet+t.listed+len(t.late), 0
	others := clearAlerts + t.doubts()
	for _, e := range t.eachWeak {
		if e.highest == alreadyAlerts {
			alerts[e.level]++
			clearAlerts--
			continue
		}
		candidates[e.level]++
		highest[e.highest]++
		weakDoubts++
	}
	for strength, lines := range t.graded {
		alerts[levelOf(strength)] += uint32(lines)
		clearAlerts -= lines
	}
	alerts[levelOf(t.clearStrength())] += uint32(clearAlerts)
	reach := rule.Reach(&highest, others-weakDoubts)
	t.ranked, t.admitted = true, nil
	least := rule.Extend(&alerts, &candidates)
	for i := range t.committees {
		c := &t.committees[i]
		c.endWeakDoubts(func(e evidence) bool { return e.highest < reach })
		for _, e := range c.weak {
			if e.highest != alreadyAlerts && e.level >= least {
				t.admitted = append(t.admitted, wire.Alert{Line: t.activeEpoch.Committees[i].Lines[e.position], E: strengths()[e.level]})
			}
		}
	}
}

func (c *committee) endWeakDoubts(hopeless func(evidence) bool) {
	var ended []uint32
	c.weak = slices.DeleteFunc(c.weak, func(e evidence) bool {
		if hopeless(e) {
			ended = append(ended, e.position)
		}
		return hopeless(e)
	})
	c.endDoubts(ended)
}

func (t *tally) clearStrength() wire.Strength {
	return strengths()[t.activeEpoch.Merger.Clear().LogE()]
}

// levelOf returns the lowest level that an alert of some strength can have had.
func levelOf(s wire.Strength) fdr.LogE { return lowestLevels[s] }

var lowestLevels = func() (levels [256]fdr.LogE) {
	for s := range levels {
		levels[s] = (fdr.E(wire.Strength(s).Value()) * fdr.One).LogE()
	}
	return levels
}()

// dropWeak frees the weak lines. Nothing more is ranked until the tally starts afresh.
func (t *tally) dropWeak() {
	for i := range t.committees {
		if c := &t.committees[i]; len(c.weak) > 0 {
			t.lean, c.weak = true, nil
		}
	}
}
