package incident

import (
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Late takes late alerts of a window up to the last, and returns their changes. Each counts as an alert of its own window,
// so it is never counted twice. If the window is old, or was Missed, later ones show whether its faults go on. They are then
// Past, unless their lines have been undecided since: nothing but late alerts may ever show those. The silences are the window's.
func (t *Tracker) Late(window int64, missed bool, alerts []wire.Alert, silences ...Silence) []Change {
	age := int(t.window - window)
	t.source = window
	if !missed && age < Memory {
		t.history.addLate(alerts, age, t.topology.Len())
		t.history.markWork(t.silenced)
	} else {
		t.history.read(alerts, t.topology.Len())
	}
	confirmed := t.confirmRestored()
	if !missed && age < recent {
		t.history.markClear(t.decisive)
		return t.placeLate()
	}
	faults, offLater := t.withoutOff(t.faultsAmong(alerts))
	backdated := missed && t.backdateMissed(faults)
	var changes []Change
	if standing := faults.In(t.history.unsettled).Union(t.disownEarlier(faults)); len(standing) > 0 {
		t.history.clear.Include(standing)
		changes = t.placeLate()
	} else if confirmed || backdated {
		changes = t.changes()
	}
	unrecorded := t.withoutPastPowerCuts(t.unrecorded(faults), silences)
	if len(offLater) > 0 && t.askWereOff != nil {
		unrecorded = t.withFaultsBeforeOff(unrecorded, offLater, silences)
	}
	changes = append(changes, t.recordAll(t.withWarned(unrecorded, faults, silences), faults, silences)...)
	t.muteCovered()
	return changes
}

func (t *Tracker) placeLate() []Change {
	t.findGraced()
	t.releaseSeen()
	t.releaseMisfits()
	t.awaitCauses()
	t.followOnsets()
	t.sides(Power, side.takeLostGasps)
	t.awaitPowerCuts()
	t.awaitLateNeighbours()
	t.place(Fault)
	t.pageByRules()
	t.backdateUncovered()
	t.backdate(func(at int) uint64 { return t.history.alerting.Word(at) & t.history.clear.Word(at) }, t.window, t.window)
	t.placeStanding()
	return t.changes()
}

// alertsOf returns a line's alerts up to the window whose alerts are being placed. So those that always come late are as steady as any.
func (t *Tracker) alertsOf(line uint32) past {
	if age := t.window - t.source; age < recent {
		return t.history.alerts.past(line) >> age
	}
	return t.history.alerts.past(line)
}

// backlog counts the weak alerts that have been found afterwards. A new leader starts from none, which costs a few windows.
type backlog struct {
	last  int64         // the window in which one was last found
	times []lineset.Set // the lines that have had one, two and so on
}

// persistent counts one window's weak alerts, and returns the lines that have now had enough.
func (b *backlog) persistent(weak lineset.Set, now int64, enough int) lineset.Set {
	if b.times == nil || now-b.last >= young {
		b.times = make([]lineset.Set, enough-1)
	}
	b.last = now
	for n, earlier := range b.times {
		b.times[n], weak = earlier.Union(weak), weak.In(earlier.Word)
	}
	return weak
}

// faultsAmong returns the lines whose old alerts are decisive, or have kept coming.
func (t *Tracker) faultsAmong(alerts []wire.Alert) lineset.Set {
	var lines, weak lineset.Set
	for _, alert := range alerts {
		if float64(alert.E.Value()) >= t.decisive {
			lines.Push(alert.Line)
		} else {
			weak.Push(alert.Line)
		}
	}
	return lines.Union(t.backlog.persistent(weak, t.window, t.policy.Persist))
}
