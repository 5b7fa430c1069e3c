package check

import (
	"math/bits"
	"slices"

	"github.com/quorvet/quorvet/audit/record"
)

// checkSites wants each committee's owners at different sites, and each stop that was called safe to leave a majority, and a merger's an owner.
func (c *checker) checkSites() {
	for _, f := range c.Faults {
		if f.Name == record.SafeStop && !c.timeline.possible(f.Start, f.Start) {
			c.fail(SafeToStop, 0, "aggregator %d was called safe to stop at %v, and that left no majority", f.Nodes[0], f.Start)
		}
		if f.Name == record.SafeStop && f.Nodes[0] >= c.Aggregators && slices.ContainsFunc(c.Reports, func(r record.Report) bool {
			return r.Window == c.LastClosed(f.Start) && slices.Contains(r.Owners, f.Nodes[0]) &&
				!slices.ContainsFunc(r.Owners, func(owner int) bool { return !c.timeline.down(owner, f.Start) })
		}) {
			c.fail(SafeToStop, 0, "merger %d was called safe to stop at %v, and that left a committee no owner", f.Nodes[0], f.Start)
		}
	}
	if c.Sites == nil {
		return
	}
	for _, report := range c.Reports {
		sites := map[string]bool{}
		for _, owner := range report.Owners {
			sites[c.Sites[owner]] = true
		}
		if len(sites) < min(len(report.Owners), len(setOf(c.Sites))) {
			c.failOnce(SitesApart, report.Window, "the owners of %s are %v, and two are at one site", report.Collector, report.Owners)
		}
	}
}

// losesSite reports whether a fault takes all aggregators of one site from all the others, and leaves those a majority and one more.
// A voter can then still start.
func (c *checker) losesSite(f record.Fault) bool {
	if c.Sites == nil || f.Nodes == nil || 2*(c.Voters-bits.OnesCount(maskOf(f.Nodes)&(1<<c.Aggregators-1))-1) <= c.Voters {
		return false
	}
	lost := f.Nodes[0]
	for replica, site := range c.Sites {
		member := !c.timeline.leaves(replica, f.Start) && !c.timeline.down(replica, f.Start-1)
		if taken := slices.Contains(f.Nodes, replica); member && (taken != (site == c.Sites[lost]) || !taken && (!f.Silences(lost, replica) || !f.Silences(replica, lost))) {
			return false
		}
	}
	return true
}

// atLostSite reports whether such a fault has taken a replica.
func (c *checker) atLostSite(replica int, from, to record.Time) bool {
	return slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
		return f.Start < to && f.End > from && slices.Contains(f.Nodes, replica) && c.losesSite(f)
	})
}
