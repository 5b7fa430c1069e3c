package former

import (
	"iter"
	"math/bits"
	"slices"
)

// An incident's page stands only for the lines that failed around its time. Lines that would
// page by themselves must not vanish in an incident that paged long ago, or that never will.
// continues refuses them if they come in one window. But lines that are polled seldom
// come a few at a time, so they are grouped again here, and split off once they are enough.

// pagedIn returns the window in which a critical incident last opened or escalated.
func (t *Tracker) pagedIn(c *tracked) int64 {
	if c.Escalated.IsZero() {
		return c.Since
	}
	return max(c.Since, t.escalatedIn(c))
}

// justFlapped reports whether a critical incident is young only by a relapse from Recovering, which pages nobody.
// Its own lines may still be coming back, but it stands for no others.
func (t *Tracker) justFlapped(c *tracked) bool {
	if c.Severity != Critical || !t.young(c) || c.Relapsed <= c.Window || t.window-c.Window < young {
		return false
	}
	return c.Escalated.IsZero() || t.window-t.escalatedIn(c) >= young
}

func (t *Tracker) escalatedIn(c *tracked) int64 { return t.schedule.At(c.Escalated) - 1 }

// split gives incidents of their own to the clear faults that joined others of late, where together they would page.
func (t *Tracker) split() {
	lines := t.concentrated(t.unpaged())
	if len(lines) == 0 {
		return
	}
	owners := map[seat]bool{}
	for _, line := range lines {
		owners[line.owner()] = true
	}
	seeds := slices.DeleteFunc(t.seeds(Fault), func(c *tracked) bool { return owners[c.seat] })
	clusters, _ := t.grouping(Fault, 0).clusters(lines, seeds)
	clusters = slices.DeleteFunc(clusters, func(c *cluster) bool { return len(c.lines) < t.policy.PageLines })
	// Many at once, just after a summary has paged, are the storm that it paged for.
	storm := len(clusters) > burstKept
	clusters = slices.DeleteFunc(clusters, func(c *cluster) bool { return (storm || c.site == network) && t.followsPage(c) })
	if len(clusters) > burstKept {
		sortLargestFirst(clusters)
		clusters = append(clusters[:burstKept], summaryOf(clusters[burstKept:]))
	}
	for _, c := range clusters {
		t.splitOff(c)
	}
}

// unpaged returns the clear faults that began of late, and for which their incidents have not paged.
func (t *Tracker) unpaged() (lines []*trace) {
	within, some := make([]int64, len(t.seats)), false // by seat: an onset counts if fewer windows ago than this
	for _, c := range t.cases {
		switch {
		case c.Kind != Fault || c.State != Open || c.isNew:
		case c.Severity != Critical && (c.Lines < t.policy.PageLines || t.trickle(c)):
			within[c.seat] = Memory
		case c.Severity != Critical: // It is about to page.
		case c.Origin.Level == LevelNetwork && !notable(c.Peak, t.topology.Count()): // A summary has no one cause to spread.
			within[c.seat] = t.window - t.pagedIn(c)
		default:
			within[c.seat] = t.window - t.pagedIn(c) - young + 1
		}
		some = some || within[c.seat] > 0
	}
	for i := 0; some && i < len(t.history.traces); i++ {
		line := &t.history.traces[i]
		if age := t.window - t.history.onsetIn(line); line.strength() != 0 && age < within[line.owner()] && t.clear(line) &&
			t.history.wellBefore(line, t.seats[line.owner()].hadOnlyBlind(line.line)) && t.habits.times(line.line, t.window-onsetTakes, t.window-age) == 0 {
			lines = append(lines, line)
		}
	}
	return lines
}

// concentrated returns those of some lines that are enough to page in one place, and a notable part of it.
func (t *Tracker) concentrated(lines []*trace) []*trace {
	sites := func(line *trace) iter.Seq[site] {
		return func(yield func(site) bool) {
			for s := t.topology.from(tierPort, line.line); yield(s) && s != network; {
				s = t.topology.above(s, line.line)
			}
		}
	}
	counts := map[site]int{}
	for _, line := range lines {
		for s := range sites(line) {
			counts[s]++
		}
	}
	return slices.DeleteFunc(lines, func(line *trace) bool {
		for s := range sites(line) {
			if counts[s] >= t.policy.PageLines && notable(counts[s], t.topology.size(s)) {
				return false
			}
		}
		return true
	})
}

// onset returns how many windows ago the line's first alert within Memory was.
func (t *trace) onset() int { return bits.Len32(uint32(t.alerts)) - 1 }

// onsetIn returns the window of the line's onset, or the newest if it has none.
func (h *history) onsetIn(line *trace) int64 { return h.windows[max(0, line.onset())] }

// wellBefore reports whether a line was seen to be well before its onset. Otherwise its fault may be an old one that was out of sight.
// Blindness is enough if its incident has had it only as blind. Of the oldest onsets, what little is remembered must do.
func (h *history) wellBefore(line *trace, orBlind bool) bool {
	since := line.onset() + 1
	unseen := h.deferred >> since
	if !orBlind {
		unseen |= line.blind >> (since - h.deferred.last(since).count())
	}
	enough := max(2, min(recent, Memory-since))
	for shift := 0; since+shift+enough <= Memory; shift++ {
		if (unseen >> shift).last(enough) == 0 {
			return true
		}
	}
	return false
}

// followsPage reports whether most of a cluster failed within young windows of its incidents' pages.
func (t *Tracker) followsPage(c *cluster) bool {
	soon := 0
	for _, line := range c.lines {
		if owner := t.seats[line.owner()]; owner.Severity == Critical && t.history.onsetIn(line)-t.pagedIn(owner) < young {
			soon++
		}
	}
	return 2*soon > len(c.lines)
}

// splitOff moves a cluster out of its incidents, and into one of its own site.
func (t *Tracker) splitOff(c *cluster) {
	taken := map[*tracked][]uint32{}
	for _, line := range c.lines {
		owner := t.seats[line.owner()]
		taken[owner] = append(taken[owner], line.line)
	}
	for owner, lines := range taken {
		slices.Sort(lines)
		slices.Sort(owner.joined)
		owner.released = append(owner.released, without(lines, owner.joined)...)
		owner.joined, owner.Lines = without(owner.joined, lines), owner.Lines-len(lines)
	}
	var host *tracked
	if len(c.seeds) > 0 {
		host = t.unite(c)
	} else if i := slices.IndexFunc(t.at[c.site], func(old *tracked) bool { return old.Kind == Fault && old.State == Resolved }); i >= 0 {
		host = t.at[c.site][i]
	}
	if host == nil {
		host = t.openOn(c)
	} else {
		t.join(host, c)
	}
	host.mustPage = true
}
