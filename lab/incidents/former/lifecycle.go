package former

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

// seat is an incident's place in Tracker.seats, which is free again once it is forgotten.
type seat uint32

// tracked is an incident, and what the present window has done to it so far.
type tracked struct {
	Incident
	seat seat
	ever []uint32 // ascending; it misses the lines that joined in this window, unless it is new
	// onlyBlind is Saved.OnlyBlind, which this window adds unseen to and takes seen from.
	onlyBlind, unseen, seen []uint32

	isNew        bool
	moved        bool // its scope has changed
	mustPage     bool // it has taken lines that would page by themselves
	uneven       bool // its lines that are failing again are not spread over it
	joined, left []uint32
	released     []uint32 // these left to be grouped again, and may have come back
	events       []EventType
	heir         *tracked // takes over its lines, if it was merged
	count        struct{ lines, blind, quiet, fitful int }
}

func (c *tracked) note(event EventType) {
	if !slices.Contains(c.events, event) {
		c.events = append(c.events, event)
	}
}

// had reports whether a line was ever part of the incident.
func (c *tracked) had(line uint32) bool {
	_, found := slices.BinarySearch(c.ever, line)
	return found
}

// hadOnlyBlind reports whether a line was part of the incident, which has not paged for a fault of that line.
func (c *tracked) hadOnlyBlind(line uint32) bool {
	_, found := slices.BinarySearch(c.onlyBlind, line)
	return found
}

// hadAs reports whether the incident has stood for a kind of trouble on a line.
func (c *tracked) hadAs(kind Kind, line uint32) bool {
	return c.had(line) && (kind != Fault || !c.hadOnlyBlind(line))
}

// noteBlindness notes whether a line of a fault joins without an alert, or has its first while the fault's page is fresh.
func (t *Tracker) noteBlindness(c *tracked, line *trace) {
	switch {
	case line.alerts == 0 && !c.had(line.line):
		c.unseen = append(c.unseen, line.line)
	case line.alerts != 0 && c.hadOnlyBlind(line.line) && (c.Severity != Critical || t.justPaged(c) && !t.justFlapped(c)):
		c.seen = append(c.seen, line.line)
	}
}

func (c *tracked) take(lines []*trace) {
	c.joined = slices.Grow(c.joined, len(lines))
	for _, trace := range lines {
		trace.setOwner(c.seat)
		c.joined = append(c.joined, trace.line)
	}
	c.Lines += len(lines)
	if len(c.ever) == 0 {
		c.ever = []uint32{lines[0].line}
	}
}

// reopen opens again an incident that had looked well, for some lines unless it is an outage.
func (t *Tracker) reopen(c *tracked, cause *cluster) {
	if c.State == Open {
		return
	}
	if c.State == Resolved {
		c.First, c.Window, c.Opened = cmp.Or(c.First, c.Opened), t.source, t.schedule.End(t.source).UTC()
	}
	if c.Relapsed = t.source; cause != nil {
		c.Sample = t.sample(cause)
	}
	c.LongestGap = max(c.LongestGap, t.window-c.Since)
	c.State, c.Since, c.Ended = Open, t.window, time.Time{}
	c.Flaps++
	c.note(EventRelapsed)
}

// recount lets go of the lines that are well, and counts the others.
func (t *Tracker) recount() {
	for i := range t.history.traces {
		trace := &t.history.traces[i]
		owner := t.seats[trace.owner()]
		if owner == nil {
			continue
		}
		if t.history.well(trace) || !t.topology.Active(trace.line) {
			owner.left = append(owner.left, trace.line)
			trace.setOwner(0)
			continue
		}
		if owner.heir != nil {
			owner.left = append(owner.left, trace.line)
			for owner.heir != nil {
				owner = owner.heir
			}
			owner.joined = append(owner.joined, trace.line)
			trace.setOwner(owner.seat)
		}
		if owner.Kind == Fault {
			t.noteBlindness(owner, trace)
		}
		owner.count.lines++
		owner.count.blind += int(trace.blind & 1)
		if owner.Kind == Fault && trace.alerts == 0 && trace.blind&1 == 0 {
			owner.count.quiet++
		}
		if trace.alerts.fitful() || owner.Kind == Blind && trace.blind.fitful() {
			owner.count.fitful++
		}
	}
}

// finish brings an incident up to date after the recount, and returns its change.
func (t *Tracker) finish(c *tracked) (Change, bool) {
	if !c.State.Live() && c.heir == nil {
		return Change{}, false
	}
	recounted := c.Blind != c.count.blind || c.Quiet != c.count.quiet
	c.Lines, c.Blind, c.Quiet = c.count.lines, c.count.blind, c.count.quiet
	if c.heir == nil {
		t.recordPeak(c)
		t.advanceRecovery(c)
	}
	if c.isNew {
		c.Escalated = time.Time{}
		c.events = slices.DeleteFunc(c.events, func(e EventType) bool { return e != EventMerged })
		c.events = slices.Insert(c.events, 0, EventOpened)
	}
	slices.Sort(c.joined)
	slices.Sort(c.released)
	if c.isNew {
		c.ever = nil
	}
	c.ever, c.left = union(c.ever, c.joined), union(c.left, without(c.released, c.joined))

	change := Change{Joined: c.joined, Left: c.left, Events: c.events}
	if len(c.unseen)+len(c.seen) > 0 {
		c.onlyBlind = without(union(c.onlyBlind, c.unseen), c.seen)
		change.OnlyBlind = new(c.onlyBlind)
	}
	changed := recounted || change.OnlyBlind != nil || c.moved || len(c.joined)+len(c.left)+len(c.events) > 0
	if changed {
		c.Updated = t.now
		change.Incident = c.Incident
	}
	*c = tracked{Incident: c.Incident, seat: c.seat, ever: c.ever, onlyBlind: c.onlyBlind}
	return change, changed
}

// recordPeak records a new peak, and what follows from it.
func (t *Tracker) recordPeak(c *tracked) {
	if bits.Len(uint(c.Lines)) > bits.Len(uint(c.Peak)) {
		c.note(EventGrew) // Once for each doubling.
	}
	faulty := max(c.Peak-c.PeakOthers, c.Faulty())
	if c.Peak = max(c.Peak, c.Lines); c.Kind == Fault {
		c.PeakOthers = c.Peak - faulty
	}
	if c.Severity != Critical && (c.Peak >= t.policy.PageLines && !t.trickle(c) || c.Kind == Outage) {
		c.Severity, c.Escalated = Critical, t.now
		c.note(EventEscalated)
	}
	if !c.Flapping && (c.Flaps >= 2 || 2*c.count.fitful > c.Lines) {
		c.Flapping = true
		c.note(EventFlapping)
	}
}

// advanceRecovery moves an incident without lines toward Resolved. One that has relapsed
// waits for twice its longest calm, so that a flapping source stops paging.
func (t *Tracker) advanceRecovery(c *tracked) {
	if c.Lines > 0 || t.history.deferred.last(recent) != 0 {
		return
	}
	switch hold := min(max(2*c.LongestGap, shortestHold), longestHold); {
	case c.State == Open:
		c.State, c.Since = Recovering, t.window
		c.note(EventRecovering)
	case t.window-c.Since >= hold:
		c.State, c.Ended = Resolved, t.now
		c.note(EventResolved)
	}
}
