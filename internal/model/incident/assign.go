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
	t.reopen(host)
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
func (t *Tracker) continues(c *cluster, host *tracked) bool {
	s, over := host.Scope.site(), t.mostlyOver(host)
	switch {
	case over && host.Kind == Blind && c.kind == Fault && c.lines[0].blind.last(recent) == 0:
		return false
	case host.State == Open && dominant(host.Lines, t.topology.size(s)):
		return true
	case t.straggles(c, host):
		return true
	case over && host.Kind == Fault && (s != c.site || !notable(len(c.lines), host.Peak)):
		return false // It is no relapse of the storm.
	case s == c.site:
		sameTrouble := host.Kind == c.kind || host.State.Live() && s != network
		return sameTrouble && (host.State != Open || host.Severity != Critical || t.young(host) || returning(c, host, t.alertedBeforeLastPoll))
	}
	return host.State.Live() && returning(c, host, func(line *trace) bool { return s.tier == tierPort || line.alertedBefore() })
}

// straggles reports whether a cluster is a lone line of a port or node that has
// just failed. Lines that are polled seldom show a brief fault after their neighbours.
func (t *Tracker) straggles(c *cluster, host *tracked) bool {
	s := host.Scope.site()
	return host.State.Live() && c.site.tier == tierLine && (s.tier == tierPort || s.tier == tierNode) &&
		t.window-host.Window < 2*young && notable(host.Peak, t.topology.size(s))
}

// returning reports whether a quarter of a cluster has been in an incident, and
// left it only lately, as a weak fault's lines do between two polls.
func returning(c *cluster, host *tracked, lately func(*trace) bool) bool {
	again := 0
	for _, line := range c.lines {
		if host.had(line.line) && lately(line) {
			again++
		}
	}
	return dominant(again, len(c.lines))
}

func (t *Tracker) alertedBeforeLastPoll(line *trace) bool {
	return line.alertedBefore() || t.habits.times(line.line, t.window-onsetTakes, t.window-recent) > 0
}
