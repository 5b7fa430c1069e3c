package incident

import "slices"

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
	return c.State == Open && c.Relapsed > c.Window && keepsPace(c, c.Lines, max(1, t.window-c.Since))
}

// revive opens again each recovering storm that has new clear faults all over it. It returns the other lines.
func (t *Tracker) revive(fresh []*trace) []*trace {
	for _, c := range t.cases {
		if c.State != Recovering || !c.storm() || !keepsPace(c, len(fresh), 1) {
			continue
		}
		own := slices.DeleteFunc(slices.Clone(fresh), func(line *trace) bool { return !t.clear(line) || !c.hadAs(Fault, line.line) })
		if keepsPace(c, len(own), 1) && t.spreadOver(own, c) {
			t.join(c, &cluster{site: c.Scope.site(), kind: Fault, lines: own})
			fresh = slices.DeleteFunc(fresh, func(line *trace) bool { return line.owner() != 0 })
		}
	}
	return fresh
}

// spreadOver reports whether some of an incident's lines are in over half as many of its ports as they could be.
func (t *Tracker) spreadOver(lines []*trace, c *tracked) bool {
	some, all := map[site]bool{}, map[site]bool{}
	for _, line := range lines {
		some[t.topology.from(tierPort, line.line)] = true
	}
	for _, line := range c.ever {
		all[t.topology.from(tierPort, line)] = true
	}
	return 2*len(some) > min(len(lines), len(all))
}
