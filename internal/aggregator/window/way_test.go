package window

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestASetHasTheWayAtFirstAndOtherWorkIsNeverStarved(t *testing.T) {
	const first = 1000
	replica := statetest.New(t, tenSeconds, must.Get(placement.Synthetic(1000, 14, 7, placement.Key{})), first)
	closed := tenSeconds.Close(first)
	// share returns how much of a span after the close the set has to itself.
	share := func(lines int, from, to time.Duration, resumed time.Time) float64 {
		head := *replica.Head()
		epoch := &placement.Epoch{Rule: head.Current.Rule}
		epoch.Rule.Lines, head.Current = lines, &state.ActiveEpoch{Epoch: epoch}
		claimed := 0
		for at := from; at < to; at += ms {
			if HasTheWay(&head, closed.Add(at), resumed) {
				claimed++
			}
		}
		return float64(claimed) / float64((to-from)/ms)
	}
	const small, large, s = 1000, 20_000_000, time.Second
	for name, c := range map[string]struct{ got, want float64 }{
		"between windows":              {share(large, -5*s, -s, time.Time{}), 0},
		"the lull":                     {share(small, -200*ms, 3*s, time.Time{}), 1},
		"after a small cluster's lull": {share(small, 3*s+ms, 9*s, time.Time{}), 0},
		"a large cluster's longer one": {share(large, 0, 5*s, time.Time{}), 1},
		"after that":                   {share(large, 5*s, 9*s, time.Time{}), 0.75},
		"from the end of an outage":    {share(large, 4*s, 9*s, closed.Add(4*s)), 1},
		"a set that never comes":       {share(large, 65*s, 69*s, time.Time{}), 0.75},
	} {
		if c.got != c.want {
			t.Errorf("%s: the set has %v of the time, not %v", name, c.got, c.want)
		}
	}
}

func TestManyWeakAlertsAreNotedAsAFewAtATimeAre(t *testing.T) {
	const first, lines = 1000, 5000
	head := statetest.New(t, tenSeconds, must.Get(placement.Synthetic(lines, 70, 7, placement.Key{})), first).Head()
	var alerts []wire.Alert
	for line := range uint32(lines) {
		if rand.N(3) > 0 {
			alerts = append(alerts, wire.Alert{Line: line, E: wire.Strength(1 + rand.N(255))})
		}
	}
	many, few := newTally(head, keyOf(head, first), 1), newTally(head, keyOf(head, first), 1)
	many.noteWeakAlerts(alerts)
	for i := range alerts {
		few.noteWeakAlerts(alerts[i : i+1])
	}
	if many.weakLines() == 0 || !reflect.DeepEqual(many.committees, few.committees) {
		t.Errorf("%d weak lines are noted at once, and %d or others one by one", many.weakLines(), few.weakLines())
	}
}

// An earlier leader has committed a set with every line undecided.
func TestNoSetWaitsForALargeListThatIsPastItsDeadline(t *testing.T) {
	lengthy.Test(t)
	scenarioOf(t, linesAtOnce/committees+1000, tenSeconds, 0, func(t *testing.T, r *rig) {
		r.elect(0)
		old, lines := r.window, r.activeEpoch.Inventory.ActiveIDs()
		r.prompt(0, strong(5))
		time.Sleep(time.Until(r.schedule.Close(old).Add(time.Second)))
		r.Must(t, state.NewDecide(old, r.activeEpoch.Number, nil, nil, lines, len(lines)), &state.AppendRecord{Window: old, NowMS: time.Now().UnixMilli()})
		r.slowList.Store(old)
		r.window++
		r.prompt(0, normal)
		r.window++
		r.at(-3*time.Second, func() { r.elect(2) })
		r.prompt(0, strong(5))
		if got := r.passed(); got.took > path {
			t.Error(got)
		}
		time.Sleep(2 * time.Minute)
		if late := must.Get(r.Late(old)); !late.Final || !late.Complete || len(late.Alerts) != committees {
			t.Errorf("its list has %d alerts; final: %t, complete: %t", len(late.Alerts), late.Final, late.Complete)
		}
	})
}

// There is no outage. A list of every line outlasts its deadline, since its leader cannot end it. Most of one committee stays away.
func TestALargeListThatIsPastItsDeadlineWaitsForNobody(t *testing.T) {
	lengthy.Test(t)
	scenarioOf(t, linesAtOnce/committees+1000, tenSeconds, 0, func(t *testing.T, r *rig) {
		const takeOver = wire.Deadline + time.Second
		old, lines := r.window, r.activeEpoch.Inventory.ActiveIDs()
		r.locked(func() {
			r.drop = func(c state.Command) bool {
				_, extends := c.(*state.Extend)
				_, ends := c.(*state.Conclude)
				return (extends || ends) && r.leader.Load() == 1
			}
		})
		r.at(takeOver, func() { r.elect(2) })
		for seat := range seats {
			r.send(0, seat, []time.Duration{time.Second, 40 * time.Second}[min(seat/(need-1), 1)], strong(5))
			for committee := 1; committee < committees; committee++ {
				r.send(committee, seat, time.Second, strong(5))
			}
		}
		for r.window = old + 1; r.window < old+30; r.window++ {
			r.prompt(0, normal)
		}
		r.window = old
		time.Sleep(time.Until(r.closed().Add(time.Millisecond)))
		r.Must(t, state.NewDecide(old, r.activeEpoch.Number, nil, nil, lines, len(lines)))
		if got := r.result(); got.final > takeOver+lastWait+time.Second || got.late.Complete || len(got.late.Alerts) != committees-1 {
			t.Errorf("its list: %v", got)
		}
		if got := r.amended(); !got.late.Complete || len(got.late.Alerts) != committees {
			t.Errorf("with its addendum: %v", got)
		}
	})
}
