//go:build unix

package raftlog

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// path is a network between any two replicas.
type path struct {
	roundTrip time.Duration
	// loss is the share of writes that TCP must repeat. That takes Linux's least
	// timeout, as it does when nothing follows, and holds up the writes behind.
	loss float64
}

var paths = []path{{}, {30 * time.Millisecond, 0}, {30 * time.Millisecond, 0.01}}

func (p path) String() string { return fmt.Sprintf("rtt=%v,loss=%v", p.roundTrip, p.loss) }

// distant delays what is written to a connection, and its closing.
type distant struct {
	net.Conn
	path
	packets chan packet
}

type packet struct {
	due  time.Time
	data []byte
}

func (p path) carry(conn net.Conn) net.Conn {
	d := distant{conn, p, make(chan packet, 1024)}
	go func() {
		for next := range d.packets {
			if time.Sleep(time.Until(next.due)); next.data == nil {
				_ = conn.Close()
				return
			}
			_, _ = conn.Write(next.data)
		}
	}()
	return d
}

func (d distant) Write(p []byte) (int, error) {
	delay := d.roundTrip / 2
	if rand.Float64() < d.loss {
		delay += 200*time.Millisecond + d.roundTrip
	}
	d.packets <- packet{time.Now().Add(delay), bytes.Clone(p)}
	return len(p), nil
}

func (d distant) Close() error {
	d.packets <- packet{due: time.Now().Add(d.roundTrip / 2)}
	return nil
}

// SetDeadline spares what is already on its way.
func (d distant) SetDeadline(t time.Time) error { return d.SetReadDeadline(t) }

func onEachPath(b *testing.B, run func(*testing.B, *cluster)) {
	for _, p := range paths {
		b.Run(p.String(), func(b *testing.B) {
			c := onDisk(b, 5)
			if p.roundTrip > 0 {
				c.network.Store(new(p.carry))
			}
			run(b, c)
		})
	}
}

// BenchmarkWindow times a window's set from its proposal until each replica has applied it.
func BenchmarkWindow(b *testing.B) {
	b.Run("1KB", func(b *testing.B) { onEachPath(b, func(b *testing.B, c *cluster) { timeReads(b, c, 1<<10, nil) }) })
	b.Run("4MB", func(b *testing.B) { onEachPath(b, func(b *testing.B, c *cluster) { timeReads(b, c, 4<<20, nil) }) })
	for name, slow := range map[string]func(*cluster) *node{"slowLeader": (*cluster).leader, "slowFollower": (*cluster).follower} {
		b.Run(name, func(b *testing.B) { onEachPath(b, func(b *testing.B, c *cluster) { timeReads(b, c, 1<<10, slow) }) })
	}
}

// timeReads adds 150 ms to the syncs of the replica that pickSlow picks, unless that is nil.
func timeReads(b *testing.B, c *cluster, size int, pickSlow func(*cluster) *node) {
	var slow atomic.Uint64
	applied := make(chan time.Time, len(c.nodes))
	for _, n := range c.nodes {
		n.wrap = injecting(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && slow.Load() == n.id {
				time.Sleep(150 * time.Millisecond)
			}
			return nil
		})
	}
	c.startAll()
	c.agree()
	for _, n := range c.nodes {
		n.machine.hook.Store(new(func(Tx, []byte) error { applied <- time.Now(); return nil }))
	}
	if pickSlow != nil {
		slow.Store(pickSlow(c).id)
	}
	var times []time.Duration
	term, set := c.leader().status().Term, noise(size, 1)
	for b.Loop() {
		began := time.Now()
		c.propose(set)
		for range c.nodes {
			times = append(times, (<-applied).Sub(began))
		}
		time.Sleep(150*time.Millisecond + rand.N(50*time.Millisecond))
	}
	reportTimes(b, "read", times)
	b.ReportMetric(times[len(times)*9/10].Seconds()*1000, "read-p90-ms")
	b.ReportMetric(times[len(times)*99/100].Seconds()*1000, "read-p99-ms")
	b.ReportMetric(float64(c.leader().status().Term-term), "elections")
}

// BenchmarkBusyFailover fails the leader while it replicates a command, and times the next commit.
func BenchmarkBusyFailover(b *testing.B) {
	for name, fail := range map[string]func(*node){"kill": (*node).kill, "freeze": func(n *node) { n.cutOff.Store(true) }} {
		b.Run(name, func(b *testing.B) {
			onEachPath(b, func(b *testing.B, c *cluster) {
				var times []time.Duration
				var splits uint64
				for b.Loop() {
					c.startAll()
					c.agree()
					time.Sleep(rand.N(100 * time.Millisecond))
					leader := c.leader()
					l, term := leader.raftLog.Load(), leader.status().Term
					go func() { _, _ = l.Propose(context.Background(), noise(100<<10, 1)) }()
					time.Sleep(rand.N(time.Millisecond))
					times = append(times, timed(func() { fail(leader); c.propose(nil) }))
					splits += c.leader().status().Term - term - 1
					if leader.cutOff.Load() {
						leader.kill() // Its connections may have lost half a frame.
					}
				}
				reportTimes(b, "commit", times)
				b.ReportMetric(float64(splits), "split-votes")
			})
		})
	}
}
