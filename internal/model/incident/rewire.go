package incident

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// rescope follows a change of the inventory.
func (t *Tracker) rescope() {
	for _, c := range slices.Clone(t.cases) {
		t.follow(c)
	}
}

// follow gives an incident the place that now has most of its lines. A place that is renamed in pieces has two names
// for a while, and both are about as stricken. Lines in far healthier places have been moved: a few of those leave
// the incident. If they are many, it takes the narrowest place that holds them all.
func (t *Tracker) follow(c *tracked) {
	if !c.State.Live() || c.site == network {
		return
	}
	if c.Lines == 0 {
		t.followRepaired(c)
		return
	}
	lines := LinesOf(c.cohorts)
	if down := lines.In(func(at int) uint64 { return ^t.history.mending(at) }); len(down) > 0 { // The others are about to leave.
		lines = down
	}
	at := func(line uint32) site { return t.topology.from(c.site.tier, line) }
	if first := at(lines.First()); len(lines.Where(func(line uint32) bool { return at(line) != first })) == 0 {
		t.settle(c, first, lines.First())
		return
	}
	var places tally
	for line := range lines.All() {
		places.of(at(line), line).now++
	}
	home := slices.MaxFunc(places.all, func(a, b *counted) int { return a.now - b.now })
	if own := places.of(c.site, 0); own.now == home.now {
		home = own
	}
	if c.Ruled { // Its lines share a label, wherever they are. A wider place would ring.
		t.settle(c, home.site, home.line)
		return
	}
	away := lines.Where(func(line uint32) bool {
		p := places.of(at(line), line)
		return 2*p.now*t.topology.size(home.site) < home.now*t.topology.size(p.site)
	})
	if n := away.Len(); c.Kind == Power || dominant(n, c.Lines) && (n >= t.policy.PageLines || 2*n >= c.Lines) {
		t.settle(c, t.topology.widen(home.site, home.line, lines), home.line)
		return
	}
	t.settle(c, home.site, home.line)
	t.sides(c.Kind, func(s side) { // Those in the minute after their silence must leave too.
		own := away.Where(func(line uint32) bool { return t.silenced.Has(line) == s.silenced })
		s.expel(c, c.parts(math.MinInt64, own.Word))
	})
}

// followRepaired files an incident that has no lines left under the place of its tier to which all that it had have gone.
// It takes that place's name only if its trouble returns there.
func (t *Tracker) followRepaired(c *tracked) {
	to := c.Scope.site()
	if lines := c.ever.In(t.active.Word); len(lines) > 0 && c.State.Live() {
		now := t.topology.from(to.tier, lines.First())
		if t.topology.widen(now, lines.First(), lines).tier == to.tier {
			to = now
		}
	}
	if to != c.site {
		t.unfile(c)
		c.site, t.at[to] = to, append(t.at[to], c)
	}
}

// settle is relocate, if an edit has changed the scope.
func (t *Tracker) settle(c *tracked, to site, line uint32) {
	if to.tier > c.site.tier { // Nobody was paged for the wider place, so it must not take what else fails there.
		c.Settles = min(c.Settles, t.window-1)
	}
	if t.topology.scope(to, line) != c.Scope {
		t.relocate(c, to, line)
	}
}

// takeHeirs gives live incidents those of some faulty lines that they had under other ids, before the lines were retired and added again.
func (s side) takeHeirs(faulty lineset.Set) {
	for _, c := range slices.Clone(s.cases) {
		if len(faulty) == 0 || !s.owns(c) || !c.State.Live() || c.Scattered {
			continue
		}
		var ids []uint32
		for retired := range c.ever.In(func(at int) uint64 { return ^s.active.Word(at) }).All() {
			if id, found := s.topology.Lookup(s.topology.Name(retired)); found && faulty.Has(id) && s.history.bornDown(id) {
				ids = append(ids, id)
			}
		}
		if c.Ruled { // It may have had them before it was a rule's.
			ids = slices.DeleteFunc(ids, func(id uint32) bool { return !hasLabel(s.labels, id, c.pagedLabel()) })
		}
		if slices.Sort(ids); len(ids) > 0 {
			heirs := lineset.SetOf(slices.Compact(ids)...)
			c.heirs, faulty = c.heirs.Union(heirs), faulty.Without(heirs)
			c.Retired = max(0, c.Retired-heirs.Len())
			s.move(c, part{nil, Cohort{c.Window, heirs}})
			s.follow(c)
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
