package incident

import (
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// One incident can span several outages, since it stays live while any line is down and for a while after.
// An acknowledgement covers only the outages that began before it. The log ends it when Struck passes Covered.

// struck returns the window in which an incident's latest outage began. That is the latest one since which enough
// lines for a page have failed, and are down together. It does not matter whether the incident has had them before.
//
// A weak fault on slow polls shows on other lines at each poll, and is still one outage. So weak alerts
// count only if they are steady, and either follow the whole incident's recovery or take nearly all that it has had of a port.
func (t *Tracker) struck(c *tracked) int64 {
	if c.Kind == Outage {
		return c.Sampled()
	}
	if c.Ruled {
		return max(t.struckByRule(c), t.struckBySize(c))
	}
	return t.struckBySize(c)
}

func (t *Tracker) struckBySize(c *tracked) int64 {
	if c.Lines+c.borrowed() < t.policy.PageLines || c.Kind == Degraded {
		return c.Struck
	}
	missing, firmIn, steadyIn := t.outageLines(c), map[site]int{}, map[site]int{}
	had := sync.OnceValue(func() *census { return t.topology.censusOf(c.ever.In(t.active.Word)) })
	steady := func(at int) uint64 { return t.firm(c)(at) | t.history.alerts.often(at, t.policy.Persist) }
	for _, cohort := range slices.Backward(c.withLent(c.Struck)) {
		if cohort.Onset <= c.Struck {
			break
		}
		firm, relapse := cohort.Lines.In(t.firm(c)), c.Struck < c.Relapsed
		for line := range cohort.Lines.In(steady).All() {
			port := t.topology.holding(line)
			if steadyIn[port]++; relapse || firm.Has(line) {
				missing--
				firmIn[port]++
			}
			if missing == 0 || port.tier <= tierNode && firmIn[port] == t.policy.PageLines {
				return cohort.Onset
			}
			if steadyIn[port] >= t.policy.PageLines && nearlyAll(steadyIn[port], had().in(port)) {
				return cohort.Onset
			}
		}
	}
	return c.Struck
}

// strikeAfterGap takes trouble that shows after a restore, or a long outage of the cluster, for another outage.
// The windows up to the lost one may have held its repair.
func (t *Tracker) strikeAfterGap(lost int64) {
	since := t.window - lost
	if lost == 0 || since > Memory {
		return
	}
	for _, c := range t.cases {
		if c.Severity != Critical || c.Lines == 0 || c.Struck > lost || c.Sampled() > lost {
			continue
		}
		if c.Kind == Fault && !c.Ruled && c.Lines+c.borrowed() < t.policy.PageLines && t.sibling(c) == nil {
			continue // As another outage, so few lines would not page.
		}
		shows := lineset.Mask(t.history.dark)
		if c.Kind == Fault {
			shows = func(at int) uint64 { return t.history.alerts.any(at, int(since)) }
		}
		c.again = since == Memory || dominant(c.count(shows), c.Lines)
	}
}

// firm gives the lines that have an incident's kind of trouble beyond doubt.
func (t *Tracker) firm(c *tracked) lineset.Mask {
	if c.Kind == Fault {
		return t.history.clear.Word
	}
	return t.history.dark
}

// outageLines returns how many lines, anywhere in an incident, are another outage. A region always has some modems going off.
func (t *Tracker) outageLines(c *tracked) int {
	if c.Ruled {
		return t.policy.PageLines
	}
	if c.Scattered {
		return max(t.policy.PageLines, c.ever.Len()/2)
	}
	return max(t.policy.PageLines, c.Size/200)
}

// recordStrike brings Struck up to date. A page may stand for both the faulty and the blind lines of its place, so both count.
func (t *Tracker) recordStrike(c *tracked) {
	if c.Struck = t.struck(c); c.again {
		c.Struck = t.window
	}
	if c.Severity != Critical || c.Kind == Outage {
		return
	}
	if other := t.sibling(c); other != nil {
		if t.waitsFor(other, c) {
			c.Struck = max(c.Struck, t.struck(other))
		}
		c.Struck = max(c.Struck, t.struckTogether(c, other))
	}
}

// struckTogether returns when an outage began that is large enough only with the lines of an incident's sibling, or 0.
func (t *Tracker) struckTogether(c, sibling *tracked) int64 {
	var onsets []int64
	for _, half := range []*tracked{c, sibling} {
		lines := 0
		for _, p := range half.parts(max(c.Struck, half.Struck), t.firm(half)) {
			if lines += p.Lines.Len(); lines >= t.policy.PageLines {
				return 0
			}
			onsets = append(onsets, slices.Repeat([]int64{p.Onset}, p.Lines.Len())...)
		}
	}
	if slices.Sort(onsets); len(onsets) < t.outageLines(c) {
		return 0
	}
	return onsets[len(onsets)-t.outageLines(c)]
}

// waitsFor reports whether a fault's page stands for the blind warning of its place.
// It does if they began together, and the fault is a fair part of the whole.
func (t *Tracker) waitsFor(blind, fault *tracked) bool {
	return blind.Kind == Blind && blind.Severity != Critical && fault.Severity == Critical &&
		max(blind.Window, t.struck(blind)) <= fault.Settles && dominant(fault.Height, fault.Height+blind.Lines)
}

// countReturns pages again, acknowledged or not, for an outage of lines that were well for long enough to resolve their incident.
func (t *Tracker) countReturns(c *tracked, returned lineset.Set) {
	if c.Severity != Critical || c.Scattered || c.pages {
		return
	}
	marks := &t.history.blind
	if c.Kind == Fault {
		marks = &t.history.alerts
	}
	if since := int(t.window - c.Paged); since < young {
		// Lines that have not been down since the last page are the rest of its outage, which shows as they are polled.
		returned = returned.In(func(at int) uint64 { return marks.between(at, lately, since+1) })
	}
	returned = returned.In(func(at int) uint64 { return ^marks.often(at, recent) }) // The others come from another incident.
	rested := returned.CountIn(func(at int) (lines uint64) {
		for age := shortestDark; age <= lately; age++ { // Weak alerts take some windows to be sure.
			lines |= ^marks.between(at, age, age+recent+shortestHold-1)
		}
		return lines
	})
	if returned.Len()-rested >= max(rested, t.policy.PageLines) {
		c.Flapped = t.window
	}
	if t.window-c.Flapped >= young { // Until then the rest of that flap shows as it is polled.
		c.Returned += rested
	}
	if c.Returned >= t.policy.PageLines && notable(c.Returned, c.Peak) && t.firmSince(c, max(c.Paged, t.window-young)) {
		c.note(EventSpread)
	}
}

// firmSince reports whether most of the lines that have joined an incident after a window are firm, and those are enough to page.
func (t *Tracker) firmSince(c *tracked, window int64) bool {
	joined, firm := 0, 0
	for _, p := range c.parts(window, all) {
		joined, firm = joined+p.Lines.Len(), firm+p.Lines.CountIn(t.firm(c))
	}
	return firm >= t.policy.PageLines && 2*firm >= joined
}
