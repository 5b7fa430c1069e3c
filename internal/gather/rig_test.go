package gather

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/clock"
	"github.com/quorvet/quorvet/internal/door"
	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/identity"
	"github.com/quorvet/quorvet/internal/peer"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/shard"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/state/statetest"
	"github.com/quorvet/quorvet/internal/wire"
)

const (
	seats      = 7
	need       = 4
	committees = 6
	leader     = 1
)

// rig is five shards on an in-memory network, inside a synctest bubble.
type rig struct {
	t        *testing.T
	replica  *statetest.Replica
	term     *state.Term
	shards   map[uint64]*shard.Shard
	gatherer *Gatherer
	window   int64
	// stalled has the moment from which a shard answers nothing.
	stalled sync.Map
	// slow is how long each answer takes to cross the network.
	slow atomic.Int64
	// astray, if set, answers for shard 5.
	astray http.Handler
}

func newRig(t *testing.T) *rig {
	epoch, err := placement.Synthetic(600, seats*committees, seats, placement.Key{})
	if err != nil {
		t.Fatal(err)
	}
	schedule := wire.Schedule{Window: 10 * time.Second}
	r := &rig{t: t, window: schedule.At(time.Now()), shards: map[uint64]*shard.Shard{}}
	r.replica = statetest.New(t, schedule, epoch, r.window)
	r.term = r.replica.Head().Current
	listeners := map[uint64]*door.Listener{}
	dial := func(_ context.Context, id uint64) (net.Conn, error) {
		if listeners[id] == nil {
			return nil, errors.New("no such shard")
		}
		near, far := net.Pipe()
		listeners[id].Admit(far, identity.Identity{})
		return near, nil
	}
	for id := uint64(1); id <= 5; id++ {
		mesh := peer.NewMesh(id, dial)
		r.shards[id], listeners[id] = shard.New(r.replica.Head, time.Now), door.NewListener()
		r.shards[id].Serve(mesh)
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if from, ok := r.stalled.Load(id); ok && !time.Now().Before(from.(time.Time)) {
				time.Sleep(2 * orderTimeout)
			}
			if id == 5 && r.astray != nil {
				r.astray.ServeHTTP(w, request)
				return
			}
			mesh.ServeHTTP(w, request)
			time.Sleep(time.Duration(r.slow.Load()))
		})}
		go server.Serve(listeners[id]) //nolint:errcheck // It ends by Close.
		t.Cleanup(func() {
			time.Sleep(time.Minute)
			mesh.Close()
			server.Close()
		})
		if id == leader {
			r.gatherer = &Gatherer{Mesh: mesh, Own: r.shards[id], Clock: clock.New(), Roster: NewRoster(schedule), Streak: &Streak{}, Since: time.Now()}
		}
	}
	return r
}

func (r *rig) closed() time.Time { return r.replica.Head().Schedule.Close(r.window) }

func (r *rig) owners(committee int) []uint64 { return r.replica.Head().Owners(committee)[:wire.Owners] }

// send delivers a seat's report, with p = 0 at the given positions, some time after the close.
func (r *rig) send(committee, seat int, after time.Duration, to []uint64, strong ...uint32) {
	report := evidence.Report{Lines: strong}
	for range strong {
		report.P = append(report.P, evidence.Strong)
	}
	key := shard.Key{Window: r.window, Epoch: 1}
	time.AfterFunc(time.Until(r.closed().Add(after)), func() {
		for _, id := range to {
			_ = r.shards[id].Take(r.term.Committees[committee].Members[seat], key, wire.AppendFindings(nil, &report))
		}
	})
}

// prompt has every seat of the committees from first on report nothing at once.
func (r *rig) prompt(first int) {
	for committee := first; committee < committees; committee++ {
		for seat := range seats {
			r.send(committee, seat, 10*time.Millisecond, r.owners(committee))
		}
	}
}

// oneVerdictShort has committee 0 report to the leader at the close, but for seat 0, whose verdict line 7 then needs.
func (r *rig) oneVerdictShort() {
	key := shard.Key{Window: r.window, Epoch: 1}
	for seat, member := range r.term.Committees[0].Members[1:] {
		report := evidence.Report{NoData: []uint32{7}[:min(1, seat/(need-1))]}
		time.AfterFunc(time.Until(r.closed()), func() { _ = r.shards[leader].Take(member, key, wire.AppendFindings(nil, &report)) })
	}
}

// gather returns the window's set and how long after the close it came, and moves to the next window to close.
func (r *rig) gather() (*Set, time.Duration) {
	time.Sleep(time.Until(r.closed()))
	r.gatherer.Streak.Extend(time.Hour)
	set, err := r.gatherer.Gather(r.t.Context(), r.replica.Head(), r.window)
	if err != nil {
		r.t.Fatal(err)
	}
	took := time.Since(r.closed())
	r.window = r.replica.Head().Schedule.At(time.Now())
	return set, took
}
