package incident

import (
	"maps"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Lines that failed together may not come to be grouped together: a silence, a hold or a late alert can keep some back.
// So every window also looks at the faults that stand and have no page, however old, and groups them by when they began.

// spansAtOnce is how many spans of young windows are grouped in one window. Each takes a look at all incidents.
const spansAtOnce = 4

// placeStanding gives a page to the lines that would have had one, had they come when they failed.
func (t *Tracker) placeStanding() {
	s := side{Tracker: t, kind: Fault}
	spans := s.crowdedSpans()
	firsts := slices.Sorted(maps.Keys(spans))
	for n := range min(len(firsts), spansAtOnce) {
		first := firsts[(int(t.window)*spansAtOnce+n)%len(firsts)]
		parts := slices.DeleteFunc(s.standing(s.counts), func(p part) bool { return p.Onset < first || p.Onset >= first+young })
		g := s.grouping(nil)
		g.leftover = true // Faults that have gone blind count as they do in what is left of a page.
		sure, crowded := g.sure, spans[first]
		g.sure = func(at int) uint64 { return sure(at) | crowded.Word(at) } // So do those that fullestSpan has counted.
		clusters, _ := g.clusters(parts, nil)
		for _, c := range clusters {
			unpaged := c.lines >= t.policy.PageLines && slices.ContainsFunc(c.parts, part.hasOnlyATicket)
			if unpaged && linesOfParts(c.parts).CountIn(crowded.Word) > 0 {
				s.house(c)
			}
		}
	}
}

// hasOnlyATicket reports whether some lines are in no page, or wait for their tickets.
func (p part) hasOnlyATicket() bool {
	return p.from == nil || p.from.Severity != Critical && !p.from.Ruled
}

// counts gives the side's lines that are down, or alert weakly.
func (s side) counts(at int) uint64 { return s.covers(at) & s.history.down(at) }

// standing returns those faults of a mask for which no place's page stands.
func (s side) standing(mask lineset.Mask) (parts []part) {
	for _, p := range s.heldFaults() {
		parts = append(parts, p.with(p.Lines.In(mask).In(s.has)))
	}
	for _, c := range s.cases {
		if toldThrough, some := s.toldThrough(c); some {
			parts = append(parts, c.parts(toldThrough, mask)...)
		}
	}
	return slices.DeleteFunc(parts, part.empty)
}

// toldThrough returns the last onset for which an incident's page stands, and whether it can have any lines for which that does not.
func (s side) toldThrough(c *tracked) (onset int64, some bool) {
	switch {
	case c.Lines == 0 || !s.owns(c):
		return 0, false
	case c.Ruled || c.Scattered:
		return math.MinInt64, true
	case c.Severity != Critical:
		return math.MinInt64, c.Lines < s.policy.PageLines // Or else it pages as this window ends.
	}
	if c.Lines < s.policy.PageLines { // Its outage may have other lines, which it has lost to a silence or never had.
		return math.MinInt64, c.site.tier <= tierNode
	}
	return c.Settles, c.site.tier <= tierNode && !c.ample
}

// crowdedSpans finds the nodes that have enough standing faults for a page within young windows, three or more to a port.
// It returns those lines by the first of the windows. Chance seldom does that, so most windows have nothing to group.
func (s side) crowdedSpans() map[int64]lineset.Set {
	crowded := s.crowdedNodes()
	if len(crowded) == 0 {
		return nil
	}
	byNode, moved := map[site][]part{}, s.movedFromPages(crowded)
	for _, p := range s.standing(s.counts) {
		if p.from != nil && p.from.passesForChance() {
			continue
		}
		lines := p.Lines.Without(moved).Where(func(line uint32) bool { return crowded[s.topology.from(tierNode, line)] })
		for node, own := range s.topology.byTier(tierNode, lines) {
			byNode[node] = append(byNode[node], p.with(own))
		}
	}
	spans := map[int64]lineset.Set{}
	for _, parts := range byNode {
		if first, lines := s.fullestSpan(parts); lines.Len() >= s.policy.PageLines {
			spans[first] = spans[first].Union(lines)
		}
	}
	return spans
}

// movedFromPages returns the lines of some nodes that a page for another place has had, if that goes on. They failed with that place.
func (s side) movedFromPages(nodes map[site]bool) (moved lineset.Set) {
	for _, c := range s.cases {
		if c.Kind != Fault || !c.pagedForPlace() || c.Lines == 0 || c.site == network {
			continue
		}
		left := c.ever.Without(LinesOf(c.cohorts)).In(s.history.down)
		moved = moved.Union(left.Where(func(line uint32) bool {
			return nodes[s.topology.from(tierNode, line)] && s.topology.from(c.site.tier, line) != c.site
		}))
	}
	return moved
}

// passesForChance reports whether an incident's lines share nothing. They are grouped with others, but are no reason to look.
func (c *tracked) passesForChance() bool { return c.Scattered && !c.gathersByLabel() }

// crowdedNodes returns the nodes that have a ticket, and enough lines in tickets and small pages to be worth a closer look.
func (s side) crowdedNodes() map[site]bool {
	type count struct{ lines, ticketed int }
	var counts [tierNetwork + 1][]count
	crowded := map[site]bool{}
	add := func(lines lineset.Set, ticketed bool) {
		for line, n := range s.topology.counts(lines) {
			node := s.topology.from(tierNode, line)
			c := slot(&counts[node.tier], node.id)
			c.lines += n
			if ticketed {
				c.ticketed += n
			}
			if c.lines >= s.policy.PageLines && c.ticketed > 0 && s.topology.holding(line).tier <= tierNode {
				crowded[node] = true
			}
		}
	}
	for _, held := range s.heldBack.cohorts {
		add(held.Lines, true)
	}
	for _, c := range s.cases {
		toldThrough, some := s.toldThrough(c)
		for _, cohort := range c.cohorts {
			if some && !c.passesForChance() && cohort.Onset > toldThrough {
				add(cohort.Lines, c.Severity != Critical)
			}
		}
	}
	return crowded
}

// fullestSpan returns the most of some lines that began within young windows, three or more to a port, if some have only a ticket.
func (s side) fullestSpan(parts []part) (first int64, most lineset.Set) {
	slices.SortStableFunc(parts, func(a, b part) int { return int(a.Onset - b.Onset) })
	for from, p := range parts {
		if from > 0 && parts[from-1].Onset == p.Onset {
			continue
		}
		span := parts[from:]
		if end := slices.IndexFunc(span, func(later part) bool { return later.Onset >= p.Onset+young }); end >= 0 {
			span = span[:end]
		}
		ticketed := slices.ContainsFunc(span, part.hasOnlyATicket)
		lines := linesOfParts(span)
		if !ticketed || lines.Len() < max(s.policy.PageLines, most.Len()+1) {
			continue
		}
		// A modem that is switched off may alert and then have no samples.
		// So blind lines count only if as many still alert, or they are a quarter of their port.
		ports, failing := s.topology.byHolder(lines), lines.In(s.history.failing)
		halfAlert := 2*failing.Len() >= lines.Len()
		lines = lines.Where(func(line uint32) bool {
			port := s.topology.holding(line)
			counts := halfAlert || failing.Has(line) || dominant(ports[port].Len(), s.topology.size(port))
			return counts && ports[port].Len() >= 3
		})
		if lines.Len() > most.Len() {
			first, most = p.Onset, lines
		}
	}
	return first, most
}
