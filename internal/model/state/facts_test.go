package state_test

import (
	"os"
	"testing"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestFactsAndTheirRevisionsOutliveARestartAndARestore(t *testing.T) {
	t.Parallel()
	r := newChain(t, 200)
	r.Must(t, statetest.Readdress(1, "192.0.2.1"), statetest.Readdress(150, "192.0.2.1"))
	mustRefuse(t, r, statetest.Readdress(200, "192.0.2.1"), &state.Amend{Edits: []byte{1}})
	committee, _, _ := r.Head().Current.Position(1)
	before := r.Head()
	if r = r.Restarted(t); r.Head().CommitteeRevisions(committee) != before.CommitteeRevisions(committee) || r.Head().NextRevision() != before.Revision+3 {
		t.Errorf("the revisions were %v, and are %v", before.CommitteeRevisions(committee), r.Head().CommitteeRevisions(committee))
	}
	r.Must(t, &state.Restore{}, &state.Resume{})
	if owner, _ := r.Head().Facts.TakenBy(1); owner != 150 || r.Head().Revision < before.NextRevision() {
		t.Errorf("at revision %d, line %d has the address", r.Head().Revision, owner)
	}
	if r.Must(t, statetest.Readdress(150, "")); r.Head().Facts.Target(1).Address.String() != "192.0.2.1" {
		t.Errorf("the first line has not got its address back: %+v", r.Head().Facts.Target(1))
	}
}

// Up to 0.4.0 only the epoch held the addresses.
func TestAddressesInAnOldEpochBecomeTheTable(t *testing.T) {
	t.Parallel()
	epoch := must.Get(placement.UnmarshalEpoch(must.Get(os.ReadFile("../placement/testdata/format3.epoch"))))
	r := statetest.New(t, newChain(t, 10).Head().Schedule, epoch, 100)
	for _, key := range []string{"facts", "facts/\x00\x00\x00\x00\x00\x00\x00\x00"} {
		r.AlterKey(key, func([]byte) []byte { return nil })
	}
	r = r.Restarted(t)
	next := must.Get(placement.NewDraft(r.Head().Current.Epoch, nil).Step(placement.Constraints{}))
	r.Must(t, &state.Stage{Epoch: must.Get(next.MarshalBinary()), After: epoch.Number})
	if known := r.Restarted(t).Head().Facts; known.Target(0) != known.Target(1) || known.Target(2).Address.String() != "[2001:db8::7]:443" {
		t.Errorf("the lines have %v, %v and %v", known.Target(0), known.Target(1), known.Target(2))
	}
}
