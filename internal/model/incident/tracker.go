package incident

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Change is what one window did to one incident.
type Change struct {
	Incident     Incident // as it now stands, without what people added
	Joined, Left []uint32 // ascending line ids
	Events       []EventType
	OnlyBlind    *[]uint32 // the new [Saved.OnlyBlind], or nil if that stays
}

// Renews reports whether the change makes an incident call for attention anew.
// The log's commands depend on it, so its answers must never change.
func (c *Change) Renews(before *Incident) bool {
	after := &c.Incident
	return after.State.Live() && (before.State == Resolved || before.Severity != after.Severity || before.Scope.Level != after.Scope.Level)
}

// Saved is an incident as the changes so far have left it.
type Saved struct {
	Incident
	Members []uint32 // the lines affected now, ascending
	Ever    []uint32 // all that ever were
	// OnlyBlind are those of Ever that a fault took in as blind, and for whose faults it has not paged.
	OnlyBlind []uint32
}

// Window is a decided window.
type Window struct {
	*wire.Record
	// Undecided are those of its blind lines that have enough verdicts, and are
	// blind only because more reports could come. Liars can arrange that, so it
	// opens no incident. Nor is it recovery.
	Undecided []uint32
}

// Tracker follows the decided windows, and says how each changes the incidents.
//
// Its decisions depend only on the changes made so far, the last Memory published
// windows with their late alerts, and the alerts of the last LongMemory. So one that is given those, by
// Restore, Recall and Remember, goes on as the one that made the changes would have.
type Tracker struct {
	policy   Policy
	schedule wire.Schedule

	history history
	habits  habits
	next    ID
	cases   []*tracked // the live incidents and those that can reopen, by id
	at      map[site][]*tracked
	seats   []*tracked // the same, with gaps; the first is always nil
	free    []seat

	epoch    *placement.Epoch
	topology topology
	rewired  bool // the epoch has changed since the scopes were last checked
	regroup  bool // some lines of a cluster were left out of its incident
	decisive float64
	window   int64
	now      time.Time // the window's end
	source   int64     // the window whose alerts are being placed: an earlier one, if they are late
}

// NewTracker returns a Tracker that knows of no window and no incident.
func NewTracker(policy Policy, schedule wire.Schedule) *Tracker {
	return &Tracker{
		policy: policy, schedule: schedule, next: 1,
		at: map[site][]*tracked{}, seats: []*tracked{nil}, habits: habits{began: map[uint32][]int64{}},
	}
}

// Remember takes the ascending alerts of an Ordinary window whose changes were
// already made, in an inventory of so many lines. Windows come in order.
func (t *Tracker) Remember(window int64, alerts []uint32, lines int) {
	if t.policy.Habits {
		t.habits.note(window, alerts, lines)
	}
}

// Recall reads a window whose changes were already made, and its late alerts.
// Windows come in order, and Restore follows.
func (t *Tracker) Recall(w Window, late []wire.Alert, epoch *placement.Epoch) error {
	t.history.recall(w, late, epoch.Inventory.Len())
	return t.enter(w.Window, epoch)
}

// Restore takes over the incidents that are live or can still reopen, in order
// of id. The next to open will be numbered next.
func (t *Tracker) Restore(next ID, saved []Saved) {
	t.next = next
	members := map[seat][]uint32{}
	for _, s := range saved {
		c := &tracked{Incident: s.Incident, ever: s.Ever, onlyBlind: s.OnlyBlind}
		c.Handling = Handling{}
		t.admit(c)
		members[c.seat] = s.Members
	}
	t.history.restore(members)
}

// Step takes the next window, and returns its changes in order of id. Most
// windows have none.
func (t *Tracker) Step(w Window, epoch *placement.Epoch) ([]Change, error) {
	if err := t.enter(w.Window, epoch); err != nil {
		return nil, err
	}
	t.history.add(w, t.topology.Len())
	if Ordinary(len(w.Alerts), t.topology.Count()) {
		t.Remember(t.window, alertedLines(w.Record), t.topology.Count())
	}
	t.habits.expire(t.window)
	t.forget()
	if t.rewired {
		t.rewired = false
		t.rescope()
	}

	t.releaseFaulty()
	t.place(Fault, nil)
	t.split()
	t.splitDeadPorts()
	if w.Status == wire.Published {
		t.place(Blind, t.releaseBlind())
	} else {
		t.raiseOutage()
	}
	return t.changes(), nil
}

func (t *Tracker) enter(window int64, epoch *placement.Epoch) error {
	if epoch != t.epoch {
		rule, err := fdr.NewRule(epoch.Rule)
		if err != nil {
			return err
		}
		t.rewired = true
		t.epoch, t.topology, t.decisive = epoch, topology{epoch.Inventory}, t.policy.decisive(rule, t.schedule.Window)
	}
	t.window, t.source, t.now = window, window, t.schedule.End(window).UTC()
	return nil
}

// changes brings every incident up to date, and returns what has changed.
func (t *Tracker) changes() (changes []Change) {
	t.recount()
	for _, c := range t.cases {
		if change, changed := t.finish(c); changed {
			changes = append(changes, change)
		}
	}
	return changes
}

func alertedLines(record *wire.Record) []uint32 {
	lines := make([]uint32, len(record.Alerts))
	for i, alert := range record.Alerts {
		lines[i] = alert.Line
	}
	return lines
}

// forget drops the incidents that can no longer come back.
func (t *Tracker) forget() {
	t.cases = slices.DeleteFunc(t.cases, func(c *tracked) bool {
		gone := !c.State.Live() && !c.CanReopen(t.now, t.schedule.Window)
		if gone {
			t.unfile(c)
			t.seats[c.seat], t.free = nil, append(t.free, c.seat)
		}
		return gone
	})
}

// CanReopen reports whether a resolved incident would come back under its id.
func (i *Incident) CanReopen(now time.Time, window time.Duration) bool {
	return i.State == Resolved && now.Sub(i.Ended) <= Reopen*window
}

// admit adds an incident, whose id is the highest so far.
func (t *Tracker) admit(c *tracked) {
	if len(t.free) == 0 {
		t.seats, t.free = append(t.seats, nil), append(t.free, seat(len(t.seats)))
	}
	c.seat, t.free = t.free[len(t.free)-1], t.free[:len(t.free)-1]
	t.seats[c.seat], t.cases = c, append(t.cases, c)
	t.file(c)
}

// file indexes an incident by its scope, in order of id.
func (t *Tracker) file(c *tracked) {
	s := c.Scope.site()
	t.at[s] = append(t.at[s], c)
	slices.SortFunc(t.at[s], func(a, b *tracked) int { return cmp.Compare(a.ID, b.ID) })
}

func (t *Tracker) unfile(c *tracked) {
	s := c.Scope.site()
	if t.at[s] = slices.DeleteFunc(t.at[s], func(other *tracked) bool { return other == c }); len(t.at[s]) == 0 {
		delete(t.at, s)
	}
}

// open starts an incident.
func (t *Tracker) open(kind Kind, scope Scope) *tracked {
	c := &tracked{isNew: true, Incident: Incident{
		ID: t.next, Kind: kind, State: Open, Severity: Warning, Scope: scope, Origin: scope,
		Window: t.source, Opened: t.schedule.End(t.source).UTC(), Since: t.window,
	}}
	t.next++
	t.admit(c)
	return c
}

func (t *Tracker) raiseOutage() {
	i := slices.IndexFunc(t.at[network], func(c *tracked) bool { return c.Kind == Outage })
	if i < 0 {
		t.open(Outage, Scope{Level: LevelNetwork})
		return
	}
	t.reopen(t.at[network][i], nil)
}
