package raftlog

import (
	"bytes"
	"fmt"
	"testing"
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

func TestOnlyTheKeysThatFoundNoRoomInMemoryAreLeftForTheMachineToSpare(t *testing.T) {
	r := overfilled(t)
	rest := r.fillFromMirror(&patch{values: map[string][]byte{}}, r.mirror.ranges)
	for _, keys := range rest {
		if !bytes.HasPrefix(keys.From[1:], []byte("mirrored-lists/")) || !bytes.Equal(keys.To, keyAfter(keys.From)) {
			t.Errorf("it lacks the keys from %q to %q", keys.From, keys.To)
		}
	}
	if len(rest) != 8 {
		t.Errorf("%d keys have no copy in memory", len(rest))
	}
}
