package raftlog

import (
	"fmt"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// overfilled returns a replica that has stored half as much again in one table as it mirrors, and then a setting.
func overfilled(t *testing.T) *replica {
	c := startWithStillTables(t, 1)
	n := c.nodes[1]
	n.machine.hook.Store(new(func(tx Tx, _ []byte) error {
		for i := range 24 {
			tx.Set(fmt.Append(nil, "mirrored-lists/", i), make([]byte, 1<<20))
		}
		tx.Set([]byte("mirrored-setting"), []byte("on"))
		return nil
	}))
	c.propose([]byte("fill"))
	return n.raftLog.Load().replica.Load()
}

func TestATableThatGrowsTakesBoundedMemoryAndCrowdsOutNoOther(t *testing.T) {
	r, held := overfilled(t), 0
	r.machineMu.Lock()
	defer r.machineMu.Unlock()
	for _, value := range r.mirror.values {
		held += len(value)
	}
	if held != 16<<20+len("on") {
		t.Errorf("it holds %d bytes", held)
	}
}

func TestKnownIssueACorruptBlockOfManyLateListsOnEveryVoterFailsEveryBackup(t *testing.T) {
	r := overfilled(t)
	rest := r.fillFromMirror(&patch{values: map[string][]byte{}}, r.mirror.ranges)
	knownbug.Shows(t, len(rest) > 0, "%d keys have no copy in memory", len(rest))
}
