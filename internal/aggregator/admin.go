package aggregator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/admin"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	readinessCall peer.Method[uint64, []admin.Readiness]   = "readiness"
	membersCall   peer.Method[memberChange, memberOutcome] = "members"
)

type memberChange struct {
	Step client.Membership
	Mark state.Mark
	Seen state.Position
}

type memberOutcome struct {
	// Again says that leadership moved. Every step is safe to repeat.
	Again   bool
	Refusal string
}

// administration implements api.Admin.
type administration struct {
	*admin.Planner
	server        *Server
	warmupReports admin.WarmupReports
}

func (s *Server) wireAdmin() {
	s.admin.Planner, s.admin.server = admin.New(s.store, s, s.Logger), s
	s.duties = append(s.duties, duty{"carrying changes through", s.admin.Run})
	readinessCall.Serve(s.mesh, func(_ context.Context, epoch uint64) ([]admin.Readiness, error) {
		head := s.store.Head()
		if head.Current == nil {
			return nil, nil
		}
		return s.admin.warmupReports.List(head, s.reports.Heard(head.Current), epoch), nil
	})
	membersCall.Serve(s.mesh, func(ctx context.Context, change memberChange) (memberOutcome, error) {
		switch err := s.changeMembers(ctx, change); {
		case err == nil || ctx.Err() != nil:
			return memberOutcome{}, err
		case errors.Is(err, raftlog.ErrNotLeader) || errors.Is(err, raftlog.ErrOutcomeUnknown) || errors.Is(err, raftlog.ErrStopped):
			return memberOutcome{Again: true}, nil
		default:
			return memberOutcome{Refusal: err.Error()}, nil
		}
	})
}

// Readiness implements admin.Cluster.
func (s *Server) Readiness(ctx context.Context, epoch uint64) (all []admin.Readiness) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	for _, answer := range readinessCall.CallAll(ctx, s.mesh, memberIDs(s.raftLog.Status()), epoch) {
		all = append(all, answer.Reply...)
	}
	return all
}

// Backup implements api.Admin.
func (a *administration) Backup(ctx context.Context, w io.Writer) error {
	return a.server.raftLog.Backup(ctx, w)
}

// ChangeMembers implements api.Admin, from any node.
func (a *administration) ChangeMembers(ctx context.Context, step client.Membership, mark state.Mark) error {
	seen, _ := state.PositionFrom(ctx)
	for s := a.server; ; {
		if leader := s.raftLog.Status().Leader; leader != 0 {
			outcome, err := membersCall.Call(ctx, s.mesh, leader, memberChange{step, mark, seen})
			if outcome.Refusal != "" {
				return state.Refusal(outcome.Refusal)
			} else if !outcome.Again {
				return err
			}
		}
		if err := clock.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
}

// changeMembers runs on the leader. A removed aggregator's certificate is
// revoked, so its index is never used again.
func (s *Server) changeMembers(ctx context.Context, change memberChange) error {
	guard, err := state.Guard(state.WithPosition(ctx, change.Seen), &state.Touch{Topic: new(state.SetAggregators).Kind()})
	if err == nil {
		_, err = s.commit(ctx, guard)
	}
	if err != nil {
		return err
	}
	step, members := change.Step, s.raftLog.Status().Members
	id, who := uint64(step.Index)+1, identity.Identity{Role: identity.Aggregator, Name: strconv.Itoa(step.Index)}
	switch step.Action {
	case "add":
		if err := folder.CheckAddress(step.Address); err != nil {
			return err
		}
		if i := slices.IndexFunc(members, func(m raftlog.Member) bool { return (m.ID == id) != (m.Address == step.Address) }); i >= 0 {
			return fmt.Errorf("aggregator %d is already at %s", members[i].ID-1, members[i].Address)
		}
		if s.store.Head().IsRevoked(who) {
			return fmt.Errorf("aggregator %d was removed, and its index cannot be used again", step.Index)
		}
		return s.raftLog.AddMember(ctx, raftlog.Member{ID: id, Address: step.Address})
	case "promote":
		if !slices.ContainsFunc(members, func(m raftlog.Member) bool { return m.ID == id }) {
			return fmt.Errorf("there is no aggregator %d", step.Index)
		}
		return s.raftLog.Promote(ctx, id)
	default:
		if err := s.raftLog.RemoveMember(ctx, id); err != nil {
			return fmt.Errorf("aggregator %d cannot be removed: %w", step.Index, err)
		}
		_, err := s.commit(ctx, &state.Revoke{Role: who.Role, Name: who.Name, Mark: change.Mark})
		return err
	}
}

// Restore fills an aggregator's empty data folder from a backup, and returns
// the state that it holds. One voter is enough: the others copy it.
// With ownMembers, the aggregators are those of the folder, not the backup's. Either way, the removed are left out.
func Restore(home *folder.Aggregator, data string, backup io.Reader, ownMembers bool) (*state.Head, error) {
	revoked, err := readRevocations(home.RevokedPath)
	if err != nil {
		return nil, err
	}
	if revoked.has(peerIdentity(uint64(home.Index) + 1)) {
		return nil, fmt.Errorf("aggregator %d was removed: restore on another voter", home.Index)
	}
	store := state.NewStore(nil) // Only its head is read.
	options := raftlog.RestoreOptions{Cluster: home.ID, ID: uint64(home.Index) + 1, Machine: store, Commands: func(lineage uint64) ([][]byte, error) {
		if !ownMembers && store.Head().Address(uint64(home.Index)+1) == "" {
			return nil, fmt.Errorf("aggregator %d was not a member when the backup was made", home.Index)
		}
		commands := []state.Command{&state.Restore{Lineage: lineage}, &state.Renumber{Through: home.Schedule.At(clock.Wall())}}
		for _, revoke := range revoked.missingFrom(store.Head()) {
			commands = append(commands, revoke)
		}
		return encodeAll(commands)
	}}
	options.Removed = func(id uint64) bool { return revoked.has(peerIdentity(id)) }
	if ownMembers {
		options.Members = logMembers(home)
	}
	err = raftlog.Restore(data, backup, options)
	return store.Head(), err
}

func logMembers(home *folder.Aggregator) (members []raftlog.Member) {
	for _, m := range home.Aggregators {
		members = append(members, raftlog.Member{ID: uint64(m.Index) + 1, Address: m.Address, Voter: m.Voter})
	}
	return members
}
