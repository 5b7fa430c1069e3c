package incident

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Cohort is some lines whose trouble began in the same window.
type Cohort struct {
	Onset int64
	Lines lineset.Set
}

// Change is what one window did to one incident.
type Change struct {
	Incident Incident // as it now stands, without what people added
	Joined   []Cohort
	Left     lineset.Set // these leave after the others have joined
	Events   []EventType
	// Forget lists onsets that need no longer be kept. An incident that never ends would pile them up.
	Forget []int64
	// Unseen is how many new lines end an acknowledgement, or 0 if no number does.
	Unseen int
	// Reason, if valid, replaces the incident's.
	Reason wire.Reason
}

// Gained returns all the lines that joined.
func (c *Change) Gained() lineset.Set { return LinesOf(c.Joined) }

// Title words the change's events: by the incident's present size while it has lines, and otherwise by its peak.
func (c *Change) Title() string {
	if c.Incident.Lines == 0 {
		return c.Incident.Title()
	}
	if c.Reason.Valid() && !slices.Contains(c.Events, EventOpened) {
		return c.Incident.Headline() + " (" + c.Reason.String() + ")"
	}
	return c.Incident.Headline()
}

// Renews reports whether the change makes an incident call for attention anew.
// The log's commands depend on it, so its answers must never change.
func (c *Change) Renews(before *Incident) bool {
	after := &c.Incident
	return after.State.Live() && (before.State == Resolved || before.Severity != after.Severity || before.Scope.Level != after.Scope.Level)
}

// Narrows reports whether the change Renews an incident only by giving it a narrower place. That is no news.
// The log's commands depend on it too.
func (c *Change) Narrows(before *Incident) bool {
	after := &c.Incident
	return before.State != Resolved && before.Severity == after.Severity && after.Scope.site().tier < before.Scope.site().tier
}

// LinesOf returns the lines of all the cohorts.
func LinesOf(cohorts []Cohort) lineset.Set {
	switch half := len(cohorts) / 2; len(cohorts) {
	case 0:
		return nil
	case 1:
		return cohorts[0].Lines
	default:
		return LinesOf(cohorts[:half]).Union(LinesOf(cohorts[half:]))
	}
}
