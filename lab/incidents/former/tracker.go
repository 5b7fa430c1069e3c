package former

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
	OnlyBlind    *[]uint32 // the lines that it took in as blind, or nil if those stay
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
	s := siteOf(c.Scope)
	t.at[s] = append(t.at[s], c)
	slices.SortFunc(t.at[s], func(a, b *tracked) int { return cmp.Compare(a.ID, b.ID) })
}

func (t *Tracker) unfile(c *tracked) {
	s := siteOf(c.Scope)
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
