package incident

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// releaseWell lets go of the lines that are well or retired, and of blind lines that have alerted, which may be faults.
func (t *Tracker) releaseWell() {
	for _, c := range t.cases {
		for _, p := range c.parts(math.MinInt64, t.history.calm) {
			t.move(nil, p.with(p.Lines.In(t.history.steady)))
		}
		if t.rewired {
			t.releaseRetired(c)
		}
	}
	t.releaseSeen()
}

// releaseRetired counts those lines, since their leaving is no repair.
func (t *Tracker) releaseRetired(c *tracked) {
	before := c.Lines
	t.move(nil, c.parts(math.MinInt64, func(at int) uint64 { return ^t.active.Word(at) })...)
	if c.Lines < before {
		c.Retired += before - c.Lines
		c.note(EventRetired)
	}
}

// releaseSeen lets go of the blind lines that have alerted. One that has been blind since stays, unless it is surely a fault.
func (t *Tracker) releaseSeen() {
	seen := func(line uint32) bool {
		stillBlind := t.source < t.window && t.history.blind.past(line)&1 != 0
		return !stillBlind || t.history.clear.Has(line) || t.alertsOf(line).last(recent).count() >= t.policy.Persist
	}
	for _, c := range t.cases {
		if c.Kind != Blind {
			continue
		}
		for _, p := range c.parts(math.MinInt64, t.history.alerting.Word) {
			t.move(nil, p.with(p.Lines.Where(seen)))
		}
	}
}

// reopen opens again an incident that had looked well.
func (t *Tracker) reopen(c *tracked) {
	if c.State == Open {
		return
	}
	if c.pages = c.State == Resolved; c.pages {
		c.First, c.Window, c.Opened = cmp.Or(c.First, c.Opened), t.source, t.schedule.End(t.source).UTC()
		c.Height, c.Retired = 0, 0
	}
	if c.site.tier == tierLine { // It may have been moved since.
		c.Scope = t.topology.scope(c.site, c.site.id)
	}
	c.back, c.Relapsed, c.LongestGap = true, t.source, max(c.LongestGap, t.window-c.Since)
	c.State, c.Since, c.Ended = Open, t.window, time.Time{}
	c.Flaps++
	c.note(EventRelapsed)
}

const fewChanges = 1024

// changes brings every incident up to date, and returns what has changed.
func (t *Tracker) changes() (changes []Change) {
	t.askAboutOpened()
	t.reviewMutes()
	t.reviewTicketMutes()
	incidents := t.everyIncident()
	for n, c := range incidents {
		if !c.State.Live() && c.before == nil {
			continue
		}
		if change, changed := t.finish(c); changed {
			if len(changes) == fewChanges { // A storm's are tens of megabytes, which must not be copied again and again.
				changes = slices.Grow(changes, len(incidents)-n)
			}
			changes = append(changes, change)
		}
		c.pending = pending{}
	}
	t.muteCovered()
	return changes
}

// finish brings an incident up to date once its lines have been placed, and returns its change.
func (t *Tracker) finish(c *tracked) (Change, bool) {
	was, change := c.Incident, c.difference()
	gained := change.Gained()
	news := gained.Without(c.ever)
	c.ever = c.ever.Union(news)
	c.Blind, c.Quiet = c.count(t.history.dark), 0
	if c.Kind == Fault {
		if c.Blind > 0 {
			c.Blind -= c.count(t.history.alertingLate)
		}
		for _, p := range c.parts(math.MinInt64, func(at int) uint64 { return ^t.history.alerts.word(at, 0) }) {
			c.Quiet += p.Lines.CountIn(t.history.quiet)
		}
	}
	if c.Kind == Degraded { // No line of it has evidence of its own.
		c.Blind = 0
	} else if c.isNew || c.back {
		c.Sample, c.Cause = t.sample(gained), t.causeOf(c, gained)
	}
	if c.State != Merged {
		t.recordPeak(c)
		t.recordStrike(c)
		if anew := c.back || c.Struck != was.Struck; anew && !c.reason.Valid() {
			c.forgetCauses()
		}
		t.countReturns(c, gained.Without(news))
		t.noteHangUps(c, len(gained) > 0)
		t.page(c, news.Without(c.heirs).Len())
		t.advanceRecovery(c)
	}
	if c.isNew {
		c.Escalated = time.Time{}
		c.events = slices.DeleteFunc(c.events, func(e EventType) bool { return e != EventMerged })
		c.events = slices.Insert(c.events, 0, EventOpened)
	}
	regrouped := c.moved || len(gained)+len(change.Left) > 0
	recounted := c.Blind != was.Blind || c.Quiet != was.Quiet || c.learnt
	retimed := c.paused || c.confirmed || c.Settles != was.Settles || c.Struck != was.Struck
	if !regrouped && !recounted && !retimed && len(c.events) == 0 {
		return Change{}, false
	}
	c.Updated = t.now
	if c.Lines > 0 || c.Size == 0 || c.Kind == Outage { // What becomes of its place afterwards is no part of its past.
		c.Size = max(c.Lines, t.topology.size(c.site))
	}
	if c.Lines > 0 && (regrouped || c.Worst == nil) {
		lines := LinesOf(c.cohorts)
		if c.Worst = t.topology.worst(c.site, lines); c.Lines == c.Height && !c.gathers() {
			c.Shared = t.shared(c, lines)
		}
	}
	if c.Lines == 0 && len(change.Left) > 0 && c.State != Merged { // Otherwise its worst place would be the last to recover.
		c.Worst = t.topology.worst(c.site, c.ever.In(t.active.Word).Where(func(line uint32) bool { return t.topology.from(c.site.tier, line) == c.site }))
	}
	if c.Lines > 0 {
		c.Labels = t.alertLabels(c, c.cohorts, gained)
	}
	change.Incident, change.Events, change.Unseen = c.Incident, c.events, t.unseenLimit(c)
	change.Reason = c.reason
	if len(c.heirs) > 0 && news.Without(c.heirs).Len() < change.Unseen { // The log would count them as new lines.
		change.Unseen = 0
	}
	return change, true
}

// recordPeak records a new peak, and whether the incident flaps.
func (t *Tracker) recordPeak(c *tracked) {
	if bits.Len(uint(c.Lines)) > bits.Len(uint(c.Peak)) {
		c.note(EventGrew) // Once for each doubling.
	}
	c.Peak, c.Height = max(c.Peak, c.Lines), max(c.Height, c.Lines)
	marks := &t.history.alerts
	if c.Kind == Blind {
		marks = &t.history.blind
	}
	if !c.Flapping && (c.Flaps >= 2 || t.window%recent == 0 && 2*c.count(marks.fitful) > c.Lines) { // That count is slow, and no news.
		c.Flapping = true
		c.note(EventFlapping)
	}
}

// page decides whether an incident that has gained so many lines for the first time pages, or pages again.
// A page stands for whatever fails in its place for young windows, since that is how long one fault may take to show.
func (t *Tracker) page(c *tracked, news int) {
	if c.Severity == Critical && t.window > c.Settles && !c.widened && !c.pages {
		if c.News += news; c.News > 0 && c.News+c.lentNews() >= t.policy.PageLines {
			c.note(EventSpread)
		}
	}
	if c.Severity == Critical && c.Scattered && t.window-c.Since >= young && news >= (side{Tracker: t, kind: c.Kind}).tooMany(c.site) {
		c.note(EventSpread) // A surge within one that has not ended.
	}
	escalates := c.Severity != Critical && (c.Kind == Outage || t.pagesBySize(c))
	if escalates {
		c.Severity, c.Escalated = Critical, t.now
		c.note(EventEscalated)
	}
	switch {
	case c.Severity != Critical:
	case escalates || c.pages || c.widened || slices.Contains(c.events, EventSpread):
		c.Paged, c.Settles, c.News, c.Returned = t.window, t.window+young-1, 0, 0
	case c.Lines == 0 || t.spent(c):
		c.Settles = min(c.Settles, t.window-1)
	case c.whole && c.Scattered: // It lasts as long as the rate stays high.
		c.Settles = max(c.Settles, t.window+recent)
	case c.ample: // Its own lines are back. The page that it has already sent stands for those.
		c.Settles = max(c.Settles, t.window)
	}
}

// pagesBySize reports whether an incident has enough lines to page. One cut can make some lines of a place alert, and
// leave others without data. The two incidents then count together, and the blind one waits while the fault pages for both.
func (t *Tracker) pagesBySize(c *tracked) bool {
	lines, other := c.Lines, t.sibling(c)
	if t.graced != nil {
		lines -= c.count(t.graced.Word)
	}
	switch {
	case c.Kind == Power:
		return c.Cause == wire.HungUp
	case c.Kind == Degraded:
		return false
	case c.Ruled:
		return true
	case c.Scattered:
		return c.whole && c.Lines >= t.policy.PageLines
	case lines == 0:
		return false
	case t.pagesWithSibling(c, lines):
		return true
	case other != nil && t.waitsFor(c, other):
		return false
	}
	return lines+c.borrowed() >= t.policy.PageLines || t.wholePortIsDark(c)
}

// pagesWithSibling reports whether so many lines of a fault, and the few blind ones of its place, are together enough to page.
func (t *Tracker) pagesWithSibling(c *tracked, lines int) bool {
	blind := t.sibling(c)
	return c.Kind == Fault && blind != nil && blind.Severity != Critical && blind.Lines < t.policy.PageLines &&
		lines+c.borrowed()+blind.count(t.ungraced(t.history.dark)) >= t.policy.PageLines
}

// sibling returns the incident that has the other kind of trouble in the same place, or nil.
func (t *Tracker) sibling(c *tracked) *tracked {
	if c.Ruled {
		return nil
	}
	return t.find(c.site, func(o *tracked) bool {
		ofPlace := (o.Kind == Fault || o.Kind == Blind) && !o.Scattered && !o.Ruled
		return ofPlace && o.Kind != c.Kind && o.Lines > 0 && o.silenced == c.silenced
	})
}

// wholePortIsDark reports whether a young blind incident's port has no verdict left, and is large enough to page.
// Its other lines may be in older warnings, or have been left over from a wider incident.
func (t *Tracker) wholePortIsDark(c *tracked) bool {
	return t.window-c.Since <= young && t.portIsDark(c) && t.darkPorts[c.site].unpaged >= t.policy.PageLines
}

// portIsDark reports whether an incident is a blind one, of a port that has no verdict left.
func (t *Tracker) portIsDark(c *tracked) bool {
	size := t.topology.size(c.site)
	if c.Kind != Blind || c.site.tier != tierPort || size < t.policy.PageLines {
		return false
	}
	if t.darkPorts == nil {
		t.darkPorts = t.countDarkPorts()
	}
	return t.darkPorts[c.site].lines == size
}

// darkPort counts a port's blind lines, and those of them for which no page stands and no brief silence.
type darkPort struct{ lines, unpaged int }

func (t *Tracker) countDarkPorts() map[site]darkPort {
	paged, ports := lineset.NewBitmap(t.topology.Len()), map[site]darkPort{}
	for _, c := range t.cases {
		if c.pagedForPlace() && !t.spent(c) {
			paged.Include(LinesOf(c.cohorts))
		}
	}
	for line := range lineset.Select(t.topology.Len(), t.history.dark).In(t.active.Word).All() {
		port := ports[t.topology.holding(line)]
		port.lines++
		if !paged.Has(line) && !t.spared.Has(line) {
			port.unpaged++
		}
		ports[t.topology.holding(line)] = port
	}
	return ports
}

// unseenLimit returns how many new lines end an acknowledgement.
func (t *Tracker) unseenLimit(c *tracked) int {
	if c.Severity != Critical {
		return 0
	}
	return t.outageLines(c)
}

// hold returns how many windows an incident stays Recovering. One that has relapsed
// waits for twice its longest calm, so that a flapping source keeps one ticket.
func (i *Incident) hold() int64 { return min(max(2*i.LongestGap, shortestHold), longestHold) }

// advanceRecovery moves an incident without lines toward Resolved.
func (t *Tracker) advanceRecovery(c *tracked) {
	if c.Lines > 0 || t.history.deferred.last(recent) != 0 {
		return
	}
	switch {
	case c.State == Open:
		c.State, c.Since = Recovering, t.window
		c.note(EventRecovering)
	case t.window-c.Since >= c.hold():
		if c.State = Resolved; c.Past {
			c.Closed = t.now
		} else {
			c.Ended = t.now
		}
		c.note(EventResolved)
		t.followRepaired(c)
	}
}

// sample picks the strongest of some lines among the latest alerts.
func (t *Tracker) sample(lines lineset.Set) (best []Line) {
	var weakest wire.Strength // of a sample that is full
	for line := range lines.All() {
		strength := t.history.strength(line)
		if len(best) == sampleLines && strength <= weakest {
			continue
		}
		e, at := float64(strength.Value()), len(best)
		for at > 0 && best[at-1].E < e {
			at--
		}
		best = slices.Insert(best, at, Line{ID: line, Name: t.topology.Name(line), E: e})[:min(len(best)+1, sampleLines)]
		weakest = t.history.strength(best[len(best)-1].ID)
	}
	if len(best) > 0 && best[0].E > 0 { // The others have no evidence in this window.
		best = slices.DeleteFunc(best, func(l Line) bool { return l.E == 0 })
	}
	return best
}
