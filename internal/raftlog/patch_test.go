package raftlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// keyedCluster has three voters, whose commands write numbered keys. want has what those should hold.
type keyedCluster struct {
	*cluster
	prefix string
	want   map[string]string
}

const keyCount = 200

func startWithKeys(t *testing.T, prefix string) *keyedCluster {
	c := &keyedCluster{startWithStillTables(t, 3), prefix, map[string]string{}}
	for _, n := range c.nodes {
		n.machine.hook.Store(new(func(tx Tx, command []byte) error {
			c.obey(command, tx.Set, tx.Delete)
			return nil
		}))
	}
	c.write(0, keyCount, 1)
	for _, n := range c.nodes {
		n.compact()
	}
	return c
}

func keyValue(number, version int) []byte { return noise(version<<11, byte(number))[(version-1)<<11:] }

func (c *keyedCluster) obey(command []byte, set func(key, value []byte), remove func(key []byte)) {
	var from, to, version int
	_, _ = fmt.Sscanf(string(command), "keys %d %d %d", &from, &to, &version) // Any other command writes none.
	for number := from; number < to; number++ {
		if key := fmt.Appendf(nil, "%s%03d", c.prefix, number); version == 0 {
			remove(key)
		} else {
			set(key, keyValue(number, version))
		}
	}
}

// write gives some keys a version of their values. Version 0 deletes them.
func (c *keyedCluster) write(from, to, version int) {
	command := fmt.Appendf(nil, "keys %d %d %d", from, to, version)
	c.obey(command, func(key, value []byte) { c.want[string(key)] = string(value) }, func(key []byte) { delete(c.want, string(key)) })
	c.propose(command)
	c.agree()
}

// hold keeps any repair from beginning, until release is called.
func (c *keyedCluster) hold() (release func()) {
	held, release := context.WithCancel(c.t.Context())
	for _, n := range c.nodes {
		reached := make(chan struct{})
		n.raftLog.Load().replica.Load().post(func() { close(reached); <-held.Done() })
		<-reached
	}
	return release
}

// expect checks that a reading gives each key once, with its value.
func (c *keyedCluster) expect(what string, read func(visit func(key, value []byte) bool) error) {
	c.t.Helper()
	got, visits := map[string]string{}, 0
	check(c.t, read(func(key, value []byte) bool {
		if key := string(key[1:]); strings.HasPrefix(key, c.prefix) {
			got[key], visits = string(value), visits+1
		}
		return true
	}))
	if visits != len(c.want) || !maps.Equal(got, c.want) {
		c.t.Errorf("%s has wrong keys: %d in %d visits, want %d", what, len(got), visits, len(c.want))
	}
}

// expectRepair waits until every voter has a new store, with all the keys.
func (c *keyedCluster) expectRepair() {
	for _, n := range c.nodes {
		c.eventually("the repair begins", func() bool { return n.raftLog.Load().Rebuilds() > 0 })
		n.awaitRepair()
	}
	c.agree()
	for _, n := range c.nodes {
		c.expect("a repaired store", func(visit func(key, value []byte) bool) error {
			return n.raftLog.Load().replica.Load().read(func(v *view) error { return v.wholeKeys(visit) })
		})
	}
}

func (n *node) visitBackup(visit func(key, value []byte) bool) error {
	var backup bytes.Buffer
	if err := n.raftLog.Load().Backup(n.c.t.Context(), &backup); err != nil {
		return err
	}
	image, err := openImage(&backup, testCluster)
	if err != nil {
		return err
	}
	return image.each(func(records []byte) error { return eachRecord(records, visit) })
}

func TestVotersWithDifferentCorruptKeysGiveBackupsAndAreRepaired(t *testing.T) {
	lengthy.Test(t)
	for name, scene := range map[string]struct {
		prefix  string
		version int
		corrupt map[uint64][]int
	}{
		"one block each":         {"key", 1, map[uint64][]int{1: {40}, 2: {80}, 3: {120}}},
		"each on two voters":     {"key", 1, map[uint64][]int{1: {40, 120}, 2: {80, 120}, 3: {40, 80}}},
		"first in a newer table": {"a", 2, map[uint64][]int{1: {30}, 2: {30, 80}, 3: {120}}},
		"long keys":              {strings.Repeat("key", 20), 1, map[uint64][]int{1: {40}, 2: {80}, 3: {120}}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startWithKeys(t, scene.prefix)
			if scene.version > 1 {
				c.write(30, 170, scene.version)
				for _, n := range c.nodes {
					check(t, n.raftLog.Load().replica.Load().store.db.Flush())
				}
			}
			release := c.hold()
			for id, numbers := range scene.corrupt {
				for _, number := range numbers {
					c.nodes[id].flip(keyValue(number, scene.version))
				}
			}
			for _, n := range c.nodes {
				if c.expect("a backup", n.visitBackup); !n.raftLog.Load().replica.Load().store.damaged.Load() {
					t.Fatalf("member %d met no damage", n.id)
				}
			}
			release()
			c.expectRepair()
		})
	}
}

func TestAPatchFollowsTheWritesSinceItWasBorrowed(t *testing.T) {
	lengthy.Test(t)
	c := startWithKeys(t, "key")
	c.nodes[3].stop() // The first then cannot give up its disk.
	c.write(42, 43, 0)
	c.nodes[1].flip(keyValue(43, 1))
	r := c.nodes[1].raftLog.Load().replica.Load()
	var p *patch
	check(t, r.read(func(v *view) (err error) { p, err = r.patchKeys(t.Context(), v, false); return err }))
	if p == nil {
		t.Fatal("nothing was hidden")
	}
	c.write(41, 43, 2)
	c.write(43, 45, 0)
	c.nodes[2].stop()
	c.expect("the patched store", func(visit func(key, value []byte) bool) error {
		return r.readPatched(p, func(v *view) error { return v.wholeKeys(visit) })
	})
}

func TestKeysThatAreCorruptOnEveryVoterFailABackup(t *testing.T) {
	lengthy.Test(t)
	c := startWithKeys(t, "key")
	defer c.hold()()
	for _, n := range c.nodes {
		n.flip(keyValue(40, 1))
	}
	if err := c.nodes[1].raftLog.Load().Backup(t.Context(), io.Discard); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "no peer gave") {
		t.Errorf("got %v", err)
	}
}

// Spares implements Sparer.
func (*journal) Spares(lost LostKeys) bool { return bytes.HasPrefix(lost.From, []byte("spare")) }

func TestABackupNamesTheSpareKeysThatAreCorruptOnEveryVoterAndHasTheRest(t *testing.T) {
	lengthy.Test(t)
	c := startWithKeys(t, "spare")
	defer c.hold()()
	for _, n := range c.nodes {
		n.flip(keyValue(40, 1))
	}
	var backup bytes.Buffer
	check(t, c.nodes[1].raftLog.Load().Backup(t.Context(), &backup))
	contents, err := Inspect(&backup)
	if err != nil || len(contents.Keys) != 1 {
		t.Fatalf("it lacks %q: %v", contents.Keys, err)
	}
	maps.DeleteFunc(c.want, func(key, _ string) bool { return keyRange(contents.Keys[0]).has([]byte(key)) })
	if lost := keyCount - len(c.want); lost == 0 || lost > 20 {
		t.Errorf("one block took %d keys", lost)
	}
	c.expect("the backup", c.nodes[1].visitBackup)
}

// HeldKeys implements KeyHolder, for the keys of startWithKeys(t, "held").
func (*journal) HeldKeys(give func(key, value []byte)) (from, to []byte, err error) {
	for number := range keyCount {
		give(fmt.Appendf(nil, "held%03d", number), keyValue(number, 1))
	}
	return []byte("held"), []byte("held999"), nil
}

func (*journal) Unmirrored() iter.Seq2[string, string] {
	return maps.All(map[string]string{"": "mirrored", "mirrored999": "\xff"})
}

func TestHeldKeysThatAreCorruptOnEveryVoterAreBackedUpAndRepaired(t *testing.T) {
	lengthy.Test(t)
	startWithKeys(t, "held").expectRescue()
}

func TestMirroredKeysThatAreCorruptOnEveryVoterAreBackedUpAndRepaired(t *testing.T) {
	lengthy.Test(t)
	c, random := startWithKeys(t, "mirrored"), rand.New(rand.NewPCG(1, 2))
	for version := range 9 {
		from := 41 + random.IntN(10)
		c.write(from, from+random.IntN(5), version%3)
		if n := c.nodes[uint64(1+version/3)]; version%3 == 1 {
			hook := n.machine.hook.Load()
			n.stop()
			n.start()
			n.machine.hook.Store(hook)
			c.agree()
		}
	}
	c.write(41, 42, 0)
	for _, n := range c.nodes {
		n.compact()
	}
	c.expectRescue()
}

func (c *keyedCluster) expectRescue() {
	release := c.hold()
	for _, n := range c.nodes {
		n.flip(keyValue(40, 1))
	}
	for _, n := range c.nodes {
		c.expect("a backup", n.visitBackup)
	}
	release()
	c.expectRepair()
}
