package notify

import (
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
)

// A restore brings back the incidents that were live at the backup, and any of them may have ended since. Such an
// incident is unconfirmed: it fires on if Alertmanager still has it, but is not sent again. It is
// confirmed by a window that shows its trouble, or by staying open for incident.Memory windows.

// doubt says which of an incident's notices are unconfirmed.
type doubt int

const (
	doubtsNone doubt = iota
	doubtsPage       // A few of its lines alert, as they may after a repair.
	doubtsBoth
)

func (d doubt) covers(severity incident.Severity) bool {
	return d == doubtsBoth || d == doubtsPage && severity == incident.Critical
}

// lastLost returns the last window that a restore has lost, or 0.
func lastLost(head *state.Head) int64 {
	if head.Restored {
		return head.Last
	}
	if len(head.Lost) == 0 {
		return 0
	}
	return head.Lost[len(head.Lost)-1].Through
}

// confirming reports whether an incident that was open in a window may not be confirmed by then.
func confirming(head *state.Head, window int64) bool {
	lost := lastLost(head)
	return lost != 0 && window <= lost+incident.Memory
}

// doubtOf goes by what the tracker has confirmed.
func doubtOf(i *standing, head *state.Head) doubt {
	lost, lastOpen := lastLost(head), head.Last
	if i.State == incident.Recovering {
		lastOpen = i.Since
	}
	news := i.sampled > lost || i.Escalated.After(head.Schedule.End(lost))
	switch {
	case !i.State.Live() || !confirming(head, lastOpen) || news || i.Confirmed.Page > lost:
		return doubtsNone
	case i.Confirmed.Ticket > lost:
		return doubtsPage
	}
	return doubtsBoth
}
