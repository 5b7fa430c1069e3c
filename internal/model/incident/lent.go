package incident

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A place is judged on all of its lines. Those that it would have, but for a rule's page, are lent to that page.
// They help it to page and to page again, as long as it has some trouble of its own to tell.

// withoutRuled sets apart the lines of a cluster that are in rules' pages.
func (c cluster) withoutRuled() (_ *cluster, ruled []part) {
	parts := c.parts
	c.parts = nil
	for _, p := range parts {
		if p.from != nil && p.from.Ruled {
			ruled = append(ruled, p)
		} else {
			c.parts = append(c.parts, p)
		}
	}
	return &c, ruled
}

// lend notes that some lines of rules' pages count for an incident in this window.
func (c *tracked) lend(parts ...part) {
	known := linesOfParts(c.lent)
	for _, p := range parts {
		if p.Lines = p.Lines.Without(known); !p.empty() {
			c.lent = append(c.lent, p)
		}
	}
}

// unlend takes some lines that have become an incident's own off those that are lent to it, or they would count twice.
func (c *tracked) unlend(lines lineset.Set) {
	for n, p := range c.lent {
		c.lent[n].Lines = p.Lines.Without(lines)
	}
	c.lent = slices.DeleteFunc(c.lent, part.empty)
}

// withoutLent returns an incident as it would be by its own lines. It is only to be read.
func (c *tracked) withoutLent() *tracked {
	if len(c.lent) == 0 {
		return c
	}
	own := *c
	own.lent = nil
	return &own
}

// withLent returns an incident's cohorts, and those of its lent lines if some of its own have failed after a window.
func (c *tracked) withLent(after int64) []Cohort {
	if len(c.lent) == 0 || c.Lines == 0 || c.cohorts[len(c.cohorts)-1].Onset <= after {
		return c.cohorts
	}
	cohorts := slices.Clone(c.cohorts)
	for _, p := range c.lent {
		cohorts = append(cohorts, p.Cohort)
	}
	slices.SortStableFunc(cohorts, func(a, b Cohort) int { return cmp.Compare(a.Onset, b.Onset) })
	return cohorts
}

// lentNews counts the lent lines that would be part of an incident's News.
func (c *tracked) lentNews() (lines int) {
	for _, p := range c.lent {
		if p.Onset > min(c.Settles, c.Paged+young-1) { // Settles moves on when its own lines are back.
			lines += p.Lines.Without(c.ever).Len()
		}
	}
	return lines
}

// standsWithLent reports whether an incident is far from its end, once its lent lines are counted.
func (t *Tracker) standsWithLent(c *tracked) bool {
	lines := c.Lines + c.borrowed()
	if lines >= t.policy.PageLines {
		return len(c.lent) > 0 && dominant(lines, c.Height)
	}
	height := max(t.policy.PageLines, c.Height+c.borrowed()) // It has had at least so many, and any page lasts until half are gone.
	return len(c.lent) > 0 && c.pagedForPlace() && 2*lines > height
}

// lentToPages returns the lines of rules' pages for which a place's page stands too.
func (t *Tracker) lentToPages() lineset.Set {
	var lent []part
	for _, c := range t.cases {
		if c.pagedForPlace() && c.Lines > 0 {
			lent = append(lent, c.lent...)
		}
	}
	return linesOfParts(lent)
}

// lostItsLenders reports whether a place has paged with too few lines of its own, and has no more than half of a page's left in all.
func (t *Tracker) lostItsLenders(c *tracked) bool {
	small := c.Kind == Fault && c.pagedForPlace() && c.Height < t.policy.PageLines && c.site.tier <= tierNode // Wider ones do not count them.
	return small && 2*(c.Lines+c.borrowed()) <= t.policy.PageLines && t.sibling(c) == nil
}

// countLent has each place's incident count the lines of rules' pages that it would have taken.
func (s side) countLent() {
	if !slices.ContainsFunc(s.cases, func(c *tracked) bool { return c.Ruled }) {
		return
	}
	var places []*tracked
	blind := s
	blind.kind = Blind
	lent := map[site][]part{} // It has a key for each of those.
	for _, c := range s.cases {
		if (s.admits(c) || blind.admits(c)) && !c.Scattered && c.Lines > 0 && (c.site.tier == tierPort || c.site.tier == tierNode) {
			places, lent[c.site] = append(places, c), nil
		}
	}
	if len(places) == 0 {
		return
	}
	for _, p := range s.ruledParts(all) { // As in a ticket, a line counts until it has left.
		for _, tier := range []tier{tierPort, tierNode} {
			wanted := p.Lines.Where(func(line uint32) bool {
				at := s.topology.from(tier, line)
				_, has := lent[at]
				return has && at.tier == tier
			})
			for at, lines := range s.topology.byTier(tier, wanted) {
				lent[at] = append(lent[at], p.with(lines))
			}
		}
	}
	for _, c := range places {
		ruled := lent[c.site] // A port takes whatever fails on it, however much later.
		if c.site.tier == tierNode {
			ruled = c.claim(ruled)
		}
		switch {
		case c.Kind == Blind:
			s.lendToBlind(c, ruled)
		case c.site.tier == tierNode, c == s.find(c.site, func(o *tracked) bool { return s.admits(o) && o.Lines > 0 }):
			c.lend(ruled...)
		}
	}
}

// claim returns those of some lines in its place that an incident has had, or that failed as it opened.
func (c *tracked) claim(parts []part) (own []part) {
	for _, p := range parts {
		if p.Onset <= min(c.Window, c.cohorts[0].Onset)-young || p.Onset >= c.Window+young {
			p.Lines = p.Lines.In(c.ever.Word)
		}
		if !p.empty() {
			own = append(own, p)
		}
	}
	return own
}

// byTier sorts some lines by their narrowest sites of at least a tier.
func (t wiring) byTier(least tier, lines lineset.Set) map[site]lineset.Set {
	sorted := map[site]lineset.Set{}
	for line := range lines.All() {
		at := t.from(least, line)
		own := sorted[at]
		own.Push(line)
		sorted[at] = own
	}
	return sorted
}

// lendToBlind counts the lines of rules' pages for the blind ticket of their place, if they would have had a ticket there too.
func (s side) lendToBlind(c *tracked, ruled []part) {
	first := c.cohorts[0].Lines.First()
	for _, at := range []site{c.site, s.topology.from(tierNode, first)} {
		if s.find(at, func(o *tracked) bool { return s.admits(o) && o.Lines > 0 && !o.Scattered }) != nil {
			return // They count for that.
		}
	}
	if c.Severity != Critical && linesOfParts(ruled).Len() >= 3 {
		c.lend(ruled...)
	}
}

// borrowed counts the lines that are lent to an incident.
func (c *tracked) borrowed() int { return linesOfParts(c.lent).Len() }
