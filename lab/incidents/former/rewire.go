package former

// rescope follows a change of the inventory. An incident whose lines were moved,
// or whose place was renamed, takes the narrowest place that now holds them all.
func (t *Tracker) rescope() {
	type holding struct {
		site  site
		first uint32
	}
	holds := make([]*holding, len(t.seats))
	for i := range t.history.traces {
		line, owner := t.history.traces[i].line, t.seats[t.history.traces[i].owner()]
		if owner == nil || owner.Scope.Level == LevelNetwork || !t.topology.Active(line) {
			continue
		}
		if holds[owner.seat] == nil {
			holds[owner.seat] = &holding{t.topology.from(siteOf(owner.Scope).tier, line), line}
		}
		for h := holds[owner.seat]; t.topology.from(h.site.tier, line) != h.site; {
			h.site = t.topology.above(h.site, h.first)
		}
	}
	for _, c := range t.cases {
		if h := holds[c.seat]; h != nil && t.topology.scope(h.site, h.first) != c.Scope {
			t.move(c, h.site, h.first)
		}
	}
}

// move gives an incident the scope of a site, which holds a line.
func (t *Tracker) move(c *tracked, to site, line uint32) {
	if to.tier > siteOf(c.Scope).tier {
		c.note(EventGrew)
	}
	t.unfile(c)
	c.Scope, c.moved = t.topology.scope(to, line), true
	t.file(c)
}
