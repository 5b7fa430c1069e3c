package aggregator

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Its epoch has this one's number, and another committee.
func TestStatusShowsAnAggregatorFromBeforeARestore(t *testing.T) {
	token := filepath.Join(t.TempDir(), "token")
	must.Do(os.WriteFile(token, nil, 0o600))
	log := must.Get(raftlog.Open(raftlog.Config{
		Dir: t.TempDir(), ID: 1, Members: []raftlog.Member{{ID: 1, Voter: true}}, TokenPath: token, Machine: state.NewStore(nil),
		Dial: func(context.Context, raftlog.Member) (net.Conn, error) { return nil, net.ErrClosed },
	}))
	stopped := make(chan error)
	go func() { stopped <- log.Run(t.Context()) }()
	t.Cleanup(func() { must.Do(<-stopped) })
	must.Get(log.Lead(t.Context()))

	replica := statetest.New(t, wire.Schedule{Window: time.Second}, must.Get(placement.Synthetic(10, 3, 3, placement.Key{})), 1000)
	dir := t.TempDir()
	must.Do(folder.Init(dir, folder.Options{Inventory: topology.SyntheticInventory(10), Collectors: placement.SyntheticCollectors(21), Aggregators: []string{"a.example:1"}}))
	home := must.Get(folder.LoadAggregator(folder.AggregatorDir(dir, 0)))
	s := &Server{raftLog: log, node: node{Config: Config{Folder: home}, source: log, store: replica.Store, clock: clock.New(nil), mesh: peer.NewMesh(1, nil)}}
	pagingCall.Serve(s.mesh, func(context.Context, checkup) (paging, error) { return paging{}, nil })
	kafkaReadersCall.Serve(s.mesh, func(context.Context, bool) ([]uint32, error) { return nil, nil })
	healthCall.Serve(s.mesh, func(context.Context, checkup) (health, error) {
		return health{Log: raftlog.Status{Phase: raftlog.PhaseSuperseded}, Heard: []uint64{1, 1}}, nil
	})
	if status := s.Status(t.Context()); status.Aggregators[0].Phase != raftlog.PhaseSuperseded || status.CollectorsHeard != 0 {
		t.Errorf("%+v", status)
	}
}

func TestAVoterThatIsACommitteesLastOwnerIsNotSafeToStop(t *testing.T) {
	head := statetest.New(t, wire.Schedule{Window: time.Second}, must.Get(placement.Synthetic(10, 3, 3, placement.Key{})), 1000).Head()
	last := int(head.Owners(0)[0]) - 1
	rows := []client.AggregatorStatus{{Index: last, Voter: true, SafeToStop: true}}
	if judgeOwnerStops(rows, map[int]bool{last: true, int(head.Owners(0)[1]) - 1: true}, head); !rows[0].SafeToStop {
		t.Error("one of two owners may not stop")
	}
	if judgeOwnerStops(rows, map[int]bool{last: true}, head); rows[0].SafeToStop {
		t.Error("the last owner may stop")
	}
}
