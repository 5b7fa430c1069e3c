package handover

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// rig is an exchange on one replica with two committees of five, in the first of which line is faulty.
type rig struct {
	*Exchange
	t       *testing.T
	replica *statetest.Replica
	members []uint32
	line    uint32
}

func newRig(t *testing.T) *rig {
	epoch := must.Get(placement.Synthetic(100, 10, 5, placement.Key{}))
	r := &rig{t: t, replica: statetest.New(t, wire.Schedule{Window: 10 * time.Second}, epoch, 1000), members: epoch.Committees[0].Members, line: epoch.Committees[0].Lines[0]}
	r.Exchange = New(Config{
		Store: r.replica.Store, Logger: slog.New(slog.DiscardHandler), Yield: context.Context.Err,
		Submit: func(_ context.Context, command state.Command) ([]byte, error) { return r.replica.Commit(command) },
	})
	go r.Run(t.Context())
	return r
}

// play decides enough windows for the line to be asked about. The first seats give the answers, and the rest none.
func (r *rig) play(answers ...wire.Expected) {
	for range 2*calm.every + answerWindows + 2 {
		window := r.replica.Head().Last + 1
		time.Sleep(10 * time.Second)
		r.replica.Must(r.t, state.NewDecide(window, 1, []wire.Alert{{Line: r.line, E: 255}}, nil, nil, 0), &state.AppendRecord{Window: window})
		synctest.Wait()
		for seat, expected := range answers {
			if question := r.Question(r.replica.Head(), r.members[seat]); question != nil {
				answer := question.Reply()
				answer.Answers[0] = expected
				r.Take(r.replica.Head(), r.members[seat], *answer)
				r.Take(r.replica.Head(), r.members[seat], *answer)
			}
		}
	}
}

func (r *rig) told(collector uint32) (wire.Expected, bool) {
	head := r.replica.Head()
	answer := r.Take(head, collector, wire.Handover{Revision: head.Revision, Epoch: 1, Asked: []uint32{0, 1 << 31}})
	expected, ok := answer.Answers[0]
	return expected, ok
}

func TestALineStaysOwedWhileSilentMembersCouldMakeAMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, known, unknown := newRig(t), says(30, 0.3), wire.Expected{}
		r.play(known, known, unknown, unknown)
		if got, ok := r.told(r.members[4]); ok {
			t.Fatalf("two members settled it: %+v", got)
		}
		r.play(known, known, unknown, unknown, known)
		if got, _ := r.told(r.members[2]); !got.Complete || got.Baselines[0].Usual != 30 {
			t.Errorf("a majority gave %+v", got)
		}
		if got, ok := r.told(r.replica.Head().Current.Committees[1].Members[0]); ok {
			t.Errorf("another committee is told %+v", got)
		}
	})
}

func TestALineThatNoMajorityKnowsHoldsNothingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, known, unknown := newRig(t), says(30, 0.3), wire.Expected{}
		r.replica.Must(t, &state.Quarantine{Collectors: r.members[:1]})
		r.play(known, known, known, unknown, unknown)
		if got, ok := r.told(r.members[4]); !ok || got.Complete || r.replica.Head().Faults.Owed(r.line) > 0 {
			t.Errorf("it is settled as %+v (%v)", got, ok)
		}
	})
}

// A relapse may be a second fault, which the kept baselines do not cover.
func TestARelapseIsAskedAboutInEveryTurnHoweverManyFaultsStand(t *testing.T) {
	replica := newRig(t).replica
	lines := replica.Head().Current.Committees[0].Lines
	var alerts []wire.Alert
	kept := &state.KeepExpected{Revision: replica.Head().Revision, Lines: map[uint32]wire.Expected{}}
	for _, line := range lines {
		alerts, kept.Lines[line] = append(alerts, wire.Alert{Line: line, E: 255}), wire.Expected{Complete: true}
	}
	for _, alerting := range [][]wire.Alert{alerts, alerts[1:], alerts} {
		kept.Asked = replica.Head().Last + 1
		replica.Must(t, state.NewDecide(kept.Asked, 1, alerting, nil, nil, 0), &state.AppendRecord{Window: kept.Asked}, kept)
	}
	few := pace{lines: 1, faultyFor: 1, blindFor: 1, refresh: 2}
	for range 20 {
		if asked := few.wanted(replica.Head().Faults, lines, 1, func(uint32) bool { return false }); len(asked) != 1 || asked[0] != 0 {
			t.Fatalf("of %d faulty lines, it asks about %v", len(lines), asked)
		}
	}
}

func TestEveryStandingFaultIsRenewedInTurn(t *testing.T) {
	replica := newRig(t).replica
	lines := replica.Head().Current.Committees[0].Lines
	var alerts []wire.Alert
	kept := &state.KeepExpected{Revision: replica.Head().Revision, Asked: replica.Head().Last + 1, Lines: map[uint32]wire.Expected{}}
	for _, line := range lines {
		alerts, kept.Lines[line] = append(alerts, wire.Alert{Line: line, E: 255}), wire.Expected{Complete: true}
	}
	replica.Must(t, state.NewDecide(kept.Asked, 1, alerts, nil, nil, 0), &state.AppendRecord{Window: kept.Asked}, kept)
	asked := map[uint32]bool{}
	for turn := range 384 / calm.every {
		for _, position := range calm.wanted(replica.Head().Faults, lines, turn, func(uint32) bool { return false }) {
			asked[position] = true
		}
	}
	if len(asked) != len(lines) {
		t.Errorf("%d of %d faults are renewed in 384 windows", len(asked), len(lines))
	}
}

// The members are at different distances, so they never agree on the delay.
func TestASecondFaultIsStoredAlthoughTheMembersDifferOnIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.replica.Must(t, &state.SetAggregators{Aggregators: []state.Aggregator{{ID: 1, Level: state.KnownCommandLevel}}})
		answers := func(first wire.Expected, slow bool) (all []wire.Expected) {
			for seat := range 5 {
				rtt := wire.Baseline{Metric: "rtt", Usual: float64(10 + 2*seat), Noise: 0.2, Alerting: slow, Spare: !slow}
				all = append(all, wire.Expected{Complete: true, Baselines: append([]wire.Baseline{rtt}, first.Baselines...)})
			}
			return all
		}
		r.play(answers(says(30, 0.3), false)...)
		r.play(answers(wire.Expected{}, true)...)
		r.play(answers(wire.Expected{}, true)...)
		if got, _ := r.told(r.members[0]); got.Complete || len(got.Baselines) != 2 || !got.Baselines[0].Alerting || got.Baselines[1].Usual != 30 {
			t.Errorf("a newcomer is told %+v", got)
		}
	})
}

func TestAQuarantineEndsAnAccusationFromBeforeARotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.Reports = reports.New(r.replica.Head, time.Now)
		r.replica.Must(t, &state.SetAggregators{Aggregators: []state.Aggregator{{ID: 1, Level: state.KnownCommandLevel}}})
		names := aliasesOf(r.replica.Head().Current)
		flooder, witness := names.of(r.members[0]), names.of(r.members[1])
		for key := range byte(2) {
			head := r.replica.Head()
			next := must.Get(placement.Synthetic(100, 10, 5, placement.Key{1 + key}))
			next.Number = head.Current.Number + 1
			r.replica.Must(t, &state.Stage{Epoch: must.Get(next.MarshalBinary()), After: head.Current.Number}, &state.Activate{Epoch: next.Number, First: head.Last + 2})
			r.replica.Must(t, state.NewDecide(head.Last+1, head.Current.Number, nil, nil, nil, 0), &state.AppendRecord{Window: head.Last + 1})
		}
		r.replica.Must(t, &state.Quarantine{Collectors: r.members[:1]})
		head := r.replica.Head()
		got := r.Take(head, r.members[2], wire.Handover{Revision: head.Revision, Epoch: 3, Accusations: &wire.Accusations{Accusers: []wire.Alias{flooder, witness}}})
		if !slices.Equal(got.Accusations.Excluded, []wire.Alias{flooder}) {
			t.Errorf("%v are excluded", got.Accusations.Excluded)
		}
	})
}
