package notify

import (
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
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

// doubts judges some incidents, from the log alone.
func (n *Notifier) doubts(incidents []incident.Incident) map[incident.ID]doubt {
	w, found := newWindows(n.Store), map[incident.ID]doubt{}
	lost := lastLost(w.head)
	for _, i := range incidents {
		switch {
		case i.Sampled() > lost || i.Escalated.After(n.Schedule.End(lost)):
		case i.State == incident.Recovering && confirming(w.head, i.Since), i.State == incident.Open && confirming(w.head, w.head.Last):
			found[i.ID] = w.leastDoubt(&i, lost)
		}
	}
	return found
}

// leastDoubt returns what all the windows after a restore leave unconfirmed. An incident that cannot be checked is raised.
func (w *windows) leastDoubt(i *incident.Incident, lost int64) doubt {
	lines, ever, err := w.store.IncidentLines(i.ID)
	if err != nil {
		return doubtsNone
	}
	if len(lines) == 0 {
		lines = ever
	}
	least := doubtsBoth
	for window := lost + 1; window <= min(w.head.Latest, lost+incident.Memory) && least != doubtsNone; window++ {
		seen, err := w.read(window)
		if err != nil {
			return doubtsNone
		}
		least = min(least, doubtAfter(seen, i.Kind, lines))
	}
	return least
}

// doubtAfter returns what one window leaves unconfirmed. Blindness shows nothing either way, since collectors take a while to return.
func doubtAfter(seen verdicts, kind incident.Kind, lines lineset.Set) doubt {
	alerting, judged := lines.CountIn(seen.faulty), lines.Len()-lines.CountIn(seen.blind)
	switch {
	case kind == incident.Outage && !seen.deferred, alerting == 0 && len(lines) > 0:
		return doubtsBoth
	case 4*alerting < judged:
		return doubtsPage
	}
	return doubtsNone
}
