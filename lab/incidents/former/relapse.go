package former

import (
	"math"
	"slices"
)

// If polls are minutes apart, a storm comes back a few lines at a time, and looks at first like what is left of
// one. It differs from a new fault in part of its place in that those lines are spread over all of it.

// slowestReturn is the most windows that a storm may take to come back: half as many again as the slowest poll.
const slowestReturn = 45

// keepsPace reports whether so many lines, so many windows into a relapse, are on the way to a whole storm.
func keepsPace(storm *tracked, lines int, windows int64) bool {
	return slowestReturn*int64(lines) >= int64(storm.Peak)*windows
}

// comingBack reports whether a storm has just relapsed, and is growing again.
func (t *Tracker) comingBack(c *tracked) bool {
	return c.storm() && c.State == Open && c.Relapsed != 0 && !c.uneven && keepsPace(c, c.Lines, max(1, t.window-c.Since))
}

// checkReturns tests the spread again in each window of a return that has paged nobody, until a quarter of the storm is back.
// It may have been only some scattered faults, and what follows them a new outage.
func (t *Tracker) checkReturns(fresh []*trace) {
	for _, c := range t.cases {
		if t.comingBack(c) && t.justFlapped(c) && !dominant(c.Lines, c.Peak) {
			own := slices.DeleteFunc(slices.Clone(fresh), func(line *trace) bool { return !c.hadAs(Fault, line.line) })
			c.uneven = len(own) > 0 && !t.spreadOver(own, c)
		}
	}
}

// revive opens again each recovering storm that has new clear faults all over it. It returns the other lines.
// One that has resolved is left alone: its return would page, and may prove to be only some scattered faults.
func (t *Tracker) revive(fresh []*trace) []*trace {
	for _, c := range t.cases {
		if c.State != Recovering || !c.storm() || !keepsPace(c, len(fresh), 1) {
			continue
		}
		if slices.ContainsFunc(t.at[siteOf(c.Scope)], func(newer *tracked) bool { return newer.follows(c) }) {
			continue // That one has its place now.
		}
		own := slices.DeleteFunc(slices.Clone(fresh), func(line *trace) bool { return !t.clear(line) || !c.hadAs(Fault, line.line) })
		if keepsPace(c, len(own), 1) && t.spreadOver(own, c) {
			t.house(&cluster{site: siteOf(c.Scope), kind: Fault, lines: own, seeds: append([]*tracked{c}, t.forerunners(c)...)})
			fresh = slices.DeleteFunc(fresh, func(line *trace) bool { return line.owner() != 0 })
		}
	}
	return fresh
}

// forerunners returns the incidents of single lines that a recovering storm's return has opened, before there were enough to revive it.
func (t *Tracker) forerunners(storm *tracked) []*tracked {
	return slices.DeleteFunc(slices.Clone(t.cases), func(c *tracked) bool {
		return !c.follows(storm) || c.Scope.Level != LevelLine || c.Severity == Critical || !storm.hadAs(Fault, c.Scope.ID)
	})
}

// follows reports whether an open fault began after a storm looked well.
func (c *tracked) follows(storm *tracked) bool {
	return c.Kind == Fault && c.State == Open && c.Since >= storm.Since
}

// spreadOver reports whether some of an incident's lines could be a random draw from all that it has had, by
// Pearson's statistic over its ports, its nodes and its regions. It allows for a slight unevenness among many lines.
func (t *Tracker) spreadOver(lines []*trace, c *tracked) bool {
	had, drawn := without(c.ever, c.onlyBlind), float64(len(lines))
	for level := tierRegion; level >= tierPort; level-- {
		some, all := map[site]float64{}, map[site]float64{}
		for _, line := range had {
			all[t.topology.from(level, line)]++
		}
		sum := 0.0 // It is taken in the lines' order, so that every leader rounds alike.
		for _, line := range lines {
			s := t.topology.from(level, line.line)
			sum += (2*some[s] + 1) / all[s]
			some[s]++
		}
		freedom := float64(len(all) - 1)
		variance := 2 * freedom
		if c.State == Open { // A return is tested in window after window, so it needs what tiny places add to the variance.
			inverses := 0.0
			for _, line := range had {
				size := all[t.topology.from(level, line)]
				inverses += 1 / (size * size)
			}
			variance += max(0, inverses*float64(len(had))-float64(len(all)*len(all))) / drawn
		}
		if sum*float64(len(had))/drawn-drawn > freedom+4*math.Sqrt(variance)+drawn/10 {
			return false
		}
		// The statistic is too lenient with a few lines that are all in one place.
		if share := all[t.topology.from(level, lines[0].line)] / float64(len(had)); len(some) == 1 && math.Pow(share, drawn-1) < 0.02 {
			return false
		}
	}
	return true
}
