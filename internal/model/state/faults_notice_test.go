package state

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
)

func TestSharedNoticesAreThoseThatEachVersionWouldMake(t *testing.T) {
	const lines, committees = 3000, 30
	random, epoch := rand.New(rand.NewPCG(4, 9)), &placement.Epoch{Committees: make([]placement.Committee, committees)}
	for line := range uint32(lines) {
		c := &epoch.Committees[line/7%committees]
		c.Lines = append(c.Lines, line)
	}
	active := &ActiveEpoch{Epoch: epoch}
	epoch.Inventory = new(topology.Inventory)
	notice := func(f *ActiveFaults, committee int) []byte {
		return (&Head{Current: active, Faults: f}).Notice(active, committee)
	}
	edits := []func(*word, uint64){(*word).alert, (*word).keep, (*word).accept, func(w *word, lines uint64) { w.blind ^= lines }}
	versions := []*ActiveFaults{{issued: lines - 70}}
	for range 3000 {
		ids := make([]uint32, 1+random.IntN(3))
		for i := range ids {
			ids[i] = uint32(1000*i + random.IntN(1000))
		}
		versions = append(versions, versions[len(versions)-1].marked(lines, ids, edits[random.IntN(len(edits))]))
		for range 10 { // Readers may still hold an older version.
			f, committee := versions[max(0, len(versions)-1-random.IntN(20))], random.IntN(committees)
			if !bytes.Equal(notice(f, committee), notice(&ActiveFaults{blocks: f.blocks, issued: f.issued}, committee)) {
				t.Fatalf("after %d edits, committee %d has a stale notice", len(versions), committee)
			}
		}
	}
}
