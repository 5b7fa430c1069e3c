package former

import (
	"cmp"
	"slices"
)

// house adds a cluster to an incident that exists, if it belongs to one.
func (t *Tracker) house(c *cluster) bool {
	if c.kind == Blind {
		// A fault never merges into blindness. It takes in only that of its own cut: not a wide
		// one, nor one so much larger that the fault would be let go with its last blind lines.
		known := slices.ContainsFunc(c.seeds, func(seed *tracked) bool { return seed.Kind == Blind })
		c.seeds = slices.DeleteFunc(c.seeds, func(seed *tracked) bool {
			return seed.Kind == Fault && (known || 20*seed.Lines <= len(c.lines) || c.site.tier > tierNode && siteOf(seed.Scope) != c.site)
		})
	}
	var host *tracked
	if len(c.seeds) > 0 {
		host = t.unite(c)
	} else if host = t.host(c); host == nil {
		return false
	}
	t.join(host, t.share(host, c))
	return true
}

// share returns the part of a cluster that its host takes. One that comes back without a page takes
// only its own lines. The others must be grouped again, as they may be a new outage.
func (t *Tracker) share(host *tracked, c *cluster) *cluster {
	if c.kind != Fault || !t.justFlapped(host) && (host.State != Recovering || host.Severity != Critical) {
		return c
	}
	own := slices.DeleteFunc(slices.Clone(c.lines), func(line *trace) bool { return !host.hadAs(Fault, line.line) })
	if len(own) == 0 || len(own) == len(c.lines) {
		return c
	}
	t.regroup = true
	return &cluster{site: c.site, kind: c.kind, lines: own}
}

func (t *Tracker) join(host *tracked, c *cluster) {
	t.reopen(host, c)
	host.take(c.lines)
}

// unite merges a cluster's young incidents into one at the cluster's site. One
// that has already paged survives, so that nobody is paged again.
func (t *Tracker) unite(c *cluster) *tracked {
	survivor := c.seeds[max(0, slices.IndexFunc(c.seeds, func(seed *tracked) bool { return seed.Severity == Critical }))]
	for _, seed := range c.seeds {
		if seed != survivor {
			seed.State, seed.MergedInto, seed.Ended, seed.heir = Merged, survivor.ID, t.now, survivor
			seed.note(EventMerged)
			survivor.Lines += seed.Lines
		}
	}
	if siteOf(survivor.Scope) != c.site {
		t.move(survivor, c.site, c.lines[0].line)
	}
	return survivor
}

// host returns the incident that a cluster belongs to, or nil.
func (t *Tracker) host(c *cluster) *tracked {
	if !t.stray(c) {
		return t.continued(c)
	}
	line := c.lines[0]
	return cmp.Or(
		t.summary(func(s *tracked) bool { return s.had(line.line) && !t.sudden(line) }),
		t.continued(c),
		t.summary(func(s *tracked) bool { return t.chronic(line, s) }),
	)
}

// continued returns the narrowest incident that a cluster continues, or nil.
func (t *Tracker) continued(c *cluster) *tracked {
	first := c.lines[0]
	for s := c.site; ; s = t.topology.above(s, first.line) {
		for _, candidate := range slices.Backward(t.at[s]) {
			if candidate.Kind != Outage && candidate.State != Merged && t.continues(c, candidate) {
				return candidate
			}
		}
		if s == network {
			return nil
		}
	}
}

// continues reports whether a cluster is more of an incident that covers it.
func (t *Tracker) continues(c *cluster, host *tracked) bool {
	s := siteOf(host.Scope)
	switch {
	case host.Kind == Blind && c.kind == Fault:
		return false
	case t.wouldHide(host, c):
		return false
	case host.State == Open && t.spreads(host, c), t.straggles(c, host):
		return true
	case t.mostlyOver(host) && (s != c.site || !notable(len(c.lines), host.Peak)):
		return false // It is no relapse of the storm.
	case s == c.site:
		sameTrouble := host.Kind == c.kind || host.State.Live() && s != network
		return sameTrouble && (host.State != Open || host.Severity != Critical || t.justPaged(host) || returning(c, host, t.troubledLately))
	}
	return host.State.Live() && returning(c, host, func(line *trace) bool { return s.tier == tierPort || line.alertedBefore() })
}

// wouldHide reports whether a cluster would page by itself, but not as part of an incident that has paged for other lines.
func (t *Tracker) wouldHide(host *tracked, c *cluster) bool {
	if t.justFlapped(host) { // Clear faults may be the first of many, and split cannot tell them from those that came back.
		news := len(c.lines) >= t.policy.PageLines || c.kind == Fault && t.clear(c.lines[0])
		return news && !returning(c, host, func(*trace) bool { return true })
	}
	if len(c.lines) < t.policy.PageLines || host.Severity != Critical || !host.State.Live() || t.justPaged(host) {
		return false
	}
	return !returning(c, host, func(line *trace) bool { return host.State == Recovering || t.troubledLately(line) })
}

func (t *Tracker) justPaged(c *tracked) bool { return c.State == Open && t.window-t.pagedIn(c) < young }

// spreads reports whether an open incident has so much of its place that more trouble there is part of it.
// A region, or the network, can have a quarter of its modems off for a night. New faults there are their own.
func (t *Tracker) spreads(host *tracked, c *cluster) bool {
	s := siteOf(host.Scope)
	size := t.topology.size(s)
	return dominant(host.Lines, size) &&
		(s.tier <= tierNode || 2*host.Lines >= size || t.window-t.pagedIn(host) < young || returning(c, host, func(*trace) bool { return true }))
}

// straggles reports whether a cluster is a lone line of a port or node that has
// just failed. Lines that are polled seldom show a brief fault after their neighbours.
func (t *Tracker) straggles(c *cluster, host *tracked) bool {
	s, line := siteOf(host.Scope), c.lines[0]
	if t.mostlyOver(host) && t.clear(line) && host.hadAs(Fault, line.line) {
		return false // It has failed anew, and may be the first of a port.
	}
	return host.State.Live() && c.site.tier == tierLine && (s.tier == tierPort || s.tier == tierNode) &&
		t.window-host.Window < 2*young && notable(host.Peak, t.topology.size(s))
}

// returning reports whether a quarter of a cluster has been in an incident, and
// left it only lately, as a weak fault's lines do between two polls.
func returning(c *cluster, host *tracked, lately func(*trace) bool) bool {
	again := 0
	for _, line := range c.lines {
		if host.hadAs(c.kind, line.line) && lately(line) {
			again++
		}
	}
	return dominant(again, len(c.lines))
}

// troubledLately reports whether a line was in trouble before, and no longer ago than a slow poll or two.
func (t *Tracker) troubledLately(line *trace) bool {
	return line.alertedBefore() || line.blind&1 != 0 && line.blind.runs() > 1 || t.habits.times(line.line, t.window-onsetTakes, t.window-recent) > 0
}
