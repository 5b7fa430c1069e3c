package aggregator

import (
	"context"
	"errors"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/admin"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const submitCall peer.Method[submission, receipt] = "submit"

type submission struct {
	Command []byte
	// NeedsRoom has it refused while the disks are full.
	NeedsRoom bool
	// FreesRoom has it take full effect at once, if they are.
	FreesRoom bool
}

type receipt struct {
	// NotLeader says that nothing was committed, or ever will be.
	NotLeader bool
	// NoRoom says the same, and that the disks are full.
	NoRoom  bool
	Outcome []byte
}

// leaderWait is how long a submission waits for the cluster to have a leader.
const leaderWait = 5 * time.Second

// Submit implements api.Cluster. On success this node has applied the command too, unless it is stalled.
func (s *Server) Submit(ctx context.Context, command state.Command) ([]byte, error) {
	guarded, err := state.Guard(ctx, command)
	if err != nil {
		return nil, err
	}
	encoded, err := state.Encode(guarded)
	if err != nil {
		return nil, err
	}
	_, retains := command.(*state.Retain)
	sub := submission{Command: encoded, NeedsRoom: needsRoom(command), FreesRoom: retains}
	for began := time.Now(); time.Since(began) < leaderWait; {
		if leader := s.raftLog.Status().Leader; leader != 0 {
			got, err := submitCall.Call(ctx, s.mesh, leader, sub)
			if err != nil {
				return nil, err
			}
			if got.NoRoom {
				return nil, admin.ErrNoRoom
			}
			if !got.NotLeader {
				if leader != s.id { // The leader has applied it to know its outcome.
					s.catchUp(ctx)
				}
				return state.Outcome(got.Outcome)
			}
		}
		if err := clock.Sleep(ctx, 50*time.Millisecond); err != nil {
			return nil, err
		}
	}
	return nil, errors.New("the cluster has no leader")
}

// catchUp gives up after leaderWait. The outcome stands, even if this node's disk hangs.
func (s *Server) catchUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leaderWait)
	defer cancel()
	_ = s.Barrier(ctx)
}

func (s *Server) submitted(ctx context.Context, sub submission) (receipt, error) {
	if sub.NeedsRoom && s.raftLog.Status().Full {
		return receipt{NoRoom: true}, nil
	}
	outcome, err := s.propose(ctx, sub.Command)
	if errors.Is(err, raftlog.ErrNotLeader) {
		return receipt{NotLeader: true}, nil
	}
	if err == nil && sub.FreesRoom {
		err = s.forgoIfFull(ctx, outcome)
	}
	return receipt{Outcome: outcome}, err
}

// commit is Submit for the leader's duties, which must end with the leadership.
func (s *Server) commit(ctx context.Context, command state.Command) ([]byte, error) {
	return s.commitAll(ctx, []state.Command{command})
}

// commitAll commits commands in one round trip, and returns the last one's outcome.
func (s *Server) commitAll(ctx context.Context, commands []state.Command) ([]byte, error) {
	encoded, err := encodeAll(commands)
	if err != nil {
		return nil, err
	}
	outcome, err := s.propose(ctx, encoded[0], encoded[1:]...)
	if err != nil {
		return nil, err
	}
	return state.Outcome(outcome)
}

func (s *Server) propose(ctx context.Context, first []byte, more ...[]byte) ([]byte, error) {
	ended := s.windows.Proposing()
	outcome, err := s.raftLog.Propose(ctx, first, more...)
	ended(err == nil && !s.raftLog.Status().Full)
	return outcome, err
}

func encodeAll(commands []state.Command) (encoded [][]byte, err error) {
	encoded = make([][]byte, len(commands))
	for i, command := range commands {
		if encoded[i], err = state.Encode(command); err != nil {
			return nil, err
		}
	}
	return encoded, nil
}
