package incident

import (
	"math"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// findRelapse keeps a site from paging while the rest of a live incident around it is coming back at least half as fast, give or take chance.
// With slow polls, some part of a large fault is always ahead. The site pages if it leaves the rest behind.
func (g *grouping) findRelapse(b *branch) {
	for around := b.parent; around != nil; around = around.parent {
		if around.whole && around.sure {
			return // It pages no more than that does.
		}
	}
	for around := b.parent; b.whole && b.paging > 0 && b.loose == b.lines && around != nil; around = around.parent {
		c := g.find(around.site, func(c *tracked) bool {
			returning := c.State == Recovering || c.Relapsed != 0 && g.window-c.Since < 2*young && !g.spent(c)
			return g.admits(c) && c.Paging() && !c.Scattered && returning
		})
		if c == nil {
			continue
		}
		had, back := g.hadIn(c, b.site)
		expected := float64((max(around.loose, c.Lines)-b.loose)*had) / float64(max(1, c.ever.Len()-had))
		chance := 3 * math.Sqrt(expected)
		if !dominant(b.lines, had) {
			chance *= 2 // Early in a return, the pace of the rest is as uncertain as its own.
		}
		if 2*back <= b.lines || b.lines-back >= g.PageLines || float64(b.lines) > expected+max(expected, chance) {
			continue
		}
		if c.State == Recovering {
			around.whole = true
			return
		}
		b.whole = false // Its lines have gone back to the incident, and stay loose there.
	}
}

// hadIn returns how many lines of a site an incident has had, and how many of those are loose.
func (g *grouping) hadIn(c *tracked, s site) (had, back int) {
	if g.had[c] == nil {
		g.had[c] = new(tally)
		count := func(lines lineset.Set, ever, now int) {
			for line, n := range g.topology.counts(lines) {
				for at := g.topology.holding(line); at.tier < c.site.tier; at = g.topology.above(at, line) {
					counted := g.had[c].of(at, line)
					counted.ever, counted.now = counted.ever+n*ever, counted.now+n*now
				}
			}
		}
		count(c.ever, 1, 0)
		for _, p := range g.parts {
			count(p.Lines.In(c.ever.Word), 0, 1)
		}
	}
	counted := g.had[c].of(s, 0)
	return counted.ever, counted.now
}
