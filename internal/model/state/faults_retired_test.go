package state_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// asReleased returns the commands with which 0.4.0 and earlier changed the lines.
func asReleased(head *state.Head, lines string) []state.Command {
	inventory := must.Get(topology.ReadInventory(strings.NewReader(lines), head.Current.Inventory))
	next := must.Get(head.Current.Edited(inventory, head.NextNumber(), 0, placement.Change{}))
	next.Edit = placement.Edit{}
	return []state.Command{
		&state.Stage{Epoch: must.Get(next.MarshalBinary()), After: head.Current.Number},
		&state.Activate{Epoch: next.Number, First: head.Last + 2},
	}
}

// stageLines stages an inventory as 0.4.0 did. It returns what activates it.
func stageLines(t *testing.T, r *statetest.Replica, more ...string) state.Command {
	commands := asReleased(r.Head(), withoutLine5(more...))
	r.Must(t, &state.StageWithFaults{Stage: *commands[0].(*state.Stage)})
	return commands[1]
}

// withoutLine5 lists 1,024 lines less line-5, and some more.
func withoutLine5(more ...string) string {
	names := slices.Concat([]string{"line"}, more)
	for id := range 1024 {
		if id != 5 {
			names = append(names, fmt.Sprint("line-", id))
		}
	}
	return strings.Join(names, "\n")
}

func TestALineThatAnEditBringsBackHasItsFaultAndItsAnchors(t *testing.T) {
	r := faultsReplica(t, 1024, 3, 3)
	play(t, r, 3, []uint32{5}, nil)
	r.Must(t, statetest.Keep(r.Head(), 5, downLink))
	r.Must(t, statetest.ChangeLines(r.Head(), withoutLine5())...)
	play(t, r, 100, nil, nil)
	r = r.Restarted(t)
	r.Must(t, statetest.ChangeLines(r.Head(), withoutLine5("line-5"))...)
	play(t, r, 1, nil, nil)
	for _, r := range []*statetest.Replica{r, r.Restarted(t)} {
		current := r.Head().Current
		faulty, blind, _ := r.Head().Notice(current, 0).Of(&wire.Duty{Epoch: current.Revision(0), Lines: make([]string, 1024)})
		found := stored(r, 1024)
		if last := []uint32{1023}; !slices.Equal(faulty, last) || !slices.Equal(blind, last) || len(found.Anchors) != 1 || !found.Anchors[0].Has(anchor.Worked) {
			t.Fatalf("%v are faulty, %v are blind, and the log holds %+v", faulty, blind, found)
		}
	}
}

func TestANewLineInheritsNothingFromOneThatAnOlderReleaseOnlyStaged(t *testing.T) {
	r := faultsReplica(t, 1024, 3, 3)
	play(t, r, 3, []uint32{5}, nil)
	r.Must(t, statetest.Keep(r.Head(), 5, downLink))
	r.Must(t, stageLines(t, r))
	play(t, r, 2, nil, nil)
	stageLines(t, r, "line-5")
	head := r.Head()
	r.Must(t, must.Get(state.NewChangeEpoch(head, state.Plan{Staged: placement.Cancel(head.Current.Epoch, head.Staged())})))
	r.Must(t, statetest.ChangeLines(r.Head(), withoutLine5("another"))...)
	if found := stored(r, 1024); !head.StagesLines() || found.Past != anchor.New || len(found.Anchors) > 0 {
		t.Errorf("it has %+v", found)
	}
}

func TestAFaultOutlivesItsLinesRetirement(t *testing.T) {
	r := faultsReplica(t, 1024, 3, 3)
	play(t, r, 3, []uint32{5}, nil)
	r.Must(t, statetest.Keep(r.Head(), 5, downLink))
	r.Must(t, stageLines(t, r))
	play(t, r, 100, nil, nil)
	r = r.Restarted(t)
	play(t, r, 100, nil, nil)

	const again = 1024 // Its new id is in a block of its own.
	activate := stageLines(t, r, "line-5").(*state.Activate)
	play(t, r, 100, nil, nil)
	for _, r := range []*statetest.Replica{r, r.Restarted(t)} {
		faulty, blind, _ := r.Head().Notice(r.Head().Next, 0).Of(&wire.Duty{Epoch: activate.Epoch, Lines: make([]string, 1024)})
		found := stored(r, again)
		if last := []uint32{1023}; !slices.Equal(faulty, last) || !slices.Equal(blind, last) || len(found.Anchors) != 1 || !found.Anchors[0].Has(anchor.Worked) {
			t.Fatalf("while it is staged, %v are faulty, %v are blind, and the log holds %+v", faulty, blind, found)
		}
	}

	activate.First = r.Head().Last + 2
	r.Must(t, activate)
	play(t, r, 1+state.RecoveryWindows, nil, nil)
	r.Must(t, stageLines(t, r))
	play(t, r, 1, nil, nil)
	stageLines(t, r, "line-5")
	if faults := r.Head().Faults; faults.Has(again) || faults.Has(again+1) {
		t.Error("a fault that had ended came back with the line")
	}
}

// A plain Stage is what 0.3.0 logged, and it drops the fault. The state is then the same as if the line had been retired
// while well, and a logged command may not change its meaning. The upgrade steps warn of this.
func TestLimitAFaultThatAnOlderBuildRetiredIsForgotten(t *testing.T) {
	r := faultsReplica(t, 1024, 3, 3)
	play(t, r, 3, []uint32{5}, nil)
	names := []string{"line"}
	for id := 6; id < 1024; id++ {
		names = append(names, fmt.Sprint("line-", id))
	}
	for _, command := range asReleased(r.Head(), strings.Join(names, "\n")) {
		r.Must(t, command)
	}
	play(t, r, 100, nil, nil)
	stageLines(t, r, "line-5")
	again, _ := r.Head().Next.Inventory.Lookup("line-5")
	if past := stored(r, again).Past; past != anchor.New {
		t.Errorf("it comes back with the past %b", past)
	}
}

func TestALineThatNoWindowHasCoveredIsToldAsBlind(t *testing.T) {
	r := faultsReplica(t, 1024, 3, 3)
	blind := func(active *state.ActiveEpoch) int {
		_, blind, _ := r.Head().Notice(active, 0).Of(&wire.Duty{Epoch: active.Number, Lines: make([]string, 1024)})
		return len(blind)
	}
	play(t, r, 1, nil, nil)
	stageLines(t, r, "new")
	if got := blind(r.Head().Next); got != 1 {
		t.Errorf("%d lines are blind while one is added", got)
	}
	for _, command := range []state.Command{&state.Restore{}, &state.Resume{Through: r.Head().Last + 10}} {
		if r.Must(t, command); blind(r.Head().Current) != 1024 {
			t.Errorf("%d lines are blind after a %T", blind(r.Head().Current), command)
		}
	}
}

func TestNoAcceptanceCrowdsAnotherOut(t *testing.T) {
	r := faultsReplica(t, state.MaxAccepted+1, 3, 3)
	all := r.Head().Current.Committees[0].Lines
	r.Must(t, &state.Accept{Lines: all[1:]}, &state.Accept{Lines: all[:1]})
	if got := r.Restarted(t).Head().Acceptances(all); len(got) != 2 || len(got[0].Lines) != state.MaxAccepted {
		t.Errorf("%d acceptances are left", len(got))
	}
}

func TestAStoredAcceptanceAppliesAsItDid(t *testing.T) {
	r := faultsReplica(t, state.MaxAccepted+1, 3, 3)
	all := r.Head().Current.Committees[0].Lines
	for _, lines := range [][]uint32{all[2:], all[:1], all[:1], all[1:2]} {
		entry := must.Get(state.Encode(&state.Accept{Lines: lines}))
		entry[1], entry[2] = 0, 31
		r.Must(t, must.Get(state.Decode(entry)))
	}
	if got := r.Head().Acceptances(all); len(got) != 3 || got[2].Serial != 3 {
		t.Errorf("the log holds %v", got)
	}
}
