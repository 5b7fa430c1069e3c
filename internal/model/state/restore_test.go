package state_test

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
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
