package raftlog

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/raftlog/core"
	"github.com/quorvet/quorvet/internal/raftlog/mesh"
)

// Log is one member's copy of the log. It is safe for concurrent use.
type Log struct {
	cfg     Config
	folder  *folder
	mesh    *mesh.Mesh
	members *membersFile
	// replica is replaced when a damaged store is rebuilt.
	replica   atomic.Pointer[replica]
	published atomic.Pointer[publishedStatus]
	rebuilds  atomic.Int64
	room      atomic.Pointer[Room]
	loaded    chan struct{}
}

// Loaded is closed once the machine has been loaded. The replica does not serve before that.
func (l *Log) Loaded() <-chan struct{} { return l.loaded }

// IsLoaded reports whether Loaded is closed.
func (l *Log) IsLoaded() bool {
	select {
	case <-l.loaded:
		return true
	default:
		return false
	}
}

// Rebuilds counts the stores that have been set aside as damaged, since Open was called.
func (l *Log) Rebuilds() int64 { return l.rebuilds.Load() }

// Run takes part in the cluster until ctx ends, and then returns nil. A leader
// hands over first, so Dial and Serve should work until Run has returned. It
// returns an error if the disk cannot be written or has forked, or if the machine fails.
func (l *Log) Run(ctx context.Context) error {
	defer l.folder.lock.Close()
	defer l.mesh.Close()
	defer l.publish(Status{Phase: PhaseStopped}, false)
	for {
		err := l.replica.Load().run(ctx)
		if errors.Is(err, ErrForked) {
			return errors.Join(err, l.folder.setAside())
		}
		if errors.Is(err, errSalvaged) {
			l.rebuilds.Add(1)
			err = l.openReplica()
		} else if errors.Is(err, ErrDamaged) {
			err = l.rebuild(err)
		} else {
			return err
		}
		if err != nil {
			return err
		}
	}
}

// Serve takes a connection that the given member opened with its Dial. It
// returns when the connection ends, and closes it.
func (l *Log) Serve(conn net.Conn, from uint64) { l.mesh.Serve(conn, from) }

func (l *Log) receive(m core.Message) {
	r := l.replica.Load()
	r.post(func() {
		if m.Heartbeat() {
			r.echo.spare(time.Now())
		}
		r.node.Receive(m)
	})
}

func (l *Log) lost(peer uint64, disconnected bool) {
	r := l.replica.Load()
	r.post(func() {
		if disconnected {
			r.node.Disconnected(peer)
		} else {
			r.node.Unreachable(peer)
		}
	})
}

func (l *Log) resigned(peer uint64) {
	r := l.replica.Load()
	r.post(func() { r.node.Resigned(peer) })
}

// Propose adds a command of any size to the log, and returns its result once it
// has been applied here. ErrNotLeader means that it never will be. After any
// other error it may still take effect. The command must not be changed afterwards.
//
// Any further commands follow it in the log without a wait, and the result is the
// last one's. A leader that fails can leave only the first few committed.
func (l *Log) Propose(ctx context.Context, command []byte, further ...[]byte) ([]byte, error) {
	r, id := l.replica.Load(), newProposalID()
	var proposals []core.Proposal
	for _, next := range further {
		proposals, command = append(proposals, r.node.Prepare(0, command)), next
	}
	proposals = append(proposals, r.node.Prepare(id, command))
	return r.propose(ctx, id, len(further) == 0, func(n *core.Node, _ uint64) error {
		for _, p := range proposals {
			if err := n.Propose(p); err != nil {
				return err
			}
		}
		return nil
	})
}

// Barrier returns once this replica has applied all that was committed before
// the call. Without a majority it waits until ctx ends.
func (l *Log) Barrier(ctx context.Context) error {
	r := l.replica.Load()
	_, err := r.request(ctx, func(reply chan<- outcome) {
		r.barriers = append(r.barriers, barrier{ctx, r.node.Barrier(), reply})
	})
	return err
}

// Read calls f with a consistent view of the applied state, which must not
// outlive the call. If the view met a corrupt block, Read returns ErrDamaged
// whatever f returned.
func (l *Log) Read(f func(Reader) error) error {
	r := l.replica.Load()
	if !r.serving.Load() {
		return ErrRecovering
	}
	return r.read(func(v *view) error { return f(v) })
}

// HandOver asks one of some voters to take the lead, if this replica has it. It does not wait for that.
func (l *Log) HandOver(ctx context.Context, voters []uint64) {
	r := l.replica.Load()
	_, _ = r.request(ctx, func(reply chan<- outcome) { // A replica that has stopped leads no more.
		r.node.HandOverTo(voters)
		reply <- outcome{}
	})
}

// Succession is what a leader knows of the voters that could take its place.
type Succession = core.Succession

// Succession is zero unless this replica leads.
func (l *Log) Succession(ctx context.Context) Succession {
	r, known := l.replica.Load(), make(chan Succession, 1)
	if _, err := r.request(ctx, func(reply chan<- outcome) {
		known <- r.node.Succession()
		reply <- outcome{}
	}); err != nil {
		return Succession{}
	}
	return <-known
}

// StandAside gives up the lead, if this replica has it. For ten minutes it leads again only if no other voter can.
func (l *Log) StandAside(ctx context.Context) {
	r := l.replica.Load()
	_, _ = r.request(ctx, func(reply chan<- outcome) { // A replica that has stopped leads no more.
		r.node.StandAside()
		reply <- outcome{}
	})
}

// Vouch takes an operator's word that the voters which answer now hold, between
// them, all that was ever committed, so that they stop waiting for the others.
// One call, on any replica that waits, serves them all.
func (l *Log) Vouch() error {
	r := l.replica.Load()
	_, err := r.request(context.Background(), func(reply chan<- outcome) { reply <- outcome{err: r.node.Vouch()} })
	return err
}
