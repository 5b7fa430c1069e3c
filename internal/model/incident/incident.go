package incident

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// ID numbers incidents from 1, in the order in which they opened.
type ID uint64

// Kind is what opened an incident. It never changes.
type Kind string

const (
	Fault    Kind = "fault"    // lines alerted
	Blind    Kind = "blind"    // lines that had verdicts stopped having them
	Power    Kind = "power"    // many lines of a place went off together
	Degraded Kind = "degraded" // the lines of a place are all slightly worse
	Outage   Kind = "outage"   // the cluster missed a window's deadline
)

// State is where an incident is in its life.
type State string

const (
	Open       State = "open"
	Recovering State = "recovering" // its lines look well, but it may yet flap
	Resolved   State = "resolved"
	Merged     State = "merged" // it proved to be part of MergedInto
)

// Live reports whether an incident in this state still needs attention.
func (s State) Live() bool { return s == Open || s == Recovering }

// Severity follows the most lines that an incident has affected, so it never falls.
type Severity string

const (
	Warning  Severity = "warning"
	Critical Severity = "critical" // large enough to page
)

// Incident is one problem, from its first window to its resolution.
type Incident struct {
	ID       ID       `json:"id"`
	Kind     Kind     `json:"kind"`
	State    State    `json:"state"`
	Severity Severity `json:"severity"`
	Scope    Scope    `json:"scope"`            // widens as the incident grows
	Origin   Scope    `json:"origin"`           // the scope at which it opened
	Lines    int      `json:"lines"`            // affected now
	Blind    int      `json:"blind_lines"`      // those of Lines that have no verdict
	Peak     int      `json:"peak_lines"`       // the most affected at once
	Sample   []Line   `json:"sample,omitempty"` // its strongest lines when it last opened; their evidence is kept

	// Cause is what its lines' equipment gave when it last opened, if any did.
	Cause wire.Cause `json:"cause,omitempty"`
	// PagedFor is the label, as NAME=VALUE, for which a PageRule made it critical. Labels are its lines' AlertLabels.
	PagedFor string            `json:"paged_for,omitempty"`
	Labels   map[string]string `json:"labels,omitempty"`
	// Ruled says that it is that rule's page, and stands for no place. Up to 0.7.0 a rule's page could grow into a place's.
	Ruled bool `json:"ruled,omitempty"`
	// Size is the lines that its place has in all, and Worst the places within it that have most of its lines.
	Size  int     `json:"place_lines,omitempty"`
	Worst []Share `json:"worst,omitempty"`
	// Shared is the label that set its lines apart at its Height, if any did.
	Shared Shared `json:"shared,omitzero"`
	// Scattered says that its lines share no cause that the topology shows. It takes no part of its place for granted.
	Scattered bool `json:"scattered,omitempty"`
	// Nightly says that 0.5.0 kept it from paging, as its lines were usually down at that hour.
	Nightly bool `json:"nightly,omitempty"`
	// Past says that its faults were over when they were found. Opened and Ended are theirs, even while it is recovering.
	Past bool `json:"past,omitempty"`

	// Retired counts the lines that left the inventory while it held them.
	Retired int `json:"retired_lines,omitempty"`

	// Height is its peak since it opened, or last came back from being resolved.
	Height int `json:"height_lines,omitempty"`

	// Settles is the last window whose new faults its page stands for.
	// News counts the lines that it has gained since, and never had before.
	Settles int64 `json:"settles_window,omitempty"`
	News    int   `json:"new_lines,omitempty"`
	// Paged is the window of its last page. Returned counts the lines that have failed again since, after a long pause.
	Paged    int64 `json:"paged_window,omitempty"`
	Returned int   `json:"returned_lines,omitempty"`
	// Flapped is the last window in which enough lines for a page did so after a short one.
	Flapped int64 `json:"flapped_window,omitempty"`
	// Struck is the window in which its latest outage began. See [Tracker.struck].
	Struck int64 `json:"struck_window,omitempty"`
	// Paused is the last window in which its lines were found to work, though they had no verdicts.
	Paused int64 `json:"paused_window,omitempty"`
	// Causes are what its lines have given as their reasons, since its latest outage began.
	Causes causes `json:"causes,omitempty"`
	// Confirmed is set only after a restore.
	Confirmed Confirmed `json:"confirmed,omitzero"`

	Quiet      int `json:"quiet_lines,omitempty"` // those of a fault's Lines that are not blind, and have not alerted within Memory
	PeakOthers int `json:"peak_others,omitempty"` // up to 0.4.0: those of a fault's Peak that had joined it without data

	Window    int64     `json:"window"`                    // the window that opened it, or brought it back once it was resolved
	Opened    time.Time `json:"opened"`                    // that window's end
	First     time.Time `json:"first,omitzero"`            // when it first opened, if it has come back
	Relapsed  int64     `json:"relapsed_window,omitempty"` // the window of its last relapse
	Updated   time.Time `json:"updated"`
	Escalated time.Time `json:"escalated,omitzero"` // when it went from Warning to Critical
	Ended     time.Time `json:"ended,omitzero"`     // when it was resolved or merged
	// Closed is when one that is Past was resolved, which can be hours after Ended. See ClosedAt.
	Closed time.Time `json:"closed,omitzero"`

	Flapping   bool  `json:"flapping"`
	Flaps      int   `json:"flaps"`                 // relapses after it looked well
	Since      int64 `json:"since_window"`          // the window in which it last opened or began to recover
	LongestGap int64 `json:"longest_gap,omitempty"` // the most windows for which it looked well before a relapse
	MergedInto ID    `json:"merged_into,omitempty"`

	Handling
}

// Handling is the part of an incident that the log keeps up by itself. A Change has none of it.
type Handling struct {
	Reason       wire.Reason `json:"reason,omitzero"` // why the strongest line of its Sample that has one alerted
	Acknowledged *Stamp      `json:"acknowledged,omitempty"`
	Notes        []Note      `json:"notes,omitempty"`
	SilencedBy   uint64      `json:"silenced_by,omitempty"` // a Silence in force at the time of reading

	// Muted is set once silences keep it from the pager, and until it pages again.
	Muted Mute `json:"muted,omitzero"`
	// Repages counts the times that it had to page again at the same severity, because it spread or an acknowledgement ended. Repaged is the last.
	Repages int       `json:"repages,omitempty"`
	Repaged time.Time `json:"repaged,omitzero"`
	// Unseen counts the lines that it has gained since it was acknowledged, and never had before.
	Unseen int `json:"unseen_lines,omitempty"`
	// Covered is the last window whose outages the acknowledgement covers. The first change after that sets it.
	Covered int64 `json:"covered_window,omitempty"`
}

// Repage ends an acknowledgement for news that leaves the severity as it is.
func (h *Handling) Repage(at time.Time) {
	h.Acknowledged, h.Covered, h.Repages, h.Repaged = nil, 0, h.Repages+1, at
}

// Sampled returns the window of the incident's Sample, its reason and its evidence.
func (i *Incident) Sampled() int64 { return cmp.Or(i.Relapsed, i.Window) }

// Line is one line of an incident's sample.
type Line struct {
	ID   uint32  `json:"id"`
	Name string  `json:"line"`
	E    float64 `json:"e"` // its merged e-value; 0 for a blind line
}

// Stamp says who did something, and when.
type Stamp struct {
	By string    `json:"by"`
	At time.Time `json:"at"`
}

// Note is an operator's remark on an incident.
type Note struct {
	Stamp
	Text string `json:"text"`
}

// Paging reports whether the incident is one to wake someone for.
func (i *Incident) Paging() bool { return i.State.Live() && i.Severity == Critical }

// ClosedAt returns when an incident stopped being live. How long it is remembered counts from then.
func (i *Incident) ClosedAt() time.Time { return cmp.Or(i.Closed, i.Ended) }

// CanReopen reports whether a resolved incident would come back under its id.
func (i *Incident) CanReopen(now time.Time, window time.Duration) bool {
	return i.State == Resolved && now.Sub(i.ClosedAt()) <= Reopen*window
}

// WorstFirst orders incidents by their state, their severity and their size. Of equal ones the newer is first.
func WorstFirst(a, b Incident) int {
	states := []State{Open, Recovering, Resolved, Merged}
	return cmp.Or(
		cmp.Compare(slices.Index(states, a.State), slices.Index(states, b.State)),
		cmp.Compare(a.urgency(), b.urgency()),
		cmp.Compare(b.size(), a.size()), cmp.Compare(b.Peak, a.Peak), cmp.Compare(b.ID, a.ID),
	)
}

// urgency puts critical incidents before warnings. After both come open faults
// of which little is left, and none of that alerting: those are about to be taken apart.
func (i *Incident) urgency() int {
	switch {
	case i.State == Open && i.Kind == Fault && i.Faulty() == 0 && !dominant(i.Lines, i.Peak):
		return 2
	case i.Severity == Warning:
		return 1
	}
	return 0
}

// size is the lines affected now. An outage of the cluster affects them all.
func (i *Incident) size() int {
	if i.Kind == Outage && i.State == Open {
		return math.MaxInt
	}
	return i.Lines
}
