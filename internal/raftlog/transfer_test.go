package raftlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorvet/quorvet/internal/raftlog/core"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/memdisk"
)

func openTestStore(t *testing.T, fs vfs.FS) *store {
	f, err := openFolder(fs, "/data", testCluster)
	check(t, err)
	s, err := openStore(f, storeName, slog.New(slog.DiscardHandler))
	check(t, err)
	t.Cleanup(func() { check(t, s.close()) })
	return s
}

func update(t *testing.T, s *store, change func(Tx)) {
	tx := s.begin()
	change(tx)
	check(t, tx.outcome(nil))
	check(t, s.bootstrap(tx.batch, core.Head{}, nil))
}

// dump lists all that a reader can see.
func dump(t *testing.T, s *store, reverse bool) string {
	var seen []string
	check(t, s.read(func(v *view) error {
		_ = v.Scan(nil, nil, reverse, func(key, value []byte) bool {
			seen = append(seen, fmt.Sprintf("%s=%s", key, value))
			return true
		})
		for _, stream := range []Stream{0, 255} {
			_ = v.Items(stream, 0, math.MaxUint64, reverse, func(seq uint64, value []byte) bool {
				item, _ := v.Item(stream, seq)
				seen = append(seen, fmt.Sprintf("%d/%d=%s", stream, seq, item))
				return bytes.Equal(item, value)
			})
		}
		return nil
	}))
	return strings.Join(seen, " ")
}

func TestTxReadsItsOwnWritesAndKeepsStreamsInOrder(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	update(t, s, func(tx Tx) {
		tx.Set([]byte("a"), nil)
		tx.Set([]byte("b"), []byte("1"))
		tx.Set([]byte("c"), []byte("2"))
		tx.Delete([]byte("b"))
		for _, seq := range []uint64{1, 5, 9} {
			tx.Append(0, seq, []byte("x"))
		}
		tx.Trim(0, 5)
		empty, _ := tx.Get([]byte("a"))
		deleted, _ := tx.Get([]byte("b"))
		trimmed, _ := tx.Item(0, 1)
		if empty == nil || deleted != nil || trimmed != nil {
			t.Errorf("read %q, %q and %q", empty, deleted, trimmed)
		}
	})
	if got := dump(t, s, true); got != "c=2 a= 0/9=x 0/5=x" {
		t.Fatal(got)
	}
	tx := s.begin()
	if tx.Append(0, 9, nil); tx.outcome(nil) == nil {
		t.Fatal("an item was overwritten")
	}
}

func TestImageSendsWhatIsLackingAndShowsNothingUntilInstalled(t *testing.T) {
	disk := memdisk.New()
	ahead, behind := openTestStore(t, vfs.NewMem()), openTestStore(t, disk)
	for _, s := range []*store{ahead, behind} {
		update(t, s, func(tx Tx) {
			tx.Set([]byte("gone"), []byte("1"))
			tx.Append(0, 1, []byte("trimmed"))
			tx.Append(0, 2, []byte("shared"))
		})
	}
	update(t, ahead, func(tx Tx) {
		tx.Delete([]byte("gone"))
		tx.Set([]byte("new"), []byte("2"))
		tx.Trim(0, 2)
		tx.Append(0, 7, []byte("later"))
		tx.Append(255, 0, []byte("other"))
	})
	var image bytes.Buffer
	check(t, ahead.read(func(v *view) error {
		return writeImage(&image, v, imageRequest{header: imageHeader{label: label{formatVersion, testCluster}}, have: holdings{0: 3}})
	}))
	if bytes.Contains(image.Bytes(), []byte("shared")) {
		t.Error("an item that the receiver has was sent")
	}
	before := dump(t, behind, false)
	reader, err := openImage(&image, testCluster)
	check(t, err)
	install, err := behind.stage(reader)
	check(t, err)
	crashed := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	if dump(t, behind, false) != before || dump(t, crashed, false) != before {
		t.Fatal("a state that is only staged can be read")
	}
	check(t, behind.writeLog(install, []core.Write{{Install: &reader.header.Head}}, true))
	crashed = openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	if got := dump(t, crashed, false); got != "new=2 0/2=shared 0/7=later 255/0=other" {
		t.Fatal(got)
	}
}

func TestReplicaCatchesUpAfterTheLogIsCompacted(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 3, 0)
	n := c.follower()
	behind := n.status().Applied
	n.stop()
	c.proposeMany(2500)
	leader := c.leader()
	var compacted core.Point
	check(t, leader.raftLog.Load().replica.Load().read(func(v *view) error { return v.getJSON(compactedKey, &compacted) }))
	if compacted.Index <= behind {
		t.Fatalf("the log still begins at %d", compacted.Index)
	}
	n.start()
	c.agree()
	c.cutPower(c.running()...)
	c.startAll()
	c.agree()
}

// No leader can be elected until one of the two has copied the third's state and log.
func TestReplicasCatchUpWithoutALeader(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 3, 0)
	behind, emptied := c.nodes[1], c.nodes[2]
	behind.stop()
	c.proposeMany(2500)
	c.cutPower(c.running()...)
	emptied.wipe()
	c.startAll()
	c.agree()
}

func (c *cluster) backup() []byte {
	var backup bytes.Buffer
	check(c.t, c.onLeader(func(ctx context.Context, l *Log) error { return l.Backup(ctx, &backup) }))
	return backup.Bytes()
}

func (n *node) restore(backup []byte, commands ...[]byte) error {
	return Restore(n.dir, bytes.NewReader(backup), RestoreOptions{
		Cluster: testCluster, ID: n.id, MembersPath: n.membersPath, Machine: &journal{}, FS: n.disk,
		Commands: func(uint64) ([][]byte, error) { return commands, nil },
	})
}

func TestRestoreFoundsAClusterThatOldDisksCannotJoin(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 5, 0)
	c.proposeMany(20)
	c.agree()
	backup, kept := c.backup(), c.nodes[1]
	var count uint64
	check(t, kept.raftLog.Load().Read(func(r Reader) (err error) { count, err = storedCount(r); return err }))
	c.proposeMany(20)
	c.cutPower(c.running()...)
	for place := range c.acknowledged {
		if place >= count {
			delete(c.acknowledged, place)
		}
	}
	if err := kept.restore(backup); err == nil {
		t.Fatal("a folder that holds data was overwritten")
	}
	for id := range uint64(4) {
		c.nodes[id+2].wipe()
	}
	c.nodes[3].giveToken() // Its folder came from a copy of init's.
	c.acknowledged[count] = []byte("lost")
	check(t, c.nodes[2].restore(backup, c.acknowledged[count]))
	c.nodes[2].disk = c.nodes[2].copyDisk()
	c.startAll()

	c.eventually("the old disk is turned away", func() bool {
		return kept.status().Phase == PhaseSuperseded && slices.Equal(c.nodes[2].status().WaitingFor, []uint64{1})
	})
	if err := kept.raftLog.Load().Vouch(); err == nil {
		t.Fatal("a superseded disk was vouched for")
	}
	kept.restartEmpty()
	c.agree()
}

func TestADiskFromAnEarlierRestoreOfTheSameBackupCannotJoin(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 3, 0)
	backup, kept := c.backup(), c.nodes[1]
	restore := func(nodes ...*node) {
		c.cutPower(c.running()...)
		clear(c.acknowledged)
		for _, n := range nodes {
			n.wipe()
			check(t, n.restore(backup))
		}
		c.startAll()
	}
	restore(c.running()...) // On every member, of which one is enough.
	c.proposeMany(20)
	c.agree()

	restore(c.nodes[2], c.nodes[3])
	c.eventually("the old disk is dealt with", func() bool {
		return kept.status().Phase == PhaseSuperseded || kept.status().Serving
	})
	if kept.status().Serving {
		t.Fatal("a disk from the first restore serves in the second")
	}
	kept.restartEmpty()
	c.agree()
}

func TestAnyVoterCanBeTheOneRestored(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 3, 1)
	c.proposeMany(20)
	c.agree()
	backup := c.backup()
	c.cutPower(c.running()...)
	for _, n := range c.nodes {
		n.wipe()
	}
	if err := c.nodes[4].restore(backup); err == nil || !strings.Contains(err.Error(), "does not vote") {
		t.Fatalf("restoring a learner gave %v", err)
	}
	check(t, c.nodes[3].restore(backup))
	c.members = slices.Delete(c.members, 2, 3) // It was added after the others' seeds were written.
	c.startAll()
	c.agree()
}

func TestLineagesGrowWhateverTheClockSays(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	first := lineageAfter(0, now)
	if again := lineageAfter(0, now.Add(time.Millisecond)); again <= first {
		t.Errorf("a later restore of the same backup has lineage %d, after %d", again, first)
	}
	if next := lineageAfter(first, time.Unix(0, 0)); next <= first {
		t.Errorf("a clock that was reset gives lineage %d, after %d", next, first)
	}
}

func TestRestoreRefusesABadBackupAndLeavesNoStore(t *testing.T) {
	c := startCluster(t, 1, 0)
	backup, n := c.backup(), c.nodes[1]
	n.stop()
	n.wipe()
	bad := [][]byte{nil, []byte("line,collector,p\n"), backup[:len(backup)-1], backup[:len(backup)-41]}
	for _, at := range []int{0, 30, len(backup) - 50, len(backup) - 1} {
		bad = append(bad, bytes.Clone(backup))
		bad[len(bad)-1][at] ^= 1
	}
	for i, data := range bad {
		if err := n.restore(data); err == nil {
			t.Fatalf("bad backup %d was restored", i)
		}
	}
	err := Restore(n.dir, bytes.NewReader(backup), RestoreOptions{Cluster: "other", FS: n.disk})
	if err == nil || !strings.Contains(err.Error(), "belongs to cluster") {
		t.Fatalf("another cluster's backup gave %v", err)
	}
	check(t, n.restore(backup))
}

func FuzzImage(f *testing.F) {
	f.Add([]byte("\x02ka\x01v\x02b\x01\x00"))
	f.Fuzz(func(t *testing.T, records []byte) {
		s := openTestStore(t, vfs.NewMem())
		if err := s.stageRecords(records, spaceKeys, s.db.NewBatch()); err != nil && !errors.Is(err, ErrNotBackup) {
			t.Fatal(err)
		}
	})
}

// Otherwise each read of a recent window would load the epoch that is stored next to it.
func TestStreamsShareNoTable(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	update(t, s, func(tx Tx) {
		for _, stream := range []Stream{0, 1, 3, 255} {
			tx.Append(stream, 1, []byte("item"))
		}
	})
	check(t, s.db.Flush())
	levels, err := s.db.SSTables()
	check(t, err)
	tables := 0
	for _, table := range slices.Concat(levels...) {
		first, last := table.Smallest.UserKey, table.Largest.UserKey
		if first[0] == spaceItems && bytes.Equal(first, last) {
			tables++
		}
	}
	if tables != 4 {
		t.Fatalf("%d of 4 streams have a table of their own", tables)
	}
}
