package uplink

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A cluster is five scripted aggregators, a to e in order of preference, on in-memory connections.
type cluster struct {
	assignmentFile string
	boot           func() (string, time.Duration)
	owes           bool

	spool  string
	t      *testing.T
	uplink *Uplink
	tls    map[string]*tls.Config // by address

	certificate atomic.Pointer[tls.Certificate] // the collector's
	slept       atomic.Int64                    // for how long its machine has been suspended
	order       []string
	// acknowledges says that the aggregators' kernels are known to have all that was sent.
	acknowledges atomic.Bool

	mu         sync.Mutex
	nodes      map[string]*node
	revision   uint64
	next       *wire.Duty
	decided    int64
	resumed    []byte // the frame that comes before each Status
	slowFetch  time.Duration
	senders    int
	lines      int
	fetches    int
	difference []byte   // if set, it answers a fetch that has a body
	seen       []uint64 // the revisions passed to OnAssignment
}

type node struct {
	down, frozen bool
	away         bool             // it has sent the collector away, and so owes it no Status
	own          *wire.Assignment // if set, it gives this in place of the cluster's
	statuses     int
	polling      []byte        // the last ping that had a body
	starting     bool          // it turns every hello away
	says         []byte        // of its queue, to every hello
	queue        time.Duration // for which every hello waits
	ahead        time.Duration
	transit      time.Duration // of a Status
	approach     time.Duration // of what a Status answers
	said         []int64       // the time in each Status, less the collector's own as it arrived
	refuse       int           // the code for the next report
	dials        int
	hinted       []bool // whether each handshake was for a spare link
	conns        []net.Conn
	link         *tls.Conn // the newest
	windows      []int64   // of the reports taken
	copies       []int64
	pulled       wire.Findings // of the last answer to a pull
	tips         []int         // in each frame
}

var order = []string{"a", "b", "c", "d", "e"}

func (c *cluster) ClientTLS(protocol string) *tls.Config {
	return &tls.Config{
		InsecureSkipVerify: true, NextProtos: []string{protocol},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.certificate.Load(), nil },
	}
}

// start runs an Uplink, after prepare has set the scene, and gives it time to settle.
func start(t *testing.T, prepare func(*cluster)) *cluster {
	c := &cluster{t: t, nodes: map[string]*node{}, tls: map[string]*tls.Config{}, revision: 1}
	c.resize(len(order))
	c.certificate.Store(&tls.Certificate{})
	if prepare != nil {
		prepare(c)
	}
	c.uplink = New(Config{Credentials: c, Window: 10 * time.Second, Seeds: c.order, Dial: c.dial, Spool: c.spool, AssignmentFile: c.assignmentFile, Boot: c.boot, Owes: c.owes, OnAssignment: func(a *wire.Assignment) {
		c.locked(func() { c.seen = append(c.seen, a.Revision) })
	}})
	c.uplink.clock.slept = func() time.Duration { return time.Duration(c.slept.Load()) }
	c.uplink.acknowledged = func(net.Conn) bool { return c.acknowledges.Load() }
	var running sync.WaitGroup
	running.Go(func() { c.uplink.Run(t.Context()) })
	t.Cleanup(func() {
		running.Wait()
		time.Sleep(time.Minute) // The aggregators' goroutines see their connections closed.
	})
	time.Sleep(10 * time.Second)
	return c
}

// serverTLS has a certificate with an aggregator's name.
func serverTLS(name string) *tls.Config {
	public, key, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().AddDate(1, 0, 0)}
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{must.Get(x509.CreateCertificate(nil, template, template, public, key))}, PrivateKey: key}},
		NextProtos:   []string{wire.ReportProtocol}, SessionTicketsDisabled: true,
	}
}

// resize gives the cluster so many aggregators, named from a.
func (c *cluster) resize(aggregators int) {
	for i := len(c.order); i < aggregators; i++ {
		name := string(rune('a' + i))
		c.order, c.nodes[name], c.tls[name] = append(c.order, name), &node{}, serverTLS(name)
	}
}

func (c *cluster) locked(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

func (c *cluster) dial(_ context.Context, _, address string) (net.Conn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.nodes[address]
	if n.dials++; n.down {
		return nil, errors.New("connection refused")
	}
	client, server := net.Pipe()
	n.conns = append(n.conns, server)
	go c.serve(n, c.tls[address], server)
	return client, nil
}

func (c *cluster) kill(names ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		c.nodes[name].down = true
		for _, conn := range c.nodes[name].conns {
			conn.Close()
		}
	}
}

func (c *cluster) waitWhileFrozen(n *node) {
	for frozen := true; frozen && c.t.Context().Err() == nil; {
		if c.locked(func() { frozen = n.frozen }); frozen {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (c *cluster) serve(n *node, config *tls.Config, raw net.Conn) {
	defer raw.Close()
	c.waitWhileFrozen(n)
	conn := tls.Server(raw, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		var says []byte
		var queue time.Duration
		if c.locked(func() { says, queue = n.says, n.queue }); says != nil {
			_, _ = raw.Write(says)
		}
		time.Sleep(queue)
		c.mu.Lock()
		defer c.mu.Unlock()
		if n.hinted = append(n.hinted, slices.Contains(hello.SupportedProtos, wire.SpareHint)); n.starting {
			return nil, errors.New("starting")
		}
		return config, nil
	}})
	if conn.Handshake() != nil {
		return
	}
	c.locked(func() { n.link = conn })
	status := func() {
		c.waitWhileFrozen(n)
		var s wire.Status
		var approach, transit time.Duration
		var away bool
		if c.locked(func() { approach, away = n.approach, n.away }); away {
			return
		}
		time.Sleep(approach)
		var resumed []byte
		c.locked(func() {
			s = wire.Status{NowMS: time.Now().Add(n.ahead).UnixMilli(), Decided: c.decided, Revision: c.revision}
			if n.own != nil {
				s.Revision = n.own.Revision
			}
			n.statuses, transit, resumed = n.statuses+1, n.transit, c.resumed
		})
		time.Sleep(transit)
		c.locked(func() { n.said = append(n.said, s.NowMS-time.Now().UnixMilli()) })
		_, _ = conn.Write(slices.Concat(resumed, wire.Frame(wire.KindStatus, s.Encode())))
	}
	for status(); ; {
		kind, body, err := wire.ReadFrame(conn, 1<<20)
		if err != nil {
			return
		}
		c.waitWhileFrozen(n)
		answer := c.answer(n, kind, body)
		var slow time.Duration
		if c.locked(func() { slow = c.slowFetch }); kind == wire.KindFetch && slow > 0 {
			time.AfterFunc(slow, func() { _, _ = conn.Write(answer) })
		} else if answer != nil {
			_, _ = conn.Write(answer)
		}
		if kind != wire.KindFetch && kind != wire.KindCopy && kind != wire.KindPulled && kind != wire.KindWhy {
			time.AfterFunc(wire.StatusDelay, status)
		}
	}
}

func (c *cluster) answer(n *node, kind wire.Kind, body []byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch kind {
	case wire.KindPing:
		if len(body) > 0 {
			n.polling = body
		}
	case wire.KindFetch:
		c.fetches++
		if n.own != nil {
			return wire.Frame(wire.KindAssignment, must.Get(wire.EncodeAssignment(n.own)))
		}
		if c.difference != nil && len(body) > 0 {
			return wire.Frame(wire.KindDifference, c.difference)
		}
		body, _ := wire.EncodeAssignment(&wire.Assignment{Senders: c.senders, Duty: wire.Duty{Epoch: 1, Aggregators: c.order, Lines: c.lineNames()}, WindowMS: 10_000, Revision: c.revision, Next: c.next})
		return wire.Frame(wire.KindAssignment, body)
	case wire.KindTip:
		tips, _ := wire.DecodeTips(body, wire.MaxTips)
		n.tips = append(n.tips, len(tips.Tips))
	case wire.KindCopy:
		_, window, _, _ := wire.SplitReport(body)
		n.copies = append(n.copies, window)
	case wire.KindPulled:
		if _, window, findings, err := wire.SplitReport(body); err == nil {
			n.windows, n.pulled = append(n.windows, window), slices.Clone(findings)
		}
	case wire.KindReport:
		_, window, _, _ := wire.SplitReport(body)
		if code := n.refuse; code != 0 {
			n.refuse = 0
			return wire.Frame(wire.KindRefusal, wire.Refuse(window, code, "no").Encode())
		}
		n.windows = append(n.windows, window)
	}
	return nil
}

func (c *cluster) lineNames() (names []string) {
	for i := range c.lines {
		names = append(names, fmt.Sprint("line-", i))
	}
	return names
}

// tell has an aggregator send a frame.
func (c *cluster) tell(name string, frame []byte) {
	c.t.Helper()
	var link *tls.Conn
	c.locked(func() { link = c.nodes[name].link })
	if _, err := link.Write(frame); err != nil {
		c.t.Fatal(err)
	}
	time.Sleep(time.Millisecond)
}

func (c *cluster) send(windows ...int64) {
	for _, w := range windows {
		c.uplink.Send(wire.Report{Epoch: 1, Window: w})
	}
}

func (c *cluster) wantLinks(want string) {
	c.t.Helper()
	c.uplink.mu.Lock()
	defer c.uplink.mu.Unlock()
	got := ""
	for l := range c.uplink.links {
		got += l.route.address
	}
	if got != want {
		c.t.Fatalf("linked to %q, want %q", got, want)
	}
}

func (c *cluster) wantWindows(name string, want ...int64) {
	c.t.Helper()
	c.mu.Lock()
	defer c.mu.Unlock()
	if got := c.nodes[name].windows; !slices.Equal(got, want) {
		c.t.Fatalf("%s took windows %v, want %v", name, got, want)
	}
}
