package aggregator

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/clock"
	"github.com/quorvet/quorvet/internal/folder"
	"github.com/quorvet/quorvet/internal/ledger"
	"github.com/quorvet/quorvet/internal/must"
	"github.com/quorvet/quorvet/internal/peer"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/state/statetest"
	"github.com/quorvet/quorvet/internal/wire"
)

func TestStatusNamesAnAggregatorOfAnOlderBuild(t *testing.T) {
	for level, warns := range map[int]bool{state.KnownLevel - 1: true, state.KnownLevel: false} {
		h := health{Level: level, Expires: time.Time{}.AddDate(1, 0, 0)}
		warnings := strings.Join(h.describe(&client.AggregatorStatus{Index: 2}), "")
		if strings.Contains(warnings, "Aggregator 2 runs an older build") != warns {
			t.Errorf("at level %d: %q", level, warnings)
		}
	}
}

// Its epoch has this one's number, and another committee.
func TestStatusShowsAnAggregatorFromBeforeARestore(t *testing.T) {
	token := filepath.Join(t.TempDir(), "token")
	must.Do(os.WriteFile(token, nil, 0o600))
	log := must.Get(ledger.Open(ledger.Config{
		Dir: t.TempDir(), ID: 1, Members: []ledger.Member{{ID: 1, Voter: true}}, TokenPath: token, Machine: state.NewStore(nil),
		Dial: func(context.Context, ledger.Member) (net.Conn, error) { return nil, net.ErrClosed },
	}))
	stopped := make(chan error)
	go func() { stopped <- log.Run(t.Context()) }()
	t.Cleanup(func() { must.Do(<-stopped) })
	must.Get(log.Lead(t.Context()))

	replica := statetest.New(t, wire.Schedule{Window: time.Second}, must.Get(placement.Synthetic(10, 3, 3, placement.Key{})), 1000)
	s := &Server{Config: Config{Folder: new(folder.Aggregator)}, ledger: log, store: replica.Store, clock: clock.New(), mesh: peer.NewMesh(1, nil)}
	healthCall.Serve(s.mesh, func(context.Context, checkup) (health, error) {
		return health{Log: ledger.Status{Phase: ledger.PhaseSuperseded}, Heard: []uint64{1, 1}}, nil
	})
	if status := s.Status(t.Context()); status.Aggregators[0].Phase != ledger.PhaseSuperseded || status.CollectorsHeard != 0 {
		t.Errorf("%+v", status)
	}
}
