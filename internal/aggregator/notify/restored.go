package notify

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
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

// restored names an incident after one restore.
type restored struct {
	id   incident.ID
	lost int64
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

// doubts judges some incidents. One that cannot be checked is raised.
func (n *Notifier) doubts(incidents []incident.Incident) map[incident.ID]doubt {
	head, found := n.Store.Head(), map[incident.ID]doubt{}
	lost := lastLost(head)
	var open []incident.Incident
	for _, i := range incidents {
		switch {
		case i.Sampled() > lost || i.Escalated.After(n.Schedule.End(lost)):
		case i.State == incident.Recovering && confirming(head, i.Since):
			found[i.ID] = doubtsBoth
		case i.State == incident.Open && confirming(head, head.Last):
			found[i.ID], open = doubtsBoth, append(open, i)
		}
	}
	if len(open) == 0 || head.Latest <= lost {
		return found
	}
	newest, unread := n.Store.Record(head.Latest)
	for _, i := range open {
		members, _, err := n.Store.IncidentLines(i.ID)
		if found[i.ID] = doubtsNone; unread == nil && err == nil {
			found[i.ID] = n.leastDoubt(restored{i.ID, lost}, doubtAfter(newest, i.Kind, members))
		}
	}
	return found
}

// leastDoubt keeps confirmed what an earlier window has confirmed.
func (n *Notifier) leastDoubt(key restored, now doubt) doubt {
	stored, _ := n.doubted.Load(key)
	if before, ok := stored.(doubt); ok {
		now = min(now, before)
	}
	n.doubted.Store(key, now)
	return now
}

// doubtAfter returns what one window leaves unconfirmed. Blindness shows nothing either way, since collectors take a while to return.
func doubtAfter(window *wire.Record, kind incident.Kind, members lineset.Set) doubt {
	alerting, seen := 0, 0
	for line := range members.All() {
		if _, is := slices.BinarySearchFunc(window.Alerts, line, func(a wire.Alert, line uint32) int { return cmp.Compare(a.Line, line) }); is {
			alerting++
		}
		if _, blind := slices.BinarySearch(window.Blind, line); !blind {
			seen++
		}
	}
	switch {
	case kind == incident.Outage && window.Status != wire.Deferred, alerting == 0 && len(members) > 0:
		return doubtsBoth
	case 4*alerting < seen:
		return doubtsPage
	}
	return doubtsNone
}
