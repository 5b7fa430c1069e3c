package raftlog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorvet/quorvet/internal/support/memdisk"
)

// patience bounds a wait for something that must happen. It is no tolerance:
// only a hang reaches it.
const patience = 40 * time.Second

const (
	testCluster = "test-cluster"
	history     = Stream(1)
)

// journal is a Machine that appends each command to a stream. It keeps the
// count both in memory and in a key, and fails if they part.
type journal struct {
	count uint64
	// third, if set, is item 3, which it holds in memory.
	third atomic.Pointer[[]byte]
	// hook, if set, runs in every Apply.
	hook atomic.Pointer[func(Tx, []byte) error]
}

var countKey = []byte("count")

func storedCount(r Reader) (uint64, error) {
	value, err := r.Get(countKey)
	if value == nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), nil
}

func (j *journal) Load(r Reader) (err error) {
	j.count, err = storedCount(r)
	return err
}

func (j *journal) Apply(tx Tx, command []byte) ([]byte, error) {
	if hook := j.hook.Load(); hook != nil {
		if err := (*hook)(tx, command); err != nil {
			return nil, err
		}
	}
	if stored, err := storedCount(tx); err != nil || stored != j.count {
		return nil, errors.Join(fmt.Errorf("%d commands are stored, and %d in memory", stored, j.count), err)
	}
	tx.Append(history, j.count, command)
	j.count++
	result := binary.BigEndian.AppendUint64(nil, j.count)
	tx.Set(countKey, result)
	return result, nil
}

func (*journal) Publish() {}

func (j *journal) Held(_ Stream, from, to uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		if third := j.third.Load(); third != nil && from <= 3 && 3 < to {
			yield(3, *third)
		}
	}
}

// cluster runs replicas over loopback sockets.
type cluster struct {
	stillTables bool
	t           testing.TB
	members     []Member
	nodes       map[uint64]*node
	// network, if set, stands between each replica and its connections.
	network atomic.Pointer[func(net.Conn) net.Conn]
	// acknowledged holds each command whose Propose returned, by its place.
	mu           sync.Mutex
	acknowledged map[uint64][]byte
}

type node struct {
	c        *cluster
	id       uint64
	listener net.Listener
	token    string
	dir      string
	// membersPath is empty if the node keeps nothing outside its disk.
	membersPath string
	disk        vfs.FS
	// wrap, if set, stands between the replica and its disk.
	wrap    func(vfs.FS) vfs.FS
	machine *journal
	raftLog atomic.Pointer[Log]
	// cutOff makes the network swallow all that the node sends or is sent.
	cutOff atomic.Bool
	cancel context.CancelFunc
	done   chan error
}

// newCluster prepares voters and learners as init does, and starts none.
func newCluster(t testing.TB, voters, learners int) *cluster {
	c := &cluster{t: t, nodes: map[uint64]*node{}, acknowledged: map[uint64][]byte{}}
	for i := range voters + learners {
		n := c.addNode()
		n.giveToken()
		c.members = append(c.members, n.member(i < voters))
	}
	return c
}

func startCluster(t *testing.T, voters, learners int) *cluster {
	t.Parallel()
	c := newCluster(t, voters, learners)
	c.startAll()
	c.agree()
	return c
}

func (c *cluster) addNode() *node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(c.t, err)
	n := &node{
		c: c, id: uint64(len(c.nodes) + 1), listener: listener,
		token: filepath.Join(c.t.TempDir(), "token"), dir: "/data", disk: memdisk.New(),
	}
	c.nodes[n.id] = n
	go n.accept()
	c.t.Cleanup(func() {
		n.stop()
		_ = listener.Close()
	})
	return n
}

func (c *cluster) startAll() {
	for _, n := range c.nodes {
		if n.raftLog.Load() == nil {
			n.start()
		}
	}
}

func (n *node) member(voter bool) Member {
	return Member{ID: n.id, Address: n.listener.Addr().String(), Voter: voter}
}

func (n *node) giveToken() { check(n.c.t, os.WriteFile(n.token, nil, 0o600)) }

func (n *node) accept() {
	for {
		conn, err := n.listener.Accept()
		if err != nil {
			return
		}
		go func() {
			var from [1]byte
			_, err := io.ReadFull(conn, from[:])
			if l := n.raftLog.Load(); err == nil && l != nil {
				l.Serve(n.connect(conn), uint64(from[0]))
				return
			}
			_ = conn.Close()
		}()
	}
}

func (n *node) dial(ctx context.Context, m Member) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", m.Address)
	if err != nil {
		return nil, err
	}
	_, err = conn.Write([]byte{byte(n.id)})
	return n.connect(conn), err
}

func (n *node) connect(conn net.Conn) net.Conn {
	if network := n.c.network.Load(); network != nil {
		conn = (*network)(conn)
	}
	return severable{conn, n}
}

// severable loses everything while its node is cut off.
type severable struct {
	net.Conn
	n *node
}

func (s severable) Write(p []byte) (int, error) {
	if s.n.cutOff.Load() {
		return len(p), nil
	}
	return s.Conn.Write(p)
}

func (s severable) Read(p []byte) (int, error) {
	for {
		if n, err := s.Conn.Read(p); err != nil || !s.n.cutOff.Load() {
			return n, err
		}
	}
}

func (n *node) config() Config {
	n.machine = &journal{}
	disk := n.disk
	if n.wrap != nil {
		disk = n.wrap(disk)
	}
	output := io.Discard
	if _, benchmark := n.c.t.(*testing.B); !benchmark {
		output = n.c.t.Output()
	}
	return Config{
		Dir: n.dir, Cluster: testCluster, ID: n.id, Members: n.c.members, TokenPath: n.token, MembersPath: n.membersPath,
		Machine: n.machine, Dial: n.dial, FS: disk, Logger: slog.New(slog.NewTextHandler(output, nil)).With("id", n.id),
		stillTables: n.c.stillTables,
	}
}

func (n *node) start() { n.startWith(n.config()) }

func (n *node) startWith(config Config) {
	l, err := Open(config)
	check(n.c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	n.cancel, n.done = cancel, done
	n.cutOff.Store(false)
	n.raftLog.Store(l)
	go func() { done <- l.Run(ctx) }()
}

// wait returns the error that Run returned.
func (n *node) wait() error {
	defer n.raftLog.Store(nil)
	defer n.cancel()
	select {
	case err := <-n.done:
		return err
	case <-time.After(patience):
		return errors.New("the test gave up waiting for Run to return")
	}
}

func (n *node) stop() {
	if n.raftLog.Load() != nil {
		n.cancel()
		check(n.c.t, n.wait())
	}
}

// kill stops a node without a hand-over.
func (n *node) kill() {
	n.raftLog.Load().replica.Load().stop(ErrStopped)
	check(n.c.t, n.wait())
}

// wipe gives a stopped node an empty disk.
func (n *node) wipe() { n.disk = memdisk.New() }

func (n *node) restartEmpty() {
	n.stop()
	n.wipe()
	n.start()
}

// copyDisk returns what a power cut would leave.
func (n *node) copyDisk() vfs.FS { return n.disk.(*memdisk.FS).CrashClone(vfs.CrashCloneCfg{}) }

func (c *cluster) cutPower(nodes ...*node) {
	for _, n := range nodes {
		n.cutOff.Store(true)
	}
	var disks []vfs.FS
	for _, n := range nodes {
		disks = append(disks, n.copyDisk())
	}
	for i, n := range nodes {
		n.kill()
		n.disk = disks[i]
	}
}

func (n *node) status() Status { return n.raftLog.Load().Status() }

func (c *cluster) running() []*node {
	var nodes []*node
	for id := range uint64(len(c.nodes)) {
		if n := c.nodes[id+1]; n.raftLog.Load() != nil && !n.cutOff.Load() {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			for _, n := range c.running() {
				c.t.Logf("member %d: %+v", n.id, n.status())
			}
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (c *cluster) leader() (leader *node) {
	c.t.Helper()
	c.eventually("there is a leader", func() bool {
		for _, n := range c.running() {
			if l := n.raftLog.Load(); l != nil && l.published.Load().established {
				leader = n
			}
		}
		return leader != nil
	})
	return leader
}

// follower returns a running node that does not lead.
func (c *cluster) follower() *node {
	if nodes := c.running(); nodes[0] != c.leader() {
		return nodes[0]
	}
	return c.running()[1]
}

// onLeader repeats a call until it has found the leader.
func (c *cluster) onLeader(call func(context.Context, *Log) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for {
		err := call(ctx, c.leader().raftLog.Load())
		if !errors.Is(err, ErrNotLeader) && !errors.Is(err, ErrOutcomeUnknown) {
			return err
		}
	}
}

func (c *cluster) propose(command []byte) {
	c.t.Helper()
	check(c.t, c.onLeader(func(ctx context.Context, l *Log) error { return c.proposeTo(ctx, l, command) }))
}

func (c *cluster) proposeTo(ctx context.Context, l *Log, command []byte) error {
	result, err := l.Propose(ctx, command)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	place := binary.BigEndian.Uint64(result) - 1
	if _, taken := c.acknowledged[place]; taken {
		c.t.Errorf("two commands were acknowledged at place %d", place)
	}
	c.acknowledged[place] = command
	return nil
}

func (c *cluster) proposeMany(count int) {
	var group sync.WaitGroup
	const writers = 16
	for w := range writers {
		group.Go(func() {
			for i := w; i < count; i += writers {
				c.propose(fmt.Appendf(nil, "command %d of %d", i, count))
			}
		})
	}
	group.Wait()
}

// agree checks that every running node serves the same history, with all that was acknowledged.
func (c *cluster) agree() {
	c.t.Helper()
	c.propose([]byte("settle")) // Nothing in doubt can commit after this.
	digests := map[[sha256.Size]byte]bool{}
	for _, n := range c.running() {
		c.eventually("every node serves", func() bool { return n.status().Serving })
		digests[n.checkHistory()] = true
	}
	if len(digests) != 1 {
		c.t.Fatalf("the nodes hold %d different histories", len(digests))
	}
}

func (n *node) checkHistory() [sha256.Size]byte {
	n.c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	l := n.raftLog.Load()
	check(n.c.t, l.Barrier(ctx))
	digest, found := sha256.New(), 0
	check(n.c.t, l.Read(func(r Reader) error {
		return r.Items(history, 0, math.MaxUint64, false, func(seq uint64, value []byte) bool {
			if want, ok := n.c.acknowledged[seq]; ok && bytes.Equal(want, value) {
				found++
			}
			digest.Write(value)
			return true
		})
	}))
	if found != len(n.c.acknowledged) {
		n.c.t.Fatalf("member %d holds %d of %d acknowledged commands", n.id, found, len(n.c.acknowledged))
	}
	return [sha256.Size]byte(digest.Sum(nil))
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
