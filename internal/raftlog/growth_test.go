package raftlog

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorvet/quorvet/internal/raftlog/core"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// startSmall starts a cluster that is going to grow. Its list of members, which each node starts from, stays as it is.
func startSmall(t *testing.T, voters int, remembers bool) *cluster {
	t.Parallel()
	c := newCluster(t, voters, 0)
	for _, n := range c.nodes {
		if remembers {
			n.membersPath = filepath.Join(t.TempDir(), "members.json")
		}
	}
	c.startAll()
	c.agree()
	return c
}

// grow adds voters, each of which is told of all the nodes before it. It returns that list.
func (c *cluster) grow(voters int) (all []Member) {
	first := c.members
	defer func() { c.members = first }()
	for len(c.nodes) < voters {
		n := c.addNode()
		c.members = append(slices.Clip(c.members), n.member(true))
		n.start()
		check(c.t, c.onLeader(func(ctx context.Context, l *Log) error { return l.AddMember(ctx, n.member(true)) }))
	}
	c.proposeMany(20)
	c.agree()
	return c.members
}

// awaitsVoter holds that a node asks for a voter before it ever serves.
func (n *node) awaitsVoter(id uint64) {
	n.c.t.Helper()
	n.c.eventually("it waits for a newer voter", func() bool {
		if n.status().Serving {
			n.c.t.Fatalf("member %d serves from an old disk", n.id)
		}
		return slices.Contains(n.status().WaitingFor, id)
	})
}

func TestASoleVotersOldDiskWaitsForTheNewerMembers(t *testing.T) {
	lengthy.Test(t)
	for name, remembers := range map[string]bool{"that it remembers": true, "that its folder lists": false} {
		t.Run(name, func(t *testing.T) {
			c := startSmall(t, 1, remembers)
			n, old := c.nodes[1], c.nodes[1].copyDisk()
			if all := c.grow(3); !remembers {
				c.members = all
			}
			c.cutPower(c.running()...)
			n.disk = old
			n.start()
			n.awaitsVoter(3)
			if remembers && n.raftLog.Load().Vouch() == nil {
				t.Error("one voter of three was vouched for")
			}
			c.startAll()
			c.agree()
		})
	}
}

// In these, voter 3 is down while the cluster grows from three voters to five, and nothing is kept outside the disks.
func grownWithoutTheThird(t *testing.T) (c *cluster, old vfs.FS) {
	c = startSmall(t, 3, false)
	old = c.nodes[1].copyDisk()
	c.nodes[3].stop()
	c.grow(5)
	c.cutPower(c.running()...)
	return c, old
}

func TestOldAndEmptyDisksDoNotFoundTheSmallerClusterAgain(t *testing.T) {
	lengthy.Test(t)
	c, old := grownWithoutTheThird(t)
	c.nodes[1].disk = old
	c.nodes[2].wipe()
	for _, id := range []uint64{5, 4, 3} {
		c.nodes[id].start()
	}
	c.eventually("the third has heard of the growth", func() bool { return len(c.nodes[3].status().Members) == 5 })
	c.startAll()
	c.agree()
}

func TestVouchRevivesAVoterThatMissedTheGrowth(t *testing.T) {
	lengthy.Test(t)
	c, _ := grownWithoutTheThird(t)
	for _, id := range []uint64{3, 4, 5} {
		c.nodes[id].start()
	}
	c.eventually("the third takes the operator's word", func() bool { return c.nodes[3].raftLog.Load().Vouch() == nil })
	time.Sleep(core.VouchWait) // Three of five are a bare majority.
	c.agree()
}

func TestAnEmptyDiskCannotBeVouchedFor(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 3, 0)
	c.nodes[3].stop()
	c.proposeMany(20)
	c.cutPower(c.running()...)
	c.nodes[1].wipe()
	c.nodes[1].start()
	c.nodes[3].start()
	c.eventually("only the second is missing", func() bool { return slices.Equal(c.nodes[3].status().WaitingFor, []uint64{2}) })
	if c.nodes[3].raftLog.Load().Vouch() == nil {
		t.Fatal("a disk that is behind and an empty one were taken for a majority")
	}
	c.startAll()
	c.agree()
}

func TestAnEmptyDiskRejoinsAfterItsSeedsHaveLeft(t *testing.T) {
	lengthy.Test(t)
	c := startSmall(t, 3, false)
	c.grow(5)
	for _, id := range []uint64{2, 3} {
		check(t, c.onLeader(func(ctx context.Context, l *Log) error { return l.RemoveMember(ctx, id) }))
		c.nodes[id].stop()
	}
	c.nodes[1].restartEmpty()
	c.agree()
}

func TestAConfirmedRemovalOutlastsTheLeadersDisk(t *testing.T) {
	lengthy.Test(t)
	c := startSmall(t, 4, false)
	gone := c.follower()
	check(t, c.onLeader(func(ctx context.Context, l *Log) error { return l.RemoveMember(ctx, gone.id) }))
	leader := c.leader()
	c.cutPower(c.running()...)
	leader.wipe()
	for _, n := range c.nodes {
		if n != gone {
			n.start()
		}
	}
	c.agree()
}

// The operator has had no answer, so the member that was to leave still runs.
func TestARemovalThatIsCutShortOutlastsTheLeadersDisk(t *testing.T) {
	lengthy.Test(t)
	for name, all := range map[string]bool{"in a power cut of all": true, "while the others run": false} {
		t.Run(name, func(t *testing.T) {
			c := startSmall(t, 4, true)
			gone := c.follower()
			check(t, c.onLeader(func(ctx context.Context, l *Log) error {
				return l.commitChange(ctx, func(n *core.Node, proposal uint64) error { return n.Remove(proposal, gone.id) })
			}))
			leader := c.leader()
			if all {
				c.cutPower(c.running()...)
			} else {
				c.cutPower(leader)
			}
			leader.wipe()
			c.startAll()
			check(t, c.onLeader(func(ctx context.Context, l *Log) error { return l.RemoveMember(ctx, gone.id) }))
			gone.stop()
			c.agree()
		})
	}
}

func TestMembersThatLeftAreNotWaitedFor(t *testing.T) {
	lengthy.Test(t)
	c := startSmall(t, 3, true)
	for _, id := range []uint64{3, 2} {
		check(t, c.onLeader(func(ctx context.Context, l *Log) error { return l.RemoveMember(ctx, id) }))
		c.nodes[id].stop()
	}
	c.nodes[1].stop()
	c.nodes[1].start()
	c.agree()
}

// Nothing on a machine that has gone back whole tells it of the growth.
func TestAForkGivesWayWhenANewerMemberReachesIt(t *testing.T) {
	lengthy.Test(t)
	c := startSmall(t, 1, false)
	n, old := c.nodes[1], c.nodes[1].copyDisk()
	c.grow(3)
	c.cutPower(c.running()...)
	n.disk = old
	n.start()
	_, err := c.leader().raftLog.Load().Propose(t.Context(), []byte("forked"))
	check(t, err)
	c.startAll()
	if err := n.wait(); !errors.Is(err, ErrForked) {
		t.Fatalf("Run returned %v", err)
	}
	n.start()
	c.agree()
}

func TestADiskFromBeforeARestoreNeverRunsAlone(t *testing.T) {
	lengthy.Test(t)
	c := startSmall(t, 1, true)
	n, old, backup := c.nodes[1], c.nodes[1].copyDisk(), c.backup()
	n.stop()
	n.wipe()
	c.acknowledged[uint64(len(c.acknowledged))] = []byte("restored")
	check(t, n.restore(backup, []byte("restored")))
	n.start()
	c.agree()
	n.stop()
	n.disk = old
	n.start()
	c.eventually("it knows that it is superseded", func() bool {
		if n.status().Serving {
			t.Fatal("it serves")
		}
		return n.status().Phase == PhaseSuperseded
	})
}

// A cluster of one that never grew has the very same folder, and hears from nobody either. It must serve.
func TestLimitASoleVoterWhoseWholeFolderGoesBackRunsAlone(t *testing.T) {
	lengthy.Test(t)
	c := startSmall(t, 1, false)
	n, old := c.nodes[1], c.nodes[1].copyDisk()
	c.grow(3)
	c.cutPower(c.running()...)
	n.disk = old
	n.start()
	c.eventually("it serves, or waits", func() bool { return n.status().Serving || slices.Contains(n.status().WaitingFor, 3) })
	if !n.status().Serving {
		t.Error("it waits for members that nothing on its machine names")
	}
}
