package incident

import (
	"math"
	"slices"
)

// rescope follows a change of the inventory. A few lines that were moved out of an incident's place leave it.
// If many were, or the place was renamed, it takes the narrowest place that now holds them all.
func (t *Tracker) rescope() {
	for _, c := range slices.Clone(t.cases) {
		if c.Lines == 0 || c.site == network {
			continue
		}
		lines := LinesOf(c.cohorts)
		away := lines.Where(func(line uint32) bool { return t.topology.from(c.site.tier, line) != c.site })
		if n := away.Len(); n > 0 && (!dominant(n, c.Lines) || n < t.policy.PageLines && 2*n < c.Lines) {
			t.sides(c.Kind, func(s side) { s.expel(c, c.parts(math.MinInt64, away.In(s.covers).Word)) })
			lines = lines.Without(away)
		}
		first := lines.First()
		if to := t.topology.widen(t.topology.from(c.site.tier, first), first, lines); t.topology.scope(to, first) != c.Scope {
			if to.tier > c.site.tier { // Nobody was paged for the wider place, so it must not take what else fails there.
				c.Settles = min(c.Settles, t.window-1)
			}
			t.relocate(c, to, first)
		}
	}
}

// relocate gives an incident the scope of a site, which holds a line.
func (t *Tracker) relocate(c *tracked, to site, line uint32) {
	if to.tier > c.site.tier {
		c.note(EventGrew)
	}
	t.unfile(c)
	c.Scope, c.moved = t.topology.scope(to, line), true
	t.file(c)
}
