package incident

import "math"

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
			returning := c.State == Recovering || c.Relapsed != 0 && g.window-c.Since < 2*young
			return c.Kind == g.kind && c.Paging() && !c.Scattered && returning
		})
		if c == nil {
			continue
		}
		had := g.hadIn(c, b.site)
		expected := float64((max(around.loose, c.Lines)-b.loose)*had) / float64(max(1, c.ever.Len()-had))
		if 2*had <= b.lines || float64(b.lines) > expected+max(expected, 3*math.Sqrt(expected)) {
			continue
		}
		if c.State == Recovering {
			around.whole = true
			return
		}
		b.whole = false // Its lines have gone back to the incident, and stay loose there.
	}
}

// hadIn returns how many lines of a site an incident has had.
func (g *grouping) hadIn(c *tracked, s site) int {
	if g.had[c] == nil {
		g.had[c] = new(tally)
		for line := range c.ever.All() {
			for at := g.topology.holding(line); at.tier < c.site.tier; at = g.topology.above(at, line) {
				g.had[c].of(at, line).ever++
			}
		}
	}
	return g.had[c].of(s, 0).ever
}
