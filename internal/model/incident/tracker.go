package incident

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Window is a decided window.
type Window struct {
	*wire.Record
	// Undecided are those of its blind lines that have enough verdicts, and are
	// blind only because more reports could come. Liars can arrange that, so it
	// opens no incident. Nor is it recovery.
	Undecided []uint32
	// Silences are those in force at its end.
	Silences []Silence
	// Lost is the last earlier window that a restore has lost, or 0.
	Lost int64
	// Outage is the last window of the latest run of LongOutage missed ones, or 0. It is needed only for Memory windows.
	Outage int64
	// Labels are the lines' labels as they are now, if they have any.
	Labels *facts.Table
	// Warming, if set, returns those of a few blind lines whose collectors have samples, and are still learning from them.
	Warming func(lineset.Set) lineset.Set
	// Paused, if set, returns those of a few blind lines that work, but have failed too often to pass yet.
	Paused func(lineset.Set) lineset.Set
	// Mending, if set, returns those and the ones that are being learnt, or have yet to be calm for long enough, as after an evacuation.
	Mending func(lineset.Set) lineset.Set
	// Unpolled, if set, returns those of a few blind lines that were down, and whose samples have since stopped.
	Unpolled func(lineset.Set) lineset.Set
	// Repaired, if set, reports whether most of a place's collectors have lately vouched for its repair. It must not wait for them.
	Repaired func(Repair) bool
	// Faulty, if set, reports whether a line's fault is still active. One at a shared address ends without a verdict.
	Faulty func(line uint32) bool
	// Accepted, which needs Faulty, has the lines of each recent acceptance, by the window in which it was given.
	Accepted []Cohort
	// Causes, if set, is asked about lines that have begun to alert.
	Causes AskCauses
	// Polls, if set with Causes, is asked about lines that have just gone blind.
	Polls AskPolls
	// WereOff, if set, is asked before old alerts page.
	WereOff AskWereOff
	// AroundOutage, if set, visits the windows of a short outage that ended with one, and HindsightMargin on each side.
	AroundOutage func(last int64, visit func(Hindsight))
}

func (w Window) mending() func(lineset.Set) lineset.Set {
	if w.Mending == nil {
		return w.Paused
	}
	return w.Mending
}

// Missed reports whether a window says only that the cluster was out. Its faults come later, as late alerts.
func Missed(w wire.Summary) bool { return w.Status == wire.Deferred && w.AllBlind && w.AlertLines == 0 }

// Tracker follows the decided windows, and says how each changes the incidents.
//
// An incident is a kind of trouble in a place, so trouble that returns there has the same number. A line belongs to
// one incident at most, from its onset until it has been seen well. Each window goes through the same steps:
//
//  1. Lines that are well leave (lifecycle.go). Silenced lines, and the last few of a large incident, are regrouped (remnant.go).
//     Power cuts take their lines (power.go), and lines whose causes are about to come are set aside (awaited.go).
//     So are those under a brief silence (held.go). Once the rest are placed, those that meet the carrier's own rules get pages of their own (ruled.go, lent.go).
//  2. The loose lines are counted by port, node and region, to find the widest places that have one cause (group.go).
//     A line is loose if it has no incident, or if its onset is young and no page stands for it.
//  3. Each such place's lines go to its incident (place.go). Older faults that have no page are grouped by their onsets (standing.go).
//  4. The others are scattered. They page only if they far exceed the usual rate (scatter.go).
//  5. Old lines and young ones together page for a place that has far more down than its neighbours (slow.go).
//  6. Places that are only slightly worse get tickets (degraded.go). Dead ones count as alerts of their lines (place_alerts.go).
//  7. Incidents that have outlasted their silences are released (mute.go).
//
// Its decisions depend only on the changes made so far, on Usual, on its sightings, on which lines have ever had a verdict, and on the last Memory published
// windows with their late alerts. So one that is given those (restore.go) goes on as the one that made the changes would have.
type Tracker struct {
	policy    Policy
	policySet time.Time
	schedule  wire.Schedule

	history history
	usual   Usual
	diary   diary
	backlog backlog
	moves   []Move // yet to be saved
	muting  muting
	next    ID
	cases   []*tracked // the live incidents and those that can reopen, by id
	tickets []*tracked // the same for those of the kind Degraded, which are no cases
	places  placeAlerts
	at      map[site][]*tracked
	held    lineset.Bitmap // the lines that are in an incident

	epoch      *placement.Epoch
	topology   wiring
	active     lineset.Bitmap
	rewired    bool // the epoch has changed since the scopes were last checked
	labels     *facts.Table
	silences   []Silence
	silenced   lineset.Bitmap    // nil if there are no silences
	graced     lineset.Bitmap    // see grace.go; nil unless a silence has just ended
	darkPorts  map[site]darkPort // each port's blind lines in this window, once they have been asked for
	silencedBy *facts.Table      // the labels by which silenced was found
	// See held.go. onsets has the lines that are down and in no incident, and heldBack those whose tickets are held.
	onsets, heldBack spells
	spellsUnknown    bool  // it was restored from a diary that has no onsets
	onsetsNoted      int64 // the diary has the onsets through this window
	holds
	// See lost_gasps.go. unexplained are the lines that a power cut has just been found not to explain.
	unexplained lineset.Set
	// unlikeLostGasps are lines that wait for a power cut, though their ports show none.
	unlikeLostGasps lineset.Set
	members         labelMembers

	// See past_power.go. pastCuts has a window in which each of some ports was found to have had no power.
	askWereOff AskWereOff
	pastCuts   map[site]int64

	askCauses AskCauses
	askPolls  AskPolls
	answers
	waiting  lineset.Bitmap // the lines that get no incident before their causes have come
	decisive float64
	lost     int64 // as in the newest Window
	window   int64
	now      time.Time // the window's end
	source   int64     // the window whose alerts are being placed: an earlier one, if they are late
}

// NewTracker returns a Tracker that knows of no window and no incident.
func NewTracker(policy Policy, schedule wire.Schedule) *Tracker {
	return &Tracker{
		policy: policy, schedule: schedule, next: 1, at: map[site][]*tracked{}, pastCuts: map[site]int64{},
		diary: diary{lines: map[entry]lineset.Set{}},
	}
}

// Last returns the last window that the Tracker has taken or recalled, or 0.
func (t *Tracker) Last() int64 { return t.window }

// Step takes the next window, and returns its changes in order of id. Most
// windows have none.
func (t *Tracker) Step(w Window, epoch *placement.Epoch) ([]Change, error) {
	before := t.topology.Inventory
	if err := t.enter(w, epoch); err != nil {
		return nil, err
	}
	t.forget()
	t.releaseWell()
	t.releaseOff()
	t.releaseUnpolled(w.Unpolled)
	if t.rewired {
		t.rewired = false
		t.rescope()
	}
	t.separateSilenced()
	t.awaitCauses()
	t.followOnsets()
	t.sparePaused(w.Paused)
	t.releaseShared(w)
	t.releaseAccepted(w)
	t.placePower()
	t.awaitPowerCuts()
	t.place(Fault)
	t.pageByRules()
	t.backdateUncovered()
	t.placeStanding()
	t.resumeRested(w.AroundOutage)
	if w.Status == wire.Published {
		t.measureLone(w.Warming)
		t.resumePaused()
		t.notePauses(w.Paused)
		t.handOverRemnants(w.mending())
		t.place(Blind)
		t.sides(Fault, side.countLent) // Blind lines may have made up the number.
		t.placeSlow()
		t.noteStrays()
		t.placeUnmeasured(w.Warming)
		t.placeDegraded(w.Repaired)
		t.usual.fade()
	} else {
		t.raiseOutage()
	}
	if !Missed(w.Summary) {
		t.strikeAfterGap(max(w.Lost, w.Outage))
	}
	t.confirmRestored()
	changes := t.changes()
	t.noteMoves(before)
	return changes, nil
}

// enter makes a window the newest.
func (t *Tracker) enter(w Window, epoch *placement.Epoch) error {
	before := t.topology.Inventory
	if epoch != t.epoch {
		rule, err := fdr.NewRule(epoch.Rule)
		if err != nil {
			return err
		}
		t.rewired, t.places.lines = true, nil
		t.epoch, t.topology, t.decisive = epoch, wiring{epoch.Inventory}, t.policy.decisive(rule, t.schedule.Window)
		t.active = t.topology.ActiveLines()
		t.makeRoom(t.topology.Len())
	}
	// Every new address makes another table of labels, and to read one takes a while.
	relabelled := w.Window%recent == 0 && w.Labels != t.silencedBy && slices.ContainsFunc(w.Silences, func(s Silence) bool { return s.Label.Name != "" })
	t.labels = w.Labels
	if relabelled || !slices.EqualFunc(w.Silences, t.silences, SameLines) {
		t.silences, t.silenced, t.silencedBy = w.Silences, IndexSilences(w.Silences).Lines(epoch.Inventory, w.Labels), w.Labels
	} else if t.silenced != nil && before != epoch.Inventory {
		t.resilence(before)
	}
	t.window, t.source, t.now = w.Window, w.Window, t.schedule.End(w.Window).UTC()
	t.darkPorts, t.unexplained, t.lost = nil, nil, w.Lost
	t.askCauses, t.askPolls, t.askWereOff = w.Causes, w.Polls, w.WereOff
	t.history.add(t.readPlaces(w), t.topology.Len(), t.decisive)
	t.history.markWork(t.silenced)
	t.findGraced()
	return nil
}

// makeRoom lets the Tracker hold lines with so many ids.
func (t *Tracker) makeRoom(ids int) {
	if 64*len(t.held) < ids {
		held := lineset.NewBitmap(ids)
		copy(held, t.held)
		t.held = held
	}
	t.history.alerts.grow(len(t.held))
	t.history.blind.grow(len(t.held))
}

// free gives the lines of the inventory that are in no incident.
func (t *Tracker) free(at int) uint64 { return t.active.Word(at) &^ t.held.Word(at) }

// forget drops the incidents that can no longer come back.
func (t *Tracker) forget() {
	unfileIfGone := func(c *tracked) bool {
		gone := !c.State.Live() && !c.CanReopen(t.now, t.schedule.Window)
		if gone {
			t.unfile(c)
		}
		return gone
	}
	t.cases, t.tickets = slices.DeleteFunc(t.cases, unfileIfGone), slices.DeleteFunc(t.tickets, unfileIfGone)
}

// keep adds an incident whose id is the highest so far.
func (t *Tracker) keep(c *tracked) {
	if c.Kind == Degraded {
		t.tickets = append(t.tickets, c)
	} else {
		t.cases = append(t.cases, c)
	}
	t.file(c)
}

// everyIncident returns the cases and the tickets, by id.
func (t *Tracker) everyIncident() []*tracked {
	if len(t.tickets) == 0 {
		return t.cases
	}
	return slices.SortedFunc(slices.Values(slices.Concat(t.cases, t.tickets)), byID)
}

// file indexes an incident by its place.
func (t *Tracker) file(c *tracked) {
	c.site = c.Scope.site()
	t.at[c.site] = append(t.at[c.site], c)
}

func (t *Tracker) unfile(c *tracked) {
	if t.at[c.site] = slices.DeleteFunc(t.at[c.site], func(other *tracked) bool { return other == c }); len(t.at[c.site]) == 0 {
		delete(t.at, c.site)
	}
}

// find returns the newest of a place's incidents that suits, or nil.
func (t *Tracker) find(s site, suits func(*tracked) bool) (newest *tracked) {
	for _, c := range t.at[s] {
		if c.State != Merged && !c.Past && (newest == nil || c.ID > newest.ID) && suits(c) {
			newest = c
		}
	}
	return newest
}

// open starts an incident.
func (t *Tracker) open(kind Kind, scope Scope) *tracked {
	c := &tracked{pending: pending{isNew: true}, Incident: Incident{
		ID: t.next, Kind: kind, State: Open, Severity: Warning, Scope: scope, Origin: scope,
		Window: t.source, Opened: t.schedule.End(t.source).UTC(), Since: t.window,
	}}
	t.next++
	t.keep(c)
	return c
}

func (t *Tracker) raiseOutage() {
	if c := t.find(network, func(c *tracked) bool { return c.Kind == Outage }); c != nil {
		t.reopen(c)
	} else {
		t.open(Outage, Scope{Level: LevelNetwork})
	}
}
