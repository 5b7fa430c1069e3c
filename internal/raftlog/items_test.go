package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/memdisk"
)

// read returns the numbers that a read of the history visits before it ends.
func (n *node) read(reverse bool) (seqs []uint64, err error) {
	err = n.raftLog.Load().Read(func(r Reader) error {
		return r.Items(history, 0, math.MaxUint64, reverse, func(seq uint64, _ []byte) bool { seqs = append(seqs, seq); return true })
	})
	return seqs, err
}

func TestABlockThatIsCorruptOnEveryVoterStopsNoBackup(t *testing.T) {
	lengthy.Test(t)
	c := startWithHistory(t, 1)
	n, want := c.nodes[1], []Gap{{history, 3, 4}}
	n.rotHistory()
	for restores := range 2 { // The restored cluster's own backups name the gap too.
		backup := c.backup()
		if lacks, err := Inspect(bytes.NewReader(backup)); err != nil || !slices.Equal(lacks.Gaps, want) {
			t.Fatalf("after %d restores, the backup lacks %+v, with the error %v", restores, lacks, err)
		}
		n.stop()
		n.wipe()
		check(t, n.restore(backup))
		n.start()
		c.propose([]byte("after the restore"))
		if seqs, err := n.read(false); !errors.Is(err, ErrLost) || !slices.Equal(seqs, []uint64{0, 1, 2}) {
			t.Errorf("a read gave %v, and %v", seqs, err)
		}
		if seqs, err := n.read(true); !errors.Is(err, ErrLost) || seqs[len(seqs)-1] != 4 || len(seqs) != int(seqs[0])-3 {
			t.Errorf("a read in reverse gave %v, and %v", seqs, err)
		}
		if n.status().Damaged {
			t.Error("the restored replica is taken to be damaged")
		}
	}
}

func TestASoleVoterIsRepairedFromWhatItsMachineHolds(t *testing.T) {
	lengthy.Test(t)
	c := startWithHistory(t, 1)
	n := c.nodes[1]
	n.machine.third.Store(new(c.acknowledged[3]))
	n.rotHistory()
	if err := n.readAll(); !errors.Is(err, ErrDamaged) {
		t.Fatalf("reading a corrupt block returned %v", err)
	}
	n.awaitRepair()
	if lacks, err := Inspect(bytes.NewReader(c.backup())); err != nil || len(lacks.Gaps) > 0 {
		t.Errorf("the backup lacks %+v, with the error %v", lacks, err)
	}
}

func TestABackupTakesFromPeersWhatItsOwnDiskHides(t *testing.T) {
	lengthy.Test(t)
	c, release := damageTwoLevels(t, func(Tx, []byte) error { return nil })
	defer release()
	for _, n := range c.nodes {
		var backup bytes.Buffer
		check(t, n.raftLog.Load().Backup(t.Context(), &backup))
		restored := openTestStore(t, vfs.NewMem())
		install, err := stageImage(t, restored, backup.Bytes())
		check(t, err)
		check(t, restored.commit(install, false))
		for seq, want := range c.acknowledged {
			if got, err := (&view{store: restored, source: restored.db}).Item(history, seq); !bytes.Equal(got, want) {
				t.Errorf("the backup of member %d lacks item %d: %v", n.id, seq, err)
			}
		}
	}
}

// Each store has small items with numbers far apart, in several levels, with expiries and restarts in between.
func TestACorruptBlockHidesOnlyItsOwnItems(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, disk := rand.New(rand.NewPCG(seed, 1)), memdisk.New()
			f, err := openFolder(disk, "/data", testCluster)
			check(t, err)
			open := func() *store {
				s, err := openStore(f, storeName, slog.New(slog.DiscardHandler))
				check(t, err)
				return s
			}
			s, items, next := open(), map[uint64][]byte{}, uint64(1<<30)
			for round := range uint64(3) {
				update(t, s, func(tx Tx) {
					tx.Trim(history, 1<<30+10*round)
					for range 500 {
						items[next] = noise(200, 0)
						for i := range items[next] {
							items[next][i] = byte(random.Uint32())
						}
						tx.Append(history, next, items[next])
						next += 1 + uint64(random.IntN(100)/99)*random.Uint64N(1<<32)
					}
				})
				if random.IntN(2) == 0 {
					check(t, s.db.Flush())
				} else {
					check(t, s.sync())
					check(t, s.close())
					s = open()
				}
				if round == 0 {
					check(t, s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
				}
			}
			// A compaction would race with the damage, so it is read as it lies.
			check(t, s.close())
			s.db, err = pebble.Open(s.dir, &pebble.Options{FS: s.fs, ReadOnly: true, Logger: pebbleLogger{s}, EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}})
			check(t, err)
			defer func() { check(t, s.close()) }()
			maps.DeleteFunc(items, func(seq uint64, _ []byte) bool { return seq < 1<<30+20 })
			all := slices.Sorted(maps.Keys(items))
			bad := all[[]int{len(all) - 500, random.IntN(len(all))}[seed%2]] // The first of the newest table, or any.
			for name := range liveTables(s.db) {
				data, err := disk.UnsafeGetFileDataBuffer(disk.PathJoin(s.dir, name))
				if at := bytes.Index(data, items[bad][80:112]); err == nil && at >= 0 {
					data[at]++
				}
			}
			v := &view{store: s, source: s.db}
			hidden, err := v.sweep(Gap{history, all[0], next}, func(seq uint64, value []byte) bool {
				if !bytes.Equal(value, items[seq]) {
					t.Errorf("item %d is wrong, or came twice", seq)
				}
				delete(items, seq)
				return true
			})
			if check(t, err); len(hidden) != 1 || items[bad] == nil || len(items) > 16<<10/200+1 {
				t.Fatalf("%d items were not read, and the gaps are %+v", len(items), hidden)
			}
			for seq := range items {
				if seq < hidden[0].From || seq >= hidden[0].To {
					t.Errorf("item %d is missing, outside the gap %+v", seq, hidden[0])
				}
			}
			read := 0
			for _, reverse := range []bool{false, true} {
				if err := v.Items(history, 0, math.MaxUint64, reverse, func(uint64, []byte) bool { read++; return true }); !errors.Is(err, ErrDamaged) {
					t.Errorf("a read through the block gave %v", err)
				}
			}
			if read != len(all)-len(items) {
				t.Errorf("reads from both ends gave %d of %d intact items", read, len(all)-len(items))
			}
		})
	}
}

// Like an epoch's names, these bytes repeat nothing, but have few values.
func TestABackupIsCompressed(t *testing.T) {
	c, item := startCluster(t, 1, 0), make([]byte, 1<<20)
	for i := range item {
		item[i] = byte(rand.IntN(16))
	}
	c.propose(item)
	if size := len(c.backup()); size > len(item)*6/10 {
		t.Errorf("half a MiB of information takes %d bytes", size)
	}
}

// The corrupt table overlaps every later one, so no compaction can take them out of the newest level. With Pebble's defaults, this hangs.
func TestWritesGoOnWhileACorruptBlockStopsCompactions(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	disk, value := memdisk.New(), noise(1<<10, 1)
	f, err := openFolder(disk, "/data", testCluster)
	check(t, err)
	s, err := openStore(f, storeName, slog.New(slog.DiscardHandler))
	check(t, err)
	for round := range 40 {
		update(t, s, func(tx Tx) { tx.Set([]byte("key"), value) })
		check(t, s.db.Flush())
		if round > 0 {
			continue
		}
		for name := range liveTables(s.db) {
			data, err := disk.UnsafeGetFileDataBuffer(disk.PathJoin(s.dir, name))
			if at := bytes.Index(data, value[500:532]); err == nil && at >= 0 {
				data[at]++
			}
		}
	}
	if waiting := s.db.Metrics().Levels[0].Sublevels; waiting < 30 {
		t.Errorf("only %d tables wait for a compaction", waiting)
	}
	check(t, s.close())
}

func TestABackupIncludesOnlyThoseOfItsOwnPast(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 1, 0)
	var files [][]byte
	next := func() Contents {
		c.proposeMany(5 << len(files))
		files = append(files, c.backup())
		contents, err := Inspect(bytes.NewReader(files[len(files)-1]))
		check(t, err)
		return contents
	}
	monday, tuesday, n := next(), next(), c.nodes[1]
	n.stop()
	n.wipe()
	check(t, n.restore(files[0]))
	clear(c.acknowledged)
	n.start()
	restored := next()
	if !tuesday.Includes(monday) || !monday.Includes(monday) || !restored.Includes(monday) {
		t.Error("a backup lacks its own past")
	}
	if monday.Includes(tuesday) || restored.Includes(tuesday) || tuesday.Includes(restored) {
		t.Error("a backup passes for one with other history")
	}
}
