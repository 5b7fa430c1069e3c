package incident

import (
	"cmp"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Saved is an incident as the changes so far have left it.
type Saved struct {
	Incident
	Members []Cohort    // the lines affected now, oldest first
	Ever    lineset.Set // all that ever were
}

// Recall reads a window whose changes were already made, and its late alerts.
// Windows come in order, and Restore follows.
func (t *Tracker) Recall(w Window, late []wire.Alert, epoch *placement.Epoch) error {
	err := t.enter(w, epoch)
	if err == nil && !Missed(w.Summary) {
		t.history.addLate(late, 0, t.topology.Len())
		t.history.markWork(t.silenced)
		t.history.markClear(t.decisive)
	}
	return err
}

// RecallMeasured takes all the lines that NewlyMeasured has returned, to any Tracker. It comes before Recall.
func (t *Tracker) RecallMeasured(lines lineset.Set) { t.history.measured = lines.Bitmap() }

// NewlyMeasured returns the lines that have had their first verdict since the last call. They are saved with the changes.
func (t *Tracker) NewlyMeasured() (lines lineset.Set) {
	lines, t.history.newlyMeasured = t.history.newlyMeasured, nil
	return lines
}

// Restore takes over the incidents that are live or can still reopen, in order of id, in the present
// inventory. The next to open will be numbered next. usual is nil if an earlier release made the changes.
func (t *Tracker) Restore(next ID, saved []Saved, usual *Usual, inventory *topology.Inventory) {
	t.next = next
	t.makeRoom(inventory.Len())
	for _, s := range saved {
		c := &tracked{Incident: s.Incident, cohorts: s.Members, ever: s.Ever, muted: s.Muted}
		c.Handling = Handling{}
		c.Height, c.Nightly = cmp.Or(c.Height, c.Peak), false
		c.Ruled = c.Ruled || c.PagedFor != "" && c.Peak < t.policy.PageLines // 0.7.0 did not store it.
		t.keep(c)
		if c.Kind != Degraded {
			t.held.Include(LinesOf(s.Members))
		}
		if c.Size == 0 {
			t.adopt(c, inventory.Count())
		}
		if c.Severity == Critical && c.Paged == 0 && len(c.cohorts) > 0 { // Releases up to 0.5.0 stored neither.
			c.Paged, c.Struck = c.Window, c.cohorts[len(c.cohorts)-1].Onset
		}
	}
	t.recallSpells()
	t.sortSilenced()
	if usual != nil {
		t.usual = *usual
	} else {
		t.guessUsual()
	}
}

// Usual returns what Restore must be given, besides the changes so far.
func (t *Tracker) Usual() Usual { return t.usual }

// adopt fills in what releases up to 0.4.0 did not store, so that their incidents carry on without a new page.
func (t *Tracker) adopt(c *tracked, lines int) {
	c.Scattered = c.Kind != Outage && c.site == network && !notable(c.Peak, lines)
	if c.Severity == Critical {
		c.Settles = c.Window + young - 1
		if c.Escalated.After(c.Opened) {
			c.Settles = t.schedule.At(c.Escalated) + young - 1
		}
	}
}

// guessUsual takes the scattered trouble that stands for modems that are off for eight hours at a time.
func (t *Tracker) guessUsual() {
	const off = 2880
	for _, c := range t.cases {
		if c.Kind == Fault && (c.Scattered || c.site.tier == tierLine) {
			t.usual.Faults += float64(c.Lines) / off
		}
	}
	t.usual.Blind = float64(lineset.Select(64*len(t.held), t.history.dark).CountIn(t.free)) / off
}
