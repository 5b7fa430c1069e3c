package incident

import (
	"cmp"
	"slices"
)

// house adds a cluster to an incident that exists, if it belongs to one.
func (t *Tracker) house(c *cluster) bool {
	if c.kind == Blind { // A small fault would be let go with the cut's last blind lines, though nobody saw it recover.
		c.seeds = slices.DeleteFunc(c.seeds, func(seed *tracked) bool { return seed.Kind == Fault && 20*seed.Lines <= len(c.lines) })
	}
	var host *tracked
	if len(c.seeds) > 0 {
		host = t.unite(c)
	} else if host = t.host(c); host == nil {
		return false
	}
	t.revive(host)
	host.take(c.lines)
	return true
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
	if survivor.Scope.site() != c.site {
		t.unfile(survivor)
		survivor.Scope = t.topology.scope(c.site, c.lines[0].line)
		t.file(survivor)
		survivor.note(EventGrew)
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
// The tail of an old, large incident must not swallow a new fault: its page was
// sent long ago.
func (t *Tracker) continues(c *cluster, host *tracked) bool {
	s, first := host.Scope.site(), c.lines[0]
	if host.State == Open && dominant(host.Lines, t.topology.size(s)) {
		return true
	}
	if c.kind == Fault && t.waning(host) && first.blind.last(recent) == 0 {
		return false
	}
	if s == c.site {
		sameTrouble := host.Kind == c.kind || host.State.Live() && s != network
		return sameTrouble && (host.State != Open || host.Severity != Critical || t.young(host) || t.returning(c, host))
	}
	// Lines that are polled seldom show a brief fault after their neighbours have recovered from it.
	straggles := c.site.tier == tierLine && s.tier <= tierNode && t.window-host.Window < 2*young && notable(host.Peak, t.topology.size(s))
	return host.State.Live() && (straggles || host.had(first.line) && (s.tier == tierPort || first.alerts>>recent != 0))
}

// returning reports whether a good part of a cluster has only just left an
// incident, as a weak fault's lines do between two polls.
func (t *Tracker) returning(c *cluster, host *tracked) bool {
	again := 0
	for _, line := range c.lines {
		if host.had(line.line) && (line.alerts>>recent != 0 || t.habits.times(line.line, t.window-onsetTakes, t.window-recent) > 0) {
			again++
		}
	}
	return dominant(again, len(c.lines))
}
