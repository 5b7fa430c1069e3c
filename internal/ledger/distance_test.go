//go:build unix

package ledger

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"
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

// BenchmarkWindow times a set and then its label, until each follower has applied both.
func BenchmarkWindow(b *testing.B) {
	onEachPath(b, func(b *testing.B, c *cluster) {
		c.startAll()
		c.agree()
		var mu sync.Mutex
		var times []time.Duration
		for b.Loop() {
			began, label := time.Now(), fmt.Append(nil, rand.Uint64())
			var readers sync.WaitGroup
			for _, n := range slices.DeleteFunc(c.running(), func(n *node) bool { return n == c.leader() }) {
				readers.Add(1)
				read := sync.OnceFunc(func() {
					mu.Lock()
					defer mu.Unlock()
					times = append(times, time.Since(began))
					readers.Done()
				})
				n.machine.hook.Store(new(func(_ Tx, command []byte) error {
					if bytes.Equal(command, label) {
						read()
					}
					return nil
				}))
			}
			c.propose(noise(1<<10, 1))
			c.propose(label)
			readers.Wait()
			time.Sleep(rand.N(100 * time.Millisecond))
		}
		reportTimes(b, "read", times)
		b.ReportMetric(times[len(times)*99/100].Seconds()*1000, "read-p99-ms")
	})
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
					l, term := leader.ledger.Load(), leader.status().Term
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
