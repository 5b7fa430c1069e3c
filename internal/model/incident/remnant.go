package incident

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// What is left of a large incident must neither keep its page open for good, nor hide behind it:
// that page was sent long ago, and says something else. So the last lines go to incidents of their own.

// spent reports whether little is left of an incident. One that has just come back may still be growing.
func (t *Tracker) spent(c *tracked) bool {
	if c.Relapsed != 0 && c.State == Open && t.window-c.Since < young {
		return false
	}
	return !dominant(c.Lines, c.Height) || c.Lines < t.policy.PageLines && 2*c.Lines <= c.Height
}

// handOverRemnants takes apart the spent incidents that have stopped shrinking.
func (t *Tracker) handOverRemnants(paused func(lineset.Set) lineset.Set) {
	working := t.pausedRemnants(paused)
	for _, c := range slices.Clone(t.cases) {
		hasRemnants := c.Kind == Blind || c.Kind == Fault && c.Severity == Critical
		if c.Lines == 0 || !hasRemnants || !t.spent(c) && !t.lostItsLenders(c) || dominant(c.count(t.history.mending)+working[c], c.Lines) {
			continue
		}
		if t.wouldPageAgain(c, LinesOf(c.cohorts)) || t.standsWithLent(c) {
			continue
		}
		finished := c.silenced && c.count(t.history.clear.Word) == c.Lines // Waiting would page for these as the silence ends.
		if !finished && c.site.tier <= tierNode && c.Blind < c.Lines && t.window-c.Since <= young+int64(t.policy.Persist) {
			continue // The other lines of a weak fault may be back with their next poll, and take some windows to be sure.
		}
		s := side{Tracker: t, kind: c.Kind, silenced: c.silenced}
		if c.Severity == Critical {
			s.leaving = c
		}
		clusters, rest := s.regroup(c.parts(math.MinInt64, all))
		// While a place within it is down that would page, it stands for that place. A storm does not for long, as it may have hidden that fault.
		storm := c.site.tier >= tierRegion && !notable(c.Lines, c.Height)
		if slices.ContainsFunc(clusters, func(left *cluster) bool {
			samePlace := left.site.tier >= c.site.tier && left.scattered == c.Scattered
			if left.lines < t.policy.PageLines {
				return samePlace && (c.Severity != Critical || t.pagesWithSibling(c, left.lines))
			}
			return samePlace || !storm
		}) {
			continue
		}
		if !s.regains(c) {
			s.rehouse(c, clusters, rest)
		}
	}
}

// regains gives a spent page the lines that it has had, and that have failed again and got only tickets, if with those it
// is far from its end. It reports whether it did. They would otherwise stay down with no page.
func (s side) regains(c *tracked) bool {
	if c.Kind != Fault || !c.pagedForPlace() || c.muted.By != 0 {
		return false
	}
	back := s.heldFaults()
	for _, other := range s.cases {
		if other.Severity != Critical && s.admits(other) && !s.pagesBySize(other) {
			back = append(back, other.parts(math.MinInt64, s.history.failing)...)
		}
	}
	for n, p := range back {
		back[n].Lines = p.Lines.In(c.ever.Word).In(s.covers).Where(func(line uint32) bool { return s.topology.from(c.site.tier, line) == c.site })
	}
	back = slices.DeleteFunc(back, part.empty)
	lines := c.count(s.history.failing) + linesOfParts(back).Len()
	if len(back) == 0 || lines < s.policy.PageLines || !dominant(lines, c.Height) {
		return false
	}
	s.move(c, back...)
	for _, p := range back {
		if p.from != nil && p.from.Lines == 0 && p.from.endsWithItsLines() {
			s.merge(p.from, c)
		}
	}
	return true
}

// separateSilenced takes the silenced lines out of incidents that have others too. Planned work is then no part of a
// cut's page, nor of its acknowledgement.
func (t *Tracker) separateSilenced() {
	t.sortSilenced()
	for _, c := range slices.Clone(t.cases) {
		if t.silenced == nil || c.silenced || c.Scattered || c.Kind == Power {
			continue
		}
		side{Tracker: t, kind: c.Kind, silenced: true}.expel(c, c.parts(math.MinInt64, t.silenced.Word))
	}
}

// expel regroups some lines that no longer belong in their incident. It is no nearer its end for that,
// unless it has paged and too few are left for a page.
func (s side) expel(c *tracked, parts []part) {
	if len(parts) == 0 {
		return
	}
	before := c.Lines
	clusters, rest := s.regroup(parts)
	s.rehouse(c, clusters, rest)
	gone := before - c.Lines
	c.Peak = max(c.Lines, c.Peak-gone)
	if c.Severity != Critical || c.Lines >= s.policy.PageLines {
		c.Height = max(c.Lines, c.Height-gone)
	}
}

// sortSilenced notes which incidents are silenced.
func (t *Tracker) sortSilenced() {
	for _, c := range t.cases {
		c.silenced = t.silenced != nil && c.count(t.silenced.Word) == c.Lines
	}
}

// regroup groups some lines of one incident by themselves. Those without data count as faults only where they would page.
func (s side) regroup(parts []part) (clusters []*cluster, rest []part) {
	g := s.grouping(nil)
	g.leftover = true
	clusters, rest = g.clusters(parts, nil)

	var counted, others []part
	dark := s.darkCommittees(rest)
	for _, p := range rest {
		lines := p.Lines.In(func(at int) uint64 { return g.sure(at) | dark.Word(at) })
		counted, others = append(counted, p.with(lines)), append(others, p.with(p.Lines.Without(lines)))
	}
	surge, rest := s.surge(counted)
	if surge != nil {
		clusters = append(clusters, surge)
	}
	return clusters, append(rest, others...)
}

// rehouse moves regrouped lines out of their incident. Scattered lines that are only blind need none.
func (s side) rehouse(from *tracked, clusters []*cluster, rest []part) {
	for _, c := range clusters {
		s.move(nil, c.parts...) // The incident that they leave is no piece of the cluster, and ends by itself.
		for i := range c.parts {
			c.parts[i].from = nil
		}
		s.house(c)
	}
	if s.kind == Fault {
		s.list(rest, from)
	} else {
		s.move(nil, rest...)
	}
}

// darkCommittees returns those of some blind lines that make up a quarter of their committee's.
// Other scattered ones are modems that were switched off while the incident lasted.
func (s side) darkCommittees(parts []part) lineset.Bitmap {
	if s.kind != Blind || len(parts) == 0 {
		return nil
	}
	left, dark := lineset.NewBitmap(64*len(s.held)), lineset.NewBitmap(64*len(s.held))
	for _, p := range parts {
		left.Include(p.Lines)
	}
	for _, committee := range s.epoch.Committees {
		own := slices.DeleteFunc(slices.Clone(committee.Lines), func(line uint32) bool { return !left.Has(line) })
		if dominant(len(own), len(committee.Lines)) {
			dark.Add(own...)
		}
	}
	return dark
}
