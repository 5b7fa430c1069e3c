//go:build unix

package raftlog

import (
	"context"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// onDisk prepares a cluster on the real file system.
func onDisk(b *testing.B, voters int) *cluster {
	c := newCluster(b, voters, 0)
	for _, n := range c.nodes {
		n.disk, n.dir = vfs.Default, b.TempDir()
	}
	b.Cleanup(func() {
		for _, n := range c.nodes {
			n.stop()
		}
	})
	return c
}

func reportTimes(b *testing.B, name string, times []time.Duration) {
	slices.Sort(times)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-median-ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1000, name+"-worst-ms")
}

func timed(f func()) time.Duration {
	began := time.Now()
	f()
	return time.Since(began)
}

// BenchmarkFailover times a command from the moment at which the leader fails.
func BenchmarkFailover(b *testing.B) {
	var slow atomic.Uint64
	for name, fail := range map[string]func(*node){
		"stop":     (*node).stop,
		"kill":     (*node).kill,
		"cutOff":   func(n *node) { n.cutOff.Store(true) },
		"slowDisk": func(n *node) { slow.Store(n.id) },
	} {
		b.Run(name, func(b *testing.B) {
			c := onDisk(b, 5)
			for _, n := range c.nodes {
				n.wrap = injecting(func(op errorfs.Op) error {
					for op.Kind == errorfs.OpFileSyncData && slow.Load() == n.id {
						time.Sleep(time.Millisecond)
					}
					return nil
				})
			}
			var times []time.Duration
			for b.Loop() {
				c.startAll()
				c.agree()
				time.Sleep(rand.N(100 * time.Millisecond))
				leader := c.leader()
				times = append(times, timed(func() { fail(leader); c.propose(nil) }))
				leader.cutOff.Store(false)
				slow.Store(0)
			}
			reportTimes(b, "commit", times)
		})
	}
}

// BenchmarkRestart times a follower's return, and the longest that it holds up a command.
func BenchmarkRestart(b *testing.B) { onEachPath(b, timeRestarts) }

func timeRestarts(b *testing.B, c *cluster) {
	c.startAll()
	var returns, stalls []time.Duration
	for b.Loop() {
		c.agree()
		n := c.follower()
		n.kill()
		var stall time.Duration
		var back atomic.Bool
		var writer sync.WaitGroup
		writer.Go(func() {
			for !back.Load() {
				stall = max(stall, timed(func() { c.propose(nil) }))
			}
		})
		returns = append(returns, timed(func() {
			n.start()
			c.eventually("it serves", func() bool { return n.status().Serving })
		}))
		back.Store(true)
		writer.Wait()
		stalls = append(stalls, stall)
	}
	reportTimes(b, "serving", returns)
	reportTimes(b, "stall", stalls)
}

// BenchmarkYear stores a year of 10 s windows, of 300 bytes each, on three voters.
func BenchmarkYear(b *testing.B) {
	const year, perCommand, windows = 3_153_600, 3600, Stream(2)
	c := onDisk(b, 3)
	c.startAll()
	c.agree()
	for _, n := range c.nodes {
		var seq uint64
		n.machine.hook.Store(new(func(tx Tx, _ []byte) error {
			source, item := rand.NewChaCha8([32]byte{byte(seq), byte(seq >> 8), byte(seq >> 16)}), make([]byte, 300)
			for range perCommand {
				_, _ = source.Read(item)
				tx.Append(windows, seq, item)
				seq++
			}
			return nil
		}))
	}
	for range year/perCommand - 1 {
		c.propose(nil)
	}
	c.agree()
	var starts, reads, copies, backups []time.Duration
	serve := func(n *node) {
		n.start()
		c.eventually("it serves", func() bool { return n.status().Serving })
	}
	for n := c.follower(); b.Loop(); {
		n.kill()
		starts = append(starts, timed(func() { serve(n) }))
		for range 1000 {
			reads = append(reads, timed(func() {
				check(b, n.raftLog.Load().Read(func(r Reader) error {
					item, err := r.Item(windows, rand.Uint64N(year))
					if len(item) != 300 {
						b.Fatal("an item is missing")
					}
					return err
				}))
			}))
		}
		backups = append(backups, timed(func() { check(b, n.raftLog.Load().Backup(context.Background(), io.Discard)) }))
		b.ReportMetric(float64(folderBytes(n.dir)>>20), "disk-MiB")
		n.kill()
		check(b, n.disk.RemoveAll(n.dir))
		copies = append(copies, timed(func() { serve(n) }))
	}
	reportTimes(b, "start", starts)
	reportTimes(b, "read", reads)
	reportTimes(b, "backup", backups)
	reportTimes(b, "refill", copies)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapInuse>>20)/3, "heap-MiB/replica")
}

func folderBytes(dir string) (size int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

// BenchmarkIdle measures the processor time that five voters take to do nothing.
func BenchmarkIdle(b *testing.B) {
	c := onDisk(b, 5)
	c.startAll()
	c.agree()
	used := func() time.Duration {
		var usage syscall.Rusage
		check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := used()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric((used()-before).Seconds()*1000/float64(b.N), "core-ms/s")
}

// BenchmarkStormsSet times the commit of 5 MB on nine voters. To see what the leader's link costs, run it
// in a network namespace after: tc qdisc add dev lo root tbf rate 1gbit burst 256kb latency 1s
func BenchmarkStormsSet(b *testing.B) {
	for _, set := range []struct {
		name string
		next func() byte
	}{
		{"varied", func() byte { return byte(rand.IntN(81)) }}, // four alerts, each in one of three grades
		{"outage", func() byte { return byte(max(0, rand.IntN(250)-248)) }},
		{"random", func() byte { return byte(rand.IntN(256)) }},
	} {
		b.Run(set.name, func(b *testing.B) {
			c := onDisk(b, 9)
			c.startAll()
			c.agree()
			var times []time.Duration
			for b.Loop() {
				command := make([]byte, 5e6)
				for i := range command {
					command[i] = set.next()
				}
				times = append(times, timed(func() { c.propose(command) }))
				time.Sleep(time.Second / 2) // The last followers have it by then.
			}
			reportTimes(b, "commit", times)
		})
	}
}
