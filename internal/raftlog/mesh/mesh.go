// Package mesh carries the log's messages between replicas. Sending never
// blocks, and promises nothing: a message to a dead or slow peer is dropped.
package mesh

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

// Config describes one replica's end of the mesh.
type Config struct {
	Cluster string
	ID      uint64
	// Seeds gives addresses to try for replicas that are not known to be members.
	Seeds []core.Member
	Dial  func(context.Context, core.Member) (net.Conn, error)
	// Receive takes a message. It may block, which holds up only that connection.
	Receive func(core.Message)
	// Lost reports that messages to a peer may not have arrived, and whether
	// that is because the connection that carries heartbeats broke.
	Lost func(peer uint64, disconnected bool)
	// Resigned reports that a peer has called Resign.
	Resigned func(peer uint64)
	// Transfer serves a connection that a peer opened with DialTransfer.
	Transfer func(net.Conn)
	Logger   *slog.Logger
}

// Mesh holds a replica's connections. It is safe for concurrent use.
type Mesh struct {
	cfg      Config
	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup
	refusals rate.Sometimes
	codec    *codec

	mu sync.Mutex
	// members come from the membership, and newcomers from the seeds and from peers' hellos.
	members, newcomers map[uint64]core.Member
	links              map[route]*link
	// controls are the control connections that peers have opened.
	controls map[*net.Conn]bool
}

type route struct {
	peer uint64
	lane lane
}

// New returns a mesh that knows no peers yet.
func New(cfg Config) *Mesh {
	m := &Mesh{cfg: cfg, codec: newCodec(), newcomers: map[uint64]core.Member{}, links: map[route]*link{}, controls: map[*net.Conn]bool{}}
	for _, seed := range cfg.Seeds {
		m.newcomers[seed.ID] = seed
	}
	m.refusals.Interval = 10 * time.Second
	m.ctx, m.cancel = context.WithCancel(context.Background())
	return m
}

// Close ends every connection, and waits for the callbacks to return.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.cancel()
	m.mu.Unlock()
	m.running.Wait()
}

// SetMembers names the peers to keep connections open to.
func (m *Mesh) SetMembers(members []core.Member) {
	m.mu.Lock()
	defer m.mu.Unlock()
	old := m.members
	m.members = map[uint64]core.Member{}
	for _, member := range members {
		m.members[member.ID] = member
	}
	for r, l := range m.links {
		now, stays := m.members[r.peer]
		if was, knew := old[r.peer]; !stays || knew && was.Address != now.Address {
			l.cancel()
			delete(m.links, r)
		}
	}
	for id := range m.members {
		if id != m.cfg.ID {
			m.link(route{id, control})
			m.link(route{id, bulk})
		}
	}
}

// link returns a route's link, and starts it if need be. The caller holds mu.
func (m *Mesh) link(r route) *link {
	l := m.links[r]
	if l == nil {
		l = newLink(m, r)
		m.links[r] = l
		if m.ctx.Err() == nil {
			m.running.Go(l.run)
		}
	}
	return l
}

// Send queues a message, and reports whether there was room for it.
func (m *Mesh) Send(message core.Message) bool {
	r := route{message.To, control}
	if message.Bulk() {
		r.lane = bulk
	}
	m.mu.Lock()
	l := m.link(r)
	m.mu.Unlock()
	select {
	case l.queue <- message:
		return true
	default:
		return false
	}
}

// DialTransfer opens a connection of its own to a peer, whose Transfer is called with it.
func (m *Mesh) DialTransfer(ctx context.Context, peer uint64) (net.Conn, error) {
	return m.dial(ctx, route{peer, transfer}, maxDialTimeout)
}

// find returns where a replica is. The caller holds mu.
func (m *Mesh) find(id uint64) (core.Member, bool) {
	if member, known := m.members[id]; known {
		return member, true
	}
	member, known := m.newcomers[id]
	return member, known
}

func (m *Mesh) dial(ctx context.Context, r route, timeout time.Duration) (net.Conn, error) {
	m.mu.Lock()
	member, known := m.find(r.peer)
	self, _ := m.find(m.cfg.ID)
	greeting := hello{protocolVersion, m.cfg.Cluster, r.lane, r.peer, self.Address}
	m.mu.Unlock()
	if !known {
		return nil, fmt.Errorf("the address of member %d is not known", core.Index(r.peer))
	}
	body, err := json.Marshal(greeting)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := m.cfg.Dial(ctx, member)
	if err != nil {
		return nil, err
	}
	_ = conn.SetWriteDeadline(time.Now().Add(timeout))
	if err := WriteFrame(conn, body); err != nil {
		_ = conn.Close()
		return nil, err
	}
	_ = conn.SetWriteDeadline(time.Time{})
	return conn, nil
}

// Serve reads a connection that the given peer opened, until it ends, and closes it.
func (m *Mesh) Serve(conn net.Conn, from uint64) {
	defer conn.Close()
	m.mu.Lock()
	open := m.ctx.Err() == nil
	if open {
		m.running.Add(1)
	}
	m.mu.Unlock()
	if !open {
		return
	}
	defer m.running.Done()
	defer context.AfterFunc(m.ctx, func() { abort(conn) })()

	_ = conn.SetReadDeadline(time.Now().Add(maxDialTimeout))
	greeting, err := readHello(conn, m.cfg.Cluster, m.cfg.ID)
	if err != nil {
		m.refusals.Do(func() { m.cfg.Logger.Warn("refused a peer's connection", "peer", core.Index(from), "error", err) })
		return
	}
	_ = conn.SetReadDeadline(time.Time{})
	m.greeted(from, greeting.Address)
	if greeting.Lane == transfer {
		m.cfg.Transfer(conn)
		return
	}
	if greeting.Lane == control {
		defer m.keepControl(conn)()
	}
	m.cfg.Logger.Debug("a peer's connection ended", "peer", core.Index(from), "error", m.read(conn, from))
	// A dead leader's last messages can be read after its death was reported, and make it seem alive.
	if !m.connected(from) {
		m.cfg.Lost(from, true)
	}
}

func (m *Mesh) connected(peer uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.links[route{peer, control}]
	return l != nil && l.connected.Load()
}

// greeted notes a peer's address, and redials it at once: it is evidently up.
func (m *Mesh) greeted(peer uint64, address string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if address != "" {
		m.newcomers[peer] = core.Member{ID: peer, Address: address}
	}
	for _, lane := range []lane{control, bulk} {
		if l := m.links[route{peer, lane}]; l != nil {
			l.wake()
		}
	}
}

func (m *Mesh) read(conn net.Conn, from uint64) error {
	r := bufio.NewReader(&receivingConn{Conn: conn})
	var body []byte
	for {
		var err error
		if body, err = ReadFrame(r, body, maxMessage); err != nil {
			return err
		}
		message, err := m.codec.decode(body, from, m.cfg.ID)
		if err != nil {
			return err
		}
		m.cfg.Receive(message)
	}
}
