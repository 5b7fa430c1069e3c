package raftlog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func noise(size int, seed byte) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestReplicatesCommandsOfAnySize(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 3, 1)
	for _, size := range []int{0, 1, 1 << 20, 1<<20 + 1, 9 << 20} {
		c.propose(noise(size, 1))
	}
	c.proposeMany(100)
	c.cutPower(c.running()...)
	c.startAll()
	c.agree()
	if _, err := c.nodes[4].raftLog.Load().Propose(t.Context(), nil); !errors.Is(err, ErrNotLeader) {
		t.Fatalf("a learner's Propose returned %v", err)
	}
}

func TestSoleVoterRestartsAlone(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 1, 0)
	c.proposeMany(20)
	c.cutPower(c.nodes[1])
	c.startAll()
	c.eventually("it serves", func() bool { return c.nodes[1].status().Serving })
	c.nodes[1].checkHistory()
}

func TestTokenIsSpentAndEmptyDisksFoundNothing(t *testing.T) {
	c := startCluster(t, 3, 0)
	for _, n := range c.nodes {
		if _, err := os.Stat(n.token); !errors.Is(err, os.ErrNotExist) {
			t.Fatalf("the token is still there: %v", err)
		}
		n.kill()
		n.wipe()
	}
	c.startAll()
	n := c.nodes[1]
	c.eventually("all have answered", func() bool { s := n.status(); return len(s.WaitingFor) == 0 && s.Phase == PhaseRecovering })
	if err := n.raftLog.Load().Vouch(); err == nil {
		t.Fatal("empty disks were vouched for")
	}
	if err := n.raftLog.Load().Read(func(Reader) error { return nil }); !errors.Is(err, ErrRecovering) {
		t.Fatalf("Read returned %v", err)
	}
}

func TestLeadershipEndsWhenCutOff(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 3, 0)
	old := c.leader()
	term, err := old.raftLog.Load().Lead(t.Context())
	check(t, err)
	old.cutOff.Store(true)
	if _, err := old.raftLog.Load().Propose(t.Context(), []byte("lost")); !errors.Is(err, ErrOutcomeUnknown) && !errors.Is(err, ErrNotLeader) {
		t.Fatalf("a cut-off leader's Propose returned %v", err)
	}
	<-term.Done()
	c.propose([]byte("after"))
	old.cutOff.Store(false)
	c.agree()
}

func TestPowerCutOfAllLosesNothing(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 5, 0)
	for range 3 {
		c.proposeMany(50)
		c.cutPower(c.running()...)
		c.startAll()
		c.agree()
	}
}

// In each case the commands are on a bare majority, and two of those three then forget them.
func TestMinorityOfDisksForgets(t *testing.T) {
	lengthy.Test(t)
	for name, forget := range map[string]func(n *node, old vfs.FS){
		"old":           func(n *node, old vfs.FS) { n.disk = old },
		"empty":         func(n *node, _ vfs.FS) { n.wipe() },
		"never started": func(n *node, _ vfs.FS) { n.wipe(); n.giveToken() },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5, 0)
			old := []vfs.FS{c.nodes[1].copyDisk(), c.nodes[2].copyDisk()}
			c.nodes[4].cutOff.Store(true)
			c.nodes[5].cutOff.Store(true)
			c.proposeMany(30)
			c.nodes[3].cutOff.Store(true)
			for i, n := range []*node{c.nodes[1], c.nodes[2]} {
				n.kill()
				forget(n, old[i])
				n.start()
			}
			c.nodes[4].cutOff.Store(false)
			c.nodes[5].cutOff.Store(false)
			c.eventually("they wait for the one good copy", func() bool {
				return slices.Equal(c.nodes[1].status().WaitingFor, []uint64{3})
			})
			c.nodes[3].cutOff.Store(false)
			c.agree()
		})
	}
}

func TestRestartsWithOneVoterGone(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 5, 0)
	c.nodes[5].kill()
	for id := range uint64(4) {
		n := c.nodes[id+1]
		n.kill()
		if id%2 == 0 {
			n.wipe()
		}
		n.start()
		c.agree()
	}
}

func TestOneVouchServesAllSurvivors(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 5, 0)
	c.proposeMany(20)
	c.cutPower(c.running()...)
	c.nodes[1].start()
	if err := c.nodes[1].raftLog.Load().Vouch(); err == nil {
		t.Fatal("one voter of five was vouched for")
	}
	for id := range uint64(3) {
		c.nodes[id+2].start()
	}
	c.eventually("only the fifth is missing", func() bool { return slices.Equal(c.nodes[2].status().WaitingFor, []uint64{5}) })
	check(t, c.nodes[2].raftLog.Load().Vouch())
	c.agree()
}

func TestSlowApplyHoldsUpNothingElse(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 3, 0)
	stuck, entered, release := c.follower(), make(chan struct{}, 16), make(chan struct{})
	stuck.machine.hook.Store(new(func(Tx, []byte) error { entered <- struct{}{}; <-release; return nil }))
	defer close(release)
	c.propose([]byte("slow"))
	<-entered
	stuck.machine.hook.Store(nil)
	// The majority now needs the stuck node's vote and its acknowledgements.
	for _, n := range c.running() {
		if n != stuck {
			n.kill()
			break
		}
	}
	// A node that cannot apply may win the election, so only the log's growth is asked for.
	c.eventually("a new term's entry is committed", func() bool {
		s := stuck.status()
		return s.Leader != 0 && c.nodes[s.Leader].raftLog.Load() != nil
	})
	release <- struct{}{}
	c.agree()
}

func TestMachineErrorStopsTheReplica(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 3, 0)
	n, broken := c.follower(), errors.New("unknown command")
	l := n.raftLog.Load()
	n.machine.hook.Store(new(func(Tx, []byte) error { return broken }))
	c.propose([]byte("new kind"))
	if err := n.wait(); !errors.Is(err, broken) {
		t.Fatalf("Run returned %v", err)
	}
	if _, err := l.Lead(t.Context()); !errors.Is(err, ErrStopped) {
		t.Fatalf("Lead returned %v", err)
	}
	n.start()
	c.agree()
}

func TestEveryMemberIsReplaced(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 3, 0)
	c.proposeMany(20)
	for id := range uint64(3) {
		joiner := c.addNode()
		c.members = append(c.members, joiner.member(false))
		joiner.start()
		c.eventually("the joiner waits to be added", func() bool { return joiner.status().Phase == PhaseOutside })
		check(t, c.onLeader(func(ctx context.Context, l *Log) error { return l.AddMember(ctx, joiner.member(true)) }))
		check(t, c.onLeader(func(ctx context.Context, l *Log) error { return l.RemoveMember(ctx, id+1) }))
		c.nodes[id+1].stop()
		c.agree()
	}
	want := []Member{c.nodes[4].member(true), c.nodes[5].member(true), c.nodes[6].member(true)}
	c.cutPower(c.running()...)
	c.members = c.members[:3]
	for _, m := range want {
		c.nodes[m.ID].start() // Their seeds are all gone.
	}
	c.agree()
	if got := c.nodes[6].status().Members; !slices.Equal(got, want) {
		t.Fatalf("the members are %v", got)
	}
}

func TestRefusesAnotherFolder(t *testing.T) {
	c := startCluster(t, 1, 0)
	n := c.nodes[1]
	refused := func(cfg Config, want string) {
		t.Helper()
		if _, err := Open(cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("Open returned %v, not %q", err, want)
		}
	}
	refused(n.config(), "another process")
	n.stop()
	other := n.config()
	other.Cluster = "other"
	refused(other, `belongs to cluster "test-cluster"`)
	check(t, (&folder{fs: n.disk, dir: n.dir}).writeLabel(label{formatVersion + 1, testCluster}))
	refused(n.config(), fmt.Sprint("format is version ", formatVersion+1))
}
