package state_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// swapLine retires the line that the last call added, and adds another.
func swapLine(t *testing.T, r *statetest.Replica) {
	r.Must(t, statetest.ChangeLines(r.Head(), withoutLine5(fmt.Sprint("new-", r.Head().NextNumber())))...)
}

func stageRotation(t *testing.T, r *statetest.Replica) {
	head := r.Head()
	draft := placement.NewDraft(head.Newest().Epoch, head.Staged())
	must.Do(draft.Rotate(placement.Key{1}, 0))
	r.Must(t, must.Get(state.NewChangeEpoch(head, state.Plan{Staged: must.Get(draft.Step(placement.Constraints{}))})))
}

func fingerprint(e *placement.Epoch) [32]byte { return sha256.Sum256(must.Get(e.MarshalBinary())) }

func describeEpochs(h *state.Head) (text string) {
	for active := range h.Epochs {
		text += fmt.Sprintln(active.Number, active.First, fingerprint(active.Epoch), h.RevisionsOf(0))
	}
	return text
}

func TestEveryKeptWindowHasItsEpochThroughEditsMovesCheckpointsAndRestarts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	r, prints := faultsReplica(t, 1024, 15, 5), map[int64][32]byte{}
	r.Must(t, &state.Retain{Windows: 100})
	var checkpoint *state.Checkpoint
	for i := range 700 {
		for range i % 3 {
			swapLine(t, r)
		}
		switch head := r.Head(); {
		case i%50 == 0:
			stageRotation(t, r)
		case i%50 == 40:
			r.Must(t, &state.Activate{Epoch: head.Next.Move(), First: head.Last + 2 + int64(i%4)})
		case checkpoint != nil: // It was made a window ago.
			r.Must(t, checkpoint)
			checkpoint = nil
		case head.CheckpointDue():
			checkpoint = must.Get(state.NewCheckpoint(head))
		}
		if before := r.Head(); i%7 == 0 {
			if r = r.Restarted(t); describeEpochs(r.Head()) != describeEpochs(before) || r.Head().StagesLines() {
				t.Fatalf("a restart turned\n%s\ninto\n%s", describeEpochs(before), describeEpochs(r.Head()))
			}
		}
		prints[r.Head().Last+1] = fingerprint(r.Head().Current.Epoch)
		play(t, r, 1, nil, nil)
	}
	for window := r.Head().Oldest; window <= r.Head().Last; window++ {
		number := must.Get(r.Record(window)).Epoch
		epoch := must.Get(r.Epoch(number))
		if fingerprint(epoch) != prints[window] || !slices.Equal(must.Get(r.LinesIn(number)), epoch.Inventory.ActiveIDs()) {
			t.Fatalf("window %d does not have the epoch that it had", window)
		}
	}
	if _, err := r.EpochHeading(500); !errors.Is(err, state.ErrNoEpoch) {
		t.Errorf("an epoch that has long expired gives %v", err)
	}
}

func TestAnEditIsRefusedOnceItsWindowOrItsEpochHasPassed(t *testing.T) {
	r := faultsReplica(t, 1024, 6, 3)
	for _, overtake := range []func(){func() { swapLine(t, r) }, func() { stageRotation(t, r) }, func() { play(t, r, 1, nil, nil) }} {
		edit := statetest.ChangeLines(r.Head(), withoutLine5("late"))[0]
		overtake()
		before := describeEpochs(r.Head())
		if _, err := r.Commit(edit); !errors.Is(err, state.ErrReplan) || describeEpochs(r.Head()) != before {
			t.Errorf("got %v", err)
		}
	}
}

func TestOnlyTheMembersOfAnEditedCommitteeAreToldToFetch(t *testing.T) {
	r := faultsReplica(t, 1024, 15, 5)
	swapLine(t, r)
	play(t, r, 1, nil, nil)
	before := r.Head()
	edited, _, _ := before.Current.Position(1024)
	r.Must(t, statetest.ChangeLines(before, withoutLine5())...)
	play(t, r, 1, nil, nil)
	for collector := range uint32(15) {
		committee, _, _ := before.Current.Seat(collector)
		if fetches := r.Head().RevisionsOf(collector).Latest() > before.RevisionsOf(collector).Latest(); fetches != (committee == edited) {
			t.Errorf("a member of committee %d fetches: %v", committee, fetches)
		}
	}
}

func TestALargeEditGoesInPiecesThatChangeNothingUnlessAllArrive(t *testing.T) {
	t.Parallel()
	r, names := faultsReplica(t, 1024, 3, 3), make([]string, 80_000)
	for i := range names {
		names[i] = fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, i)))
	}
	edit, size := statetest.ChangeLines(r.Head(), withoutLine5(names...))[0], r.Size()
	pieces := must.Get(state.InPieces(t.Context(), edit))
	last := len(pieces) - 1
	r.Must(t, pieces[:last-1]...)
	if _, err := r.Commit(pieces[last]); last < 2 || err == nil || r.Head().Newest().Number != 1 || r.Size() != size {
		t.Fatalf("without one of %d pieces it gives %v, and leaves %d bytes", last, err, r.Size()-size)
	}
	r.Must(t, pieces[:last]...)
	r = r.Restarted(t)
	if r.Must(t, pieces[last]); r.Head().Newest().Inventory.Count() != 1023+len(names) {
		t.Errorf("there are %d lines", r.Head().Newest().Inventory.Count())
	}
}
