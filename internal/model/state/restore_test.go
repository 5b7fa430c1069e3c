package state_test

import (
	"reflect"
	"regexp"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestEachRestorePassesEveryEarlierRevision(t *testing.T) {
	backup, at := newChain(t, 10), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	var earlier state.Setup
	for restores := range 4 {
		r := backup.Restarted(t)
		at = at.Add(time.Second)
		r.Must(t, &state.Restore{Lineage: uint64(at.UnixMilli()) << 22}, &state.Resume{})
		if h := r.Restarted(t).Head(); h.Revision <= earlier.Revision || h.Revision >= 1<<53 || h.Lineage == earlier.Lineage {
			t.Errorf("revision %d of lineage %d follows %d of %d", h.Revision, h.Lineage, earlier.Revision, earlier.Lineage)
		}
		r.Must(t, &state.Accept{Lines: []uint32{1}})
		if earlier = r.Head().Setup; restores == 1 { // A backup of a restored cluster is restored twice too.
			backup = r
		}
	}
}

func TestARestoreDeletesNoWindowThatItBringsBack(t *testing.T) {
	r := newChain(t, 10)
	r.Must(t, &state.Retain{Windows: 5})
	for range 5 {
		publishNext(t, r, nil, nil)
	}
	r.Must(t, &state.Restore{}, &state.Resume{Through: r.Head().Last + 100})
	for range 10 {
		publishNext(t, r, nil, nil)
	}
	recordOf(t, r, firstWindow)
}

func TestEachRestorePassesTheNumbersOfEveryEarlierOne(t *testing.T) {
	older := newChain(t, 10)
	newer := older.Restarted(t)
	for range 500 {
		publishNext(t, newer, nil, nil)
	}
	at, seen := tenSeconds.End(firstWindow+600), uint64(0)
	for i, restore := range []struct {
		backup *statetest.Replica
		// The clocks may be behind, but a lineage never is.
		clock time.Duration
	}{{older, 0}, {newer, 0}, {older, -time.Hour}, {newer, 0}} {
		at = at.Add(5 * time.Second)
		r, now := restore.backup.Restarted(t), at.Add(restore.clock)
		r.Must(t, &state.Restore{Lineage: uint64(at.UnixMilli()) << 22}, &state.Resume{Through: tenSeconds.At(now), NowMS: now.UnixMilli()})
		last := must.Get(r.LastEvent())
		if last <= seen {
			t.Errorf("restore %d goes on from event %d, after %d was seen", i, last, seen)
		}
		seen = last + 2000 // A storm follows each.
	}
}

func TestLateListsGoOnAfterAnOlderBuildDroppedTheirPlace(t *testing.T) {
	r := newChain(t, 10)
	r.Must(t, finalAfter(leaveOpen(t, r, 3), time.Second, wire.Alert{Line: 3, E: 200}))
	want := r.Head().Chain
	r.AlterKey("chain", func(stored []byte) []byte {
		return regexp.MustCompile(`"(late_seq|late_digest|late_last|final|passed)"`).ReplaceAll(stored, []byte(`"dropped"`))
	})
	if got := r.Restarted(t).Head().Chain; want.LateSeq == 0 || !reflect.DeepEqual(got, want) {
		t.Errorf("the chain is %+v, and was %+v", got, want)
	}
}

// The leader revokes whoever is marked and no member, so the request would take effect after all.
func TestARestoreForgetsARemovalThatWasRefused(t *testing.T) {
	r := newChain(t, 10)
	r.Must(t, &state.SetAggregators{Aggregators: []state.Aggregator{{ID: 1, Address: "a:1", Level: state.KnownCommandLevel}}},
		&state.BeginMemberChange{Remove: 1}, &state.BeginMemberChange{Remove: 2}, &state.Restore{})
	if marks := r.Restarted(t).Head().Removals; !reflect.DeepEqual(marks, map[uint64]state.Mark{2: {}}) {
		t.Errorf("the marks are %v", marks)
	}
}
