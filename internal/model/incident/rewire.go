package incident

// rescope follows a change of the inventory. An incident whose lines were moved,
// or whose place was renamed, takes the narrowest place that now holds them all.
func (t *Tracker) rescope() {
	for _, c := range t.cases {
		if c.Lines == 0 || c.site == network {
			continue
		}
		lines := LinesOf(c.cohorts)
		first := lines.First()
		if to := t.topology.widen(t.topology.from(c.site.tier, first), first, lines); t.topology.scope(to, first) != c.Scope {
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
