package incident

import (
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// A muted incident has neither a ticket nor a page. It is muted as soon as silences cover all its lines, by the clock.
// It is released only by what windows show, since those can come long after the silence has ended.

const (
	// grace is how long a line that failed under a silence may stay down after it. The last polls must come in.
	grace = time.Minute
	// longestPause is for how many windows after their silence lines may stay blind, if their collectors say that they work.
	longestPause = 60
	// SilenceMemory is for how many windows after it Lapses a silence can bear on the incidents.
	SilenceMemory = longestPause + 2*Memory
)

// MuteMark is an incident's new Muted.
type MuteMark struct {
	Incident ID   `json:"incident"`
	Muted    Mute `json:"muted,omitzero"`
}

// muting is what a Tracker has been told of silences.
type muting struct {
	begun   []Silence // those that have begun by the clock, even if they are over
	inForce *SilenceIndex
	// These index begun once they are needed: by their ends, and as they were in force in one window.
	byEnd, ofSource *SilenceIndex
	source          int64
	briefs          []Silence           // all that have an UpTo
	inventory       *topology.Inventory // the present one, by which operators name places
	marks           []MuteMark          // yet to be saved
}

// Heed takes the silences, the time and the inventory as they are now. Call it whenever one of them, or those in force, have changed.
// It needs no silence that lapsed SilenceMemory windows before that of the next Step or Late. A Tracker that is never told mutes nothing.
func (t *Tracker) Heed(silences []Silence, now time.Time, inventory *topology.Inventory) {
	m, inForce := &t.muting, InForce(silences, now)
	edited := inventory != m.inventory
	same := m.inForce != nil && slices.EqualFunc(inForce, m.inForce.silences, func(a, b Silence) bool { return a.ID == b.ID })
	m.inForce, m.inventory = IndexSilences(inForce), inventory
	before := m.begun
	m.begun, m.briefs = make([]Silence, 0, len(before)), nil
	for _, s := range silences {
		if s.UpTo > 0 {
			m.briefs = append(m.briefs, s)
			continue
		}
		for _, turn := range s.Turns(now.Add(-s.Every), now.Add(time.Nanosecond)) { // Windows that are late may be of the time before.
			if from, until := turn.Span(); !from.After(now) && until.After(from) {
				m.begun = append(m.begun, turn)
			}
		}
	}
	if !slices.EqualFunc(m.begun, before, sameTurn) { // The end of a silence changes neither index.
		m.byEnd, m.ofSource = nil, nil
	}
	if edited || !same {
		t.muteCovered()
	}
	if same { // Lines that an edit takes out of a silence are judged by the next window.
		return
	}
	for _, c := range t.cases {
		if t.window != 0 && t.awaitsRelease(c) && t.overran(c).calls {
			t.mark(c, Mute{})
		}
	}
}

// NewMutes returns the marks since the last call. They are saved with the changes.
func (t *Tracker) NewMutes() (marks []MuteMark) {
	marks, t.muting.marks = t.muting.marks, nil
	return marks
}

func (t *Tracker) mark(c *tracked, muted Mute) {
	if (muted.By == 0) != (c.muted.By == 0) {
		c.muted, t.muting.marks = muted, append(t.muting.marks, MuteMark{c.ID, muted})
	}
}

// cover says whether some silences hold all of an incident's lines or, if it has none, all that it had.
// An outage of the cluster never has any, so no work on the network excuses it.
func (t *Tracker) cover(c *tracked, inForce *SilenceIndex) Mute {
	switch {
	case inForce.Len() == 0 || t.muting.inventory == nil:
		return Mute{}
	case c.Lines == 0:
		return inForce.Cover(c.ever, t.muting.inventory, t.labels)
	}
	return inForce.Cover(LinesOf(c.cohorts), t.muting.inventory, t.labels)
}

func (t *Tracker) muteCovered() {
	for _, c := range t.everyIncident() {
		if c.State.Live() && c.muted.By == 0 {
			t.mark(c, t.cover(c, t.muting.inForce))
		}
	}
}

// muteOpened mutes an incident that has opened in a silenced window. With a lag, that silence may be over by the clock.
func (t *Tracker) muteOpened(c *tracked) {
	muted := t.cover(c, t.muting.inForce)
	if muted.By == 0 {
		muted = t.cover(c, t.inForceAtSource())
	}
	if muted.By == 0 && t.muting.inventory != nil && t.muting.inventory != t.topology.Inventory { // Some lines have been moved since.
		muted = t.inForceAtSource().Cover(LinesOf(c.cohorts), t.topology.Inventory, t.labels)
	}
	t.mark(c, muted)
}

func (t *Tracker) inForceAtSource() *SilenceIndex {
	m := &t.muting
	if m.ofSource == nil || m.source != t.source {
		m.ofSource, m.source = IndexSilences(InForce(m.begun, t.schedule.End(t.source))), t.source
	}
	return m.ofSource
}

// awaitsRelease reports whether an incident is muted, and has lines that no silence in force holds.
func (t *Tracker) awaitsRelease(c *tracked) bool {
	unheard := c.muted.By != 0 && c.Lines > 0 && t.muting.inventory != nil
	return unheard && !t.ticketIsHeld(c) && t.cover(c, t.muting.inForce).By == 0
}

// ticketIsHeld reports whether an incident is of a single line that has not been down for TicketAfter. Work has left it so.
func (t *Tracker) ticketIsHeld(c *tracked) bool {
	single := c.site.tier == tierLine && c.Lines == 1 && !c.Ruled && c.Severity != Critical
	return single && t.now.Sub(t.schedule.End(c.cohorts[0].Onset)) < t.policy.TicketAfter
}

// isFinishedWork reports whether an incident would have paged but for its silence, and has had all its lines repaired.
// Too few lines for a page get tickets of their own, and do not bring it back.
func (s side) isFinishedWork(c *tracked) bool {
	return !s.silenced && c.muted.By != 0 && c.Severity == Critical && c.Lines == 0
}

// repairedWork returns the lines that have left such incidents, and do not alert now. Their recent alerts open nothing.
func (s side) repairedWork() (lines lineset.Set) {
	for _, c := range s.cases {
		if c.Kind == Fault && s.kind == Fault && s.isFinishedWork(c) && (c.State == Open || s.window-c.Since < recent) {
			lines = lines.Union(c.ever.In(func(at int) uint64 { return ^s.history.alerting.Word(at) }))
		}
	}
	return lines
}

// reviewMutes runs once lines have been placed. It releases the incidents that have outlasted their silences.
// If too few lines are down for a page, those get tickets, and the incident recovers unheard.
func (t *Tracker) reviewMutes() {
	for _, c := range slices.Clone(t.cases) {
		if c.Lines > 0 && (c.isNew || c.pages) {
			t.muteOpened(c)
		}
		if !t.awaitsRelease(c) {
			continue
		}
		switch o := t.overran(c); {
		case o.calls:
			t.mark(c, Mute{})
		case len(o.standing) > 0 && !o.waits:
			t.move(nil, o.well...)
			s, known := side{Tracker: t, kind: c.Kind, leaving: c}, len(t.cases)
			clusters, rest := s.regroup(o.standing)
			s.rehouse(c, clusters, rest)
			for _, opened := range t.cases[known:] {
				t.muteOpened(opened)
				if t.ticketIsHeld(opened) {
					t.mark(opened, c.muted)
				}
			}
		}
	}
}

// overrun is what is left of a muted incident, among the lines that no silence excuses any longer.
type overrun struct {
	standing []part // not seen to be repaired; empty unless some line is down
	well     []part
	waits    bool // more lines may yet count
	calls    bool // enough are down for its page, or for its ticket if it is a warning
}

func (t *Tracker) overran(c *tracked) (o overrun) {
	var down, weak lineset.Set
	var due []part
	stillCut := c.Kind == Power && t.makePowerCut(LinesOf(c.cohorts).In(t.history.off.now))
	for _, e := range t.excuses(c.parts(math.MinInt64, all)) {
		if t.window < e.due {
			o.waits = o.waits || t.silenced == nil || e.Lines.CountIn(t.silenced.Word) < e.Lines.Len()
			continue
		}
		// A line that is moved out of its silence has no minute. But if it is well, its last alerts were the work's.
		alerted := e.Lines.In(t.alertedSince(e.due)).In(func(at int) uint64 { return t.history.faulty(at) | ^t.history.workedOn.Word(at) })
		dark := e.Lines.In(func(at int) uint64 { return t.history.dark(at) | t.history.undecided[0].Word(at) })
		if stillCut {
			dark = dark.Union(e.Lines.In(t.history.off.now))
		}
		missed := t.history.deferred
		if !e.lifted && missed.last(recent+1) != 0 { // Collectors are still returning.
			o.waits = o.waits || len(dark) > 0 || missed&1 != 0
			dark = dark.In(t.stayedDarkSince(e.due))
		}
		switch {
		case e.lifted && missed&1 != 0: // Whoever lifts a silence asks for pages again, so an outage of the cluster prolongs nothing.
			dark = e.Lines
		case t.window-e.due < longestPause-recent:
			dark = dark.Without(t.pausedAmong(c, dark))
		}
		due, down = append(due, e.part), down.Union(alerted).Union(dark)
		weak = weak.Union(alerted.In(func(at int) uint64 { return t.history.failing(at) &^ t.history.clear.Word(at) }))
	}
	if len(down) == 0 {
		return o
	}
	standing := down
	if len(weak) > 0 { // A weak fault shows on other lines in each window, so only leaving the incident is a repair.
		standing = linesOfParts(due)
	}
	for _, p := range due {
		o.standing = append(o.standing, p.with(p.Lines.In(standing.Word)))
		o.well = append(o.well, p.with(p.Lines.Without(standing)))
	}
	o.standing = slices.DeleteFunc(o.standing, part.empty)
	o.calls = t.callsFor(c, standing)
	return o
}

// callsFor reports whether some lines that are down deserve all the attention that their incident would get.
func (t *Tracker) callsFor(c *tracked, down lineset.Set) bool {
	if critical := c.Severity == Critical || t.pagesBySize(c); !critical {
		return true
	}
	if c.Ruled { // Its rule may have been removed meanwhile.
		return down.Len() >= t.policy.PageLines || t.wouldPageAgain(c, down)
	}
	if down.Len() >= max(c.Height, c.Lines) && (c.Kind == Power || t.portIsDark(c)) { // Those can page with fewer lines.
		return true
	}
	return down.Len()+c.borrowed() >= t.policy.PageLines || t.pagesWithSibling(c, down.Len())
}

// alertedSince gives the lines that have alerted in a recent window, from one on.
func (t *Tracker) alertedSince(window int64) lineset.Mask {
	return func(at int) uint64 {
		lines := t.history.alerts.any(at, int(min(recent, t.window-window+1)))
		if t.source < t.window && t.source >= window {
			lines |= t.history.clear.Word(at) & t.history.alerting.Word(at)
		}
		return lines
	}
}

// stayedDarkSince gives the lines that have been blind for longer than collectors take to return, in the published windows from one on.
// So outages that keep coming cannot put a page off for good.
func (t *Tracker) stayedDarkSince(window int64) lineset.Mask {
	since := int(min(Memory-1, t.window-window+1))
	if published := since - t.history.deferred.last(since).count(); published <= recent {
		return lineset.Set(nil).Word
	}
	return func(at int) uint64 { return t.history.blind.often(at, recent) }
}

// pausedAmong returns those of some blind lines that have been so ever since their incident's were found to work.
func (t *Tracker) pausedAmong(c *tracked, dark lineset.Set) lineset.Set {
	if c.Paused == 0 {
		return nil
	}
	return dark.In(func(at int) uint64 {
		lines := ^uint64(0)
		for age := range int(min(Memory, t.window-c.Paused+1)) {
			lines &= t.history.blind.word(at, age)
		}
		return lines
	})
}

// excuse is some lines, and the first window in which their trouble is no longer put down to planned work.
type excuse struct {
	part
	due    int64
	lifted bool
}

// excuses sorts some lines by the last of their silences. Trouble that began after that has no excuse.
func (t *Tracker) excuses(parts []part) (excuses []excuse) {
	if len(parts) == 0 {
		return nil
	}
	oldest, wait := t.schedule.End(parts[0].Onset-1), t.graceWindows()
	if t.muting.byEnd == nil {
		t.muting.byEnd = lastToEnd(t.muting.begun)
	}
	silences := t.muting.byEnd.finder(t.muting.inventory, t.labels)
	for _, p := range parts {
		for _, held := range silences.heldUntil(p.Lines, oldest) {
			e := excuse{part: p.with(held.lines), due: p.Onset}
			if held.by != nil {
				_, until := held.by.Span()
				last := t.schedule.At(until) - 1
				if e.lifted = held.by.Lifted != nil; e.lifted {
					e.due = last
				} else if p.Onset <= last {
					e.due = last + wait
				}
			}
			excuses = append(excuses, e)
		}
	}
	return excuses
}

// excusedAmong returns those of a muted incident's lines whose alerts in the window being placed are put down to planned work.
func (t *Tracker) excusedAmong(c *tracked, lines lineset.Set) (excused lineset.Set) {
	for _, e := range t.excuses([]part{{c, Cohort{c.Window, lines.In(c.ever.Word)}}}) {
		if t.source < e.due {
			excused = excused.Union(e.Lines)
		}
	}
	return excused
}

func linesOfParts(parts []part) lineset.Set {
	cohorts := make([]Cohort, len(parts))
	for n, p := range parts {
		cohorts[n] = p.Cohort
	}
	return LinesOf(cohorts)
}
