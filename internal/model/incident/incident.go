// Package incident turns each window's alerts and blind lines into the few
// incidents that people can act on. It does no I/O and reads no clock.
package incident

import (
	"cmp"
	"fmt"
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
	Fault  Kind = "fault"  // lines alerted
	Blind  Kind = "blind"  // lines that had verdicts stopped having them
	Outage Kind = "outage" // the cluster missed a window's deadline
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
	Sample   []Line   `json:"sample,omitempty"` // its strongest lines at opening; their evidence is kept

	Window    int64     `json:"window"` // the window that opened it
	Opened    time.Time `json:"opened"` // that window's end
	Updated   time.Time `json:"updated"`
	Escalated time.Time `json:"escalated,omitzero"` // when it went from Warning to Critical
	Ended     time.Time `json:"ended,omitzero"`     // when it was resolved or merged

	Flapping   bool  `json:"flapping"`
	Flaps      int   `json:"flaps"`                 // relapses after it looked well
	Since      int64 `json:"since_window"`          // the window in which it last opened or began to recover
	LongestGap int64 `json:"longest_gap,omitempty"` // the most windows for which it looked well before a relapse
	MergedInto ID    `json:"merged_into,omitempty"`

	// The remaining fields are not the Tracker's doing.
	Reason       wire.Reason `json:"reason,omitzero"` // why the strongest line of its Sample that has one alerted
	Acknowledged *Stamp      `json:"acknowledged,omitempty"`
	Notes        []Note      `json:"notes,omitempty"`
	SilencedBy   uint64      `json:"silenced_by,omitempty"` // a Silence in force at the time of reading
}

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

// WorstFirst orders incidents by their state, their severity and their size. Of equal ones the newer is first.
func WorstFirst(a, b Incident) int {
	states := []State{Open, Recovering, Resolved, Merged}
	return cmp.Or(
		cmp.Compare(slices.Index(states, a.State), slices.Index(states, b.State)),
		cmp.Compare(a.Severity, b.Severity), // "critical" sorts before "warning".
		cmp.Compare(b.size(), a.size()), cmp.Compare(b.Peak, a.Peak), cmp.Compare(b.ID, a.ID),
	)
}

// size is the lines affected now. An outage of the cluster affects them all.
func (i *Incident) size() int {
	if i.Kind == Outage && i.State == Open {
		return math.MaxInt
	}
	return i.Lines
}

// Headline is the Title, with how many lines are left of a live incident that has shrunk.
func (i *Incident) Headline() string {
	if i.State.Live() && i.Lines < i.Peak && i.Scope.Level != LevelLine {
		return fmt.Sprintf("%d of %s", i.Lines, i.Title())
	}
	return i.Title()
}

// Title describes the incident at its peak. Renewed compares it with stored ones, so its wording must not change.
func (i *Incident) Title() string {
	what := "faulty"
	if i.Kind == Blind {
		what = "without data"
	}
	switch {
	case i.Kind == Outage:
		return "the cluster is not publishing on time"
	case i.Scope.Level == LevelLine:
		return fmt.Sprintf("1 line %s: %s", what, i.Scope.Line)
	case i.Scope.Level == LevelNetwork:
		return fmt.Sprintf("%d lines %s across the network", i.Peak, what)
	}
	return fmt.Sprintf("%d lines %s in %s", i.Peak, what, i.Scope)
}
