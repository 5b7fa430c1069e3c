package notify

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A restore brings back the incidents that were live at the backup, and any of them may have ended since. Such an
// incident is unconfirmed: it fires on if Alertmanager still has it, but is not sent again. It is
// confirmed by a window that shows its trouble, or by staying open for incident.Memory windows.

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

// unconfirmed finds those of some incidents that are. One that cannot be checked is raised.
func (n *Notifier) unconfirmed(incidents []incident.Incident) map[incident.ID]bool {
	head, found := n.Store.Head(), map[incident.ID]bool{}
	lost := lastLost(head)
	var open []incident.Incident
	for _, i := range incidents {
		switch {
		case i.Sampled() > lost || i.Escalated.After(n.Schedule.End(lost)):
		case i.State == incident.Recovering:
			found[i.ID] = confirming(head, i.Since)
		case i.State == incident.Open && confirming(head, head.Last):
			found[i.ID], open = true, append(open, i)
		}
	}
	if len(open) == 0 || head.Latest <= lost {
		return found
	}
	newest, unread := n.Store.Record(head.Latest)
	for _, i := range open {
		members, _, err := n.Store.IncidentLines(i.ID)
		found[i.ID] = unread == nil && err == nil && !shows(newest, i.Kind, members.IDs())
	}
	return found
}

// shows reports whether a window has an incident's trouble. A few of many lines may alert by
// chance. Blindness shows nothing, since collectors take a while to return.
func shows(window *wire.Record, kind incident.Kind, members []uint32) bool {
	if kind == incident.Outage {
		return window.Status == wire.Deferred
	}
	alerting := 0
	for _, line := range members {
		if _, is := slices.BinarySearchFunc(window.Alerts, line, func(a wire.Alert, line uint32) int { return cmp.Compare(a.Line, line) }); is {
			alerting++
		}
	}
	return 4*alerting >= len(members)
}
