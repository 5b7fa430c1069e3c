package aggregator

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/unwind"
)

// lead does the leader's duties whenever this aggregator leads.
func (s *Server) lead(ctx context.Context) {
	s.serveTerms(func() (context.Context, error) {
		leading, err := s.raftLog.Lead(ctx)
		if err == nil {
			s.Logger.Info("leading", "term", s.raftLog.Status().Term)
			s.persist(leading, duty{"founding the cluster", s.bootstrap})
		}
		return leading, err
	})
}

// decideWindows starts before the other duties, as soon as this aggregator is elected.
// Its commands name their windows and epochs, so those made for an older state are refused.
func (s *Server) decideWindows(ctx context.Context) {
	bootstrapped := func(h *state.Head) bool { return h.Current != nil && h.Faults != nil && !h.Restored }
	for leading, err := s.raftLog.Elected(ctx); err == nil; leading, err = s.raftLog.Elected(ctx) {
		if _, err := s.store.Await(leading, bootstrapped); err == nil {
			_ = s.windows.Lead(leading) // It ends with the term.
		}
	}
}

// serveTerms runs the duties in each term that next yields. A duty that is slow
// to end holds up only its own next run.
func (s *Server) serveTerms(next func() (leading context.Context, err error)) {
	var running sync.WaitGroup
	defer unwind.Wait(&running)
	turns := make([]chan struct{}, len(s.duties))
	for i := range turns {
		turns[i] = make(chan struct{}, 1)
	}
	for leading, err := next(); err == nil; leading, err = next() {
		for i, d := range s.duties {
			running.Go(func() {
				select {
				case turns[i] <- struct{}{}:
					s.persist(leading, d)
					<-turns[i]
				case <-leading.Done():
				}
			})
		}
		<-leading.Done()
	}
}

// persist runs a duty until it succeeds or the leadership ends.
func (s *Server) persist(leading context.Context, d duty) {
	for pause := 20 * time.Millisecond; leading.Err() == nil; pause = min(2*pause, time.Second) {
		err := d.run(leading)
		if err == nil || clock.Sleep(leading, pause) != nil {
			return
		}
		s.Logger.Warn("trying again", "duty", d.name, "error", err)
	}
}

// bootstrap waits for the time to be known, and does whatever a new cluster still lacks before its first window.
func (s *Server) bootstrap(ctx context.Context) error {
	for !s.clock.Known() {
		if err := clock.Sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	for {
		var step state.Command
		switch head := s.store.Head(); {
		case (head.Restored || head.Cluster != "" && head.Aggregators == nil) && foundingSites(s.Folder, head, s.isMember) != nil:
			step = foundingSites(s.Folder, head, s.isMember)
		case head.Restored:
			if err := s.gatherRevocations(ctx); err != nil {
				return err
			}
			step = &state.Resume{Through: head.Schedule.At(s.Now().Add(2 * time.Second)), NowMS: s.Now().UnixMilli(), By: "quorvet restore"}
			if !slices.EqualFunc(s.members(), head.Replicas(), state.Aggregator.SamePlace) {
				step = &state.SetAggregators{Aggregators: s.members()} // Or collectors would be sent to the backup's, which may all be gone.
			}
		case head.Faults == nil && head.Cluster != "":
			step = &state.TrackFaults{}
		case head.Current != nil:
			return nil
		case head.Cluster == "":
			step = &state.Bootstrap{Cluster: s.Folder.ID, Schedule: s.Folder.Schedule}
		case head.Aggregators == nil:
			step = listAggregators(s.Folder.Aggregators, s.members(), head, s.isRemoved)
		case head.Next == nil:
			epoch, err := os.ReadFile(s.Folder.FirstEpochPath)
			if err != nil {
				return fmt.Errorf("reading the first epoch: %w", err)
			}
			step = &state.Stage{Epoch: epoch}
		default:
			// Collectors need a moment to connect, and report only windows that close after that.
			step = &state.Activate{Epoch: head.Next.Number, First: head.Schedule.At(s.Now().Add(2 * time.Second))}
		}
		if _, err := s.commit(ctx, step); err != nil {
			return err
		}
	}
}

// undecidedFor returns how long ago the oldest undecided window closed, which is
// negative until it does. ok is false while the cluster has no epoch.
func (s *Server) undecidedFor() (age time.Duration, ok bool) {
	head := s.store.Head()
	return s.Now().Sub(head.Schedule.Close(head.Last + 1)), head.Current != nil
}

// deciding says that the next window is about to close, or has closed and can still be published.
func (s *Server) deciding() bool {
	age, ok := s.undecidedFor()
	return ok && -min(500*time.Millisecond, s.Folder.Schedule.Window/4) < age && age < wire.Deadline
}

// mirrorMembers keeps the state's list of replicas equal to the log's. It also drops a removed merger that a restore has brought back.
func (s *Server) mirrorMembers(leading context.Context) error {
	for {
		head := s.store.Head()
		if members := s.members(); !slices.Equal(members, head.Replicas()) {
			if _, err := s.commit(leading, &state.SetAggregators{Aggregators: members}); err != nil {
				return err
			}
		}
		if kept := slices.DeleteFunc(head.Mergers(), func(a state.Aggregator) bool { return head.IsRevoked(peerIdentity(a.ID)) }); len(kept) < len(head.Mergers()) {
			if _, err := s.commit(leading, &state.SetMergers{Mergers: kept, Turn: head.MemberTurn}); err != nil {
				return err
			}
		}
		if err := clock.Tick(leading, pulse); err != nil {
			return err
		}
	}
}

// members lists the log's members, in order.
func (s *Server) members() []state.Aggregator {
	return asAggregators(s.raftLog.Status().Members, s.store.Head())
}

func asAggregators(replicas []raftlog.Member, head *state.Head) (members []state.Aggregator) {
	for _, m := range replicas {
		members = append(members, state.Aggregator{ID: m.ID, Address: m.Address, Level: head.OldestLevel(), NonVoter: !m.Voter})
	}
	slices.SortFunc(members, func(a, b state.Aggregator) int { return int(a.ID) - int(b.ID) })
	return members
}
