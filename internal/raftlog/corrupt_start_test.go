package raftlog

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestKnownIssueMostVotersThatMeetACorruptBlockAtTheirStartNeedARestore(t *testing.T) {
	lengthy.Test(t)
	c := startWithHistory(t, 3)
	for _, n := range c.nodes {
		check(t, n.raftLog.Load().replica.Load().store.db.Flush())
		n.stop()
	}
	c.nodes[1].flipBit("MANIFEST")
	c.nodes[2].flipBit("MANIFEST")
	c.startAll()
	var lacking bool
	c.eventually("the sound voter serves, or knows that it cannot", func() bool {
		r, answer := c.nodes[3].raftLog.Load().replica.Load(), make(chan bool, 1)
		r.post(func() { answer <- r.node.Status().Lacking })
		lacking = <-answer
		return lacking || c.nodes[3].status().Phase == PhaseServing
	})
	knownbug.Shows(t, lacking, "the cluster waits for a restore")
}
