package raftlog

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// rotTogether damages items of each node, and has them all meet that before any repair begins.
func (c *cluster) rotTogether(items map[uint64][]uint64) {
	for id, seqs := range items {
		c.nodes[id].rotItem(seqs[0])
		for _, seq := range seqs[1:] {
			c.nodes[id].flipItem(seq)
		}
	}
	found := make(chan struct{})
	defer close(found)
	for id := range items {
		c.nodes[id].raftLog.Load().replica.Load().post(func() { <-found })
	}
	for id := range items {
		if err := c.nodes[id].readAll(); !errors.Is(err, ErrDamaged) {
			c.t.Fatalf("reading a corrupt block of member %d returned %v", id, err)
		}
	}
}

// awaitAllBut waits until a node is repaired, and checks that it refuses the given items as lost, and has all others.
func (n *node) awaitAllBut(lost ...uint64) {
	t := n.c.t
	t.Helper()
	var refused []uint64
	n.c.eventually("the disk is repaired", func() bool {
		refused = nil
		for seq := range uint64(10) {
			var value []byte
			err := n.raftLog.Load().Read(func(r Reader) error { value, _ = r.Item(history, seq); return nil })
			if _, isLost := errors.AsType[LostError](err); isLost {
				refused = append(refused, seq)
			} else if err != nil {
				return false
			} else if !bytes.Equal(value, n.c.acknowledged[seq]) {
				t.Fatalf("member %d served %d wrong bytes as item %d", n.id, len(value), seq)
			}
		}
		return !n.status().Damaged
	})
	if !slices.Equal(refused, lost) {
		t.Errorf("member %d has lost %v, want %v", n.id, refused, lost)
	}
}

func TestOnlyWhatIsCorruptOnEveryVoterIsGivenUp(t *testing.T) {
	c := startWithHistory(t, 3)
	c.rotTogether(map[uint64][]uint64{1: {2, 3, 4, 6, 8}, 2: {3, 4, 5, 6}, 3: {1, 3, 4, 6, 7}})
	for _, n := range c.nodes {
		n.awaitAllBut(3, 4, 6)
	}
	c.nodes[2].restartEmpty()
	c.nodes[2].awaitAllBut(3, 4, 6)
	if lost, err := c.nodes[2].raftLog.Load().Lost(); len(lost) != 2 {
		t.Errorf("the voter that was filled names %v, %v", lost, err)
	}

	backup := c.backup()
	if lost, err := LostInBackup(bytes.NewReader(backup)); !slices.Equal(lost, []LostError{{history, 3, 5}, {history, 6, 7}}) {
		t.Errorf("the backup names %v, %v", lost, err)
	}
	for _, n := range c.nodes {
		n.stop()
		n.wipe()
	}
	check(t, c.nodes[1].restore(backup))
	c.startAll()
	c.nodes[3].awaitAllBut(3, 4, 6)
}

func TestAScanStopsAtWhatIsLostAndTidyingPassesIt(t *testing.T) {
	c := startWithHistory(t, 1)
	n := c.nodes[1]
	c.rotTogether(map[uint64][]uint64{1: {3, 6}})
	n.awaitAllBut(3, 6)
	l := n.raftLog.Load()
	scan := func(r Reader, from, to uint64, reverse bool, limit int) (seen []uint64) {
		_ = r.Items(history, from, to, reverse, func(seq uint64, _ []byte) bool {
			seen = append(seen, seq)
			return len(seen) < limit
		})
		return seen
	}
	for _, test := range []struct {
		from, to uint64
		reverse  bool
		limit    int
		seen     []uint64
		err      error
	}{
		{0, 10, false, 99, []uint64{0, 1, 2}, LostError{history, 3, 4}},
		{0, 10, true, 99, []uint64{9, 8, 7}, LostError{history, 6, 7}},
		{0, 10, false, 3, []uint64{0, 1, 2}, nil},
		{3, 10, false, 1, nil, LostError{history, 3, 4}},
		{4, 6, true, 99, []uint64{5, 4}, nil},
	} {
		var seen []uint64
		err := l.Read(func(r Reader) error { seen = scan(r, test.from, test.to, test.reverse, test.limit); return nil })
		if !slices.Equal(seen, test.seen) || !errors.Is(err, test.err) {
			t.Errorf("%+v: got %v, %v", test, seen, err)
		}
	}
	n.machine.hook.Store(new(func(tx Tx, _ []byte) error {
		return tx.Tidy(func(tx Tx) error {
			tx.Trim(history, slices.Max(scan(tx, 0, math.MaxUint64, false, 4)))
			return nil
		})
	}))
	c.propose([]byte("a command that tidies"))
	if lost, err := l.Lost(); !slices.Equal(lost, []LostError{{history, 6, 7}}) || n.status().Damaged {
		t.Errorf("after a trim, the lost items are %v, %v", lost, err)
	}
}

func TestTheOnlyGoodCopyIsTakenFromAStoreThatWasSetAside(t *testing.T) {
	c := startWithHistory(t, 3)
	c.nodes[2].rotItem(6)
	c.nodes[3].rotItem(6)
	c.rotTogether(map[uint64][]uint64{1: {3}})
	for _, n := range c.nodes {
		n.awaitAllBut()
	}
}

// attemptSalvage makes a node's copy, as it does by itself only if every voter is up and damaged.
func (n *node) attemptSalvage(peers ...uint64) error {
	r := n.raftLog.Load().replica.Load()
	return r.copyStore(n.c.t.Context(), &salvage{copied: holdings{}, lost: map[Stream][]stretch{}, peers: peers})
}

func TestNothingIsGivenUpThatAnAbsentMemberMayHave(t *testing.T) {
	c := startWithHistory(t, 3)
	c.nodes[3].stop()
	c.rotTogether(map[uint64][]uint64{1: {3}, 2: {3}})
	if err := c.nodes[1].attemptSalvage(2, 3); err == nil {
		t.Error("a copy was made without the item")
	}
	c.nodes[3].start()
	for _, n := range c.nodes {
		n.awaitAllBut()
	}
}

// restartNeeding has a node's salvage fail if it would give up an item.
func (n *node) restartNeeding(seq uint64) {
	n.c.usable = func(r Reader) error { _, err := r.Item(history, seq); return err }
	n.stop()
	n.start()
	n.c.agree()
}

func TestNothingIsGivenUpThatAStartNeeds(t *testing.T) {
	c := startWithHistory(t, 3)
	c.nodes[1].restartNeeding(3)
	c.nodes[3].stop()
	c.rotTogether(map[uint64][]uint64{1: {3}, 2: {3}})
	if _, needed := errors.AsType[LostError](c.nodes[1].attemptSalvage(2)); !needed {
		t.Error("a copy was made that could not be loaded")
	}
}

// The peer's bounds replace the replica's own, and without their list the item would read as one that never was.
func TestAFetchAsksAgainForWhatIsLost(t *testing.T) {
	c := startWithHistory(t, 1)
	c.rotTogether(map[uint64][]uint64{1: {3}})
	c.nodes[1].awaitAllBut(3)
	if have, err := c.nodes[1].raftLog.Load().replica.Load().store.prepareFetch(); have[history] != 3 {
		t.Errorf("it claims to have all up to %d, %v", have[history], err)
	}
}

// A copy without that block could not be started or restored.
func TestKnownIssueABlockThatIsCorruptOnEveryVoterStopsBackups(t *testing.T) {
	c := startWithHistory(t, 1)
	n := c.nodes[1]
	n.restartNeeding(3)
	n.rotHistory()
	err := n.raftLog.Load().Backup(t.Context(), io.Discard)
	knownbug.Shows(t, errors.Is(err, ErrDamaged), "a backup gave: %v", err)
}
