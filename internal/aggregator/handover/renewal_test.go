package handover

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A member answers a question, as the collector in some seat.
type member func(seat int, question *wire.Handover) *wire.Handover

// measuring finds every line at one level. Only the first two seats know the faulty line, and the last is dead.
func measuring(level float64) member {
	return func(seat int, question *wire.Handover) *wire.Handover {
		if seat == 4 {
			return nil
		}
		answer := question.Reply()
		for _, position := range question.Asked {
			if answer.Answers[position] = (wire.Expected{}); question.Reserve || seat < 2 {
				answer.Answers[position] = wire.Expected{Complete: true, Baselines: []wire.Baseline{{Metric: "snr", Usual: level, Noise: 0.3}}}
			}
		}
		return answer
	}
}

// renew plays a round of reserves, and returns that of a healthy line.
func (r *rig) renew(alerts []wire.Alert, answers member) []wire.Baseline {
	r.replica.Must(r.t, &state.SetAggregators{Aggregators: []state.Aggregator{{ID: r.ID, Level: state.KnownCommandLevel}}})
	for range 2 * reserveRound {
		window := r.replica.Head().Last + 1
		time.Sleep(10 * time.Second)
		r.replica.Must(r.t, state.NewDecide(window, 1, alerts, nil, nil, 0), &state.AppendRecord{Window: window})
		synctest.Wait()
		for seat, id := range r.members {
			if question := r.Question(r.replica.Head(), id); question != nil {
				if answer := answers(seat, question); answer != nil {
					r.Take(r.replica.Head(), id, *answer)
				}
			}
		}
	}
	return r.healthyReserve().Baselines
}

func (r *rig) healthyReserve() state.Reserve {
	head := r.replica.Head()
	return must.Get(r.Store.Reserve(head, head.Current.Inventory.Name(head.Current.Committees[0].Lines[1])))
}

func TestReservesAreRenewedWhileAMemberIsDead(t *testing.T) {
	for name, faults := range map[string]int{"all is well": 0, "a fault cannot be settled without it": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				for _, level := range []float64{20, 30} {
					if got := r.renew([]wire.Alert{{Line: r.line, E: 255}}[:faults], measuring(level)); len(got) != 1 || got[0].Usual != level {
						t.Fatalf("the reserve of a line at %v is %+v", level, got)
					}
				}
			})
		})
	}
}

// They take the question for one about faults. Their answers lack a level's units and its healthy range.
func TestCollectorsThatKnowNoReservesSetNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got := newRig(t).renew(nil, func(seat int, question *wire.Handover) *wire.Handover {
			answer := measuring(20)(seat%4, question)
			answer.Reserve = false
			return answer
		})
		if len(got) > 0 {
			t.Errorf("the reserve is %+v", got)
		}
	})
}

// Two members say that the probe has worked, two liars that it has not, and one is dead.
func TestLiarsCannotEraseThatAProbeHasWorked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for _, saying := range []struct{ members, want int }{{4, 1}, {2, 1}, {1, 0}} {
			r.renew(nil, func(seat int, question *wire.Handover) *wire.Handover {
				answer := measuring(20)(seat, question)
				for _, position := range question.Asked {
					if seat < saying.members {
						expected := answer.Answers[position]
						expected.Worked = []string{"probe"}
						answer.Answers[position] = expected
					}
				}
				return answer
			})
			if got := r.healthyReserve().Worked; len(got) != saying.want {
				t.Errorf("when %d members say so, the reserve has %v", saying.members, got)
			}
		}
	})
}

func TestAReserveSaysSinceWhenItsLevelHasStood(t *testing.T) {
	const want = 1003.0
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		kept := r.renew(nil, func(seat int, question *wire.Handover) *wire.Handover {
			answer, since := question.Reply(), []float64{0, 1002, 1003, 1004, 1e9}[seat] // The first and the last lie.
			for _, position := range question.Asked {
				answer.Answers[position] = wire.Expected{Complete: true, Baselines: []wire.Baseline{{Metric: "snr", Usual: 20, Noise: 0.3, Since: since}}}
			}
			return answer
		})
		if len(kept) != 1 || kept[0].Since != want {
			t.Errorf("the reserve is %+v, want one since %g", kept, want)
		}
	})
}
