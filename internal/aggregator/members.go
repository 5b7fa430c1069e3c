package aggregator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// A change of members takes several entries of the log, so it is made in three steps.
//
//  1. state.BeginMemberChange passes the guard against late attempts, and takes a turn. Nobody can see that.
//  2. The leader changes the log's members or the mergers, unless a later turn has begun. Only this step is the change.
//  3. The leader revokes an aggregator that was to be removed and is no member. Any later leader does so too,
//     so no removal is left without its revocation, and no index is used twice.

const membersCall peer.Method[memberChange, memberOutcome] = "members"

type memberChange struct {
	Step client.Membership
	Turn uint64
}

type memberOutcome struct {
	// Again says that leadership moved, and Maybe that the step may have been taken before that.
	Again, Maybe bool
	Refusal      string
}

func (s *Server) wireMembers() {
	s.duties = append(s.duties, duty{"revoking removed aggregators", func(leading context.Context) (err error) {
		for ; err == nil; err = clock.Tick(leading, pulse) {
			if err := s.revokeRemoved(leading); err != nil {
				return err
			}
		}
		return err
	}}, duty{"proving which aggregators' certificates have ended", s.keepDistrustProved})
	membersCall.Serve(s.mesh, func(ctx context.Context, change memberChange) (memberOutcome, error) {
		err := s.changeMembers(ctx, change)
		switch {
		case err == nil && change.Step.Action != "remove":
			return memberOutcome{}, nil
		case err == nil:
			if s.revokeRemoved(ctx) == nil && s.announceRemoval(ctx, change.Step) == nil {
				return memberOutcome{}, s.SaveRevocations(ctx)
			}
			return memberOutcome{Again: true, Maybe: true}, nil
		case ctx.Err() != nil:
			return memberOutcome{}, err
		case errors.Is(err, raftlog.ErrNotLeader):
			return memberOutcome{Again: true}, nil
		case errors.Is(err, raftlog.ErrOutcomeUnknown) || errors.Is(err, raftlog.ErrStopped):
			return memberOutcome{Again: true, Maybe: true}, nil
		}
		return memberOutcome{Refusal: err.Error()}, nil
	})
}

// ChangeMembers implements api.Admin, from any node.
func (a *administration) ChangeMembers(ctx context.Context, step client.Membership, mark state.Mark) error {
	s, begin := a.server, &state.BeginMemberChange{Mark: mark}
	if err := splitSite(&step); err != nil {
		return state.Refusal(err.Error())
	}
	if err := errors.Join(s.checkAddress(step), s.checkNotice(step)); err != nil {
		return state.Refusal(err.Error())
	}
	if step.Action == "remove" {
		begin.Remove = uint64(step.Index) + 1
	}
	result, err := s.Submit(ctx, begin)
	if err != nil {
		return err
	}
	turn, err := strconv.ParseUint(string(result), 10, 64)
	if err != nil {
		return err
	}
	return s.askLeader(ctx, memberChange{s.withConsent(ctx, step), turn})
}

// checkAddress refuses a step whose index and address do not belong together.
func (s *Server) checkAddress(step client.Membership) error {
	if step.Action != "add" && step.Address == "" {
		return nil
	}
	if err := folder.CheckAddress(step.Address); err != nil {
		return err
	}
	for _, m := range s.everyone() {
		if (m.ID == uint64(step.Index)+1) != (m.Address == step.Address) {
			return fmt.Errorf("aggregator %d is already at %s", m.ID-1, m.Address)
		}
	}
	return nil
}

// askLeader follows the leadership. It returns a state.Refusal only if no attempt can have taken the step.
func (s *Server) askLeader(ctx context.Context, change memberChange) error {
	for maybe := false; ; {
		if leader := s.raftLog.Status().Leader; leader != 0 {
			switch outcome, err := membersCall.Call(ctx, s.mesh, leader, change); {
			case outcome.Refusal != "" && maybe:
				return fmt.Errorf("the leader changed, and the next said: %s", outcome.Refusal)
			case outcome.Refusal != "":
				return state.Refusal(outcome.Refusal)
			case !outcome.Again:
				return err
			default:
				maybe = maybe || outcome.Maybe
			}
		}
		if err := clock.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
}

// changeMembers runs on the leader, and is safe to repeat.
func (s *Server) changeMembers(ctx context.Context, change memberChange) error {
	if err := s.Barrier(ctx); err != nil {
		return errors.Join(raftlog.ErrNotLeader, err)
	}
	step, head := change.Step, s.store.Head()
	id := uint64(step.Index) + 1
	_, removing := head.Removals[id]
	removed := head.IsRevoked(peerIdentity(id)) || removing && !s.isMember(id)
	if head.MemberTurn != change.Turn && (step.Action != "remove" || !removed) {
		return state.ErrOvertaken
	}
	switch step.Action {
	case "add":
		if err := s.checkAddress(step); err != nil {
			return err
		}
		if removed {
			return fmt.Errorf("aggregator %d was removed, and its index cannot be used again", step.Index)
		}
		if s.isMember(id) && step.Merger != head.IsMerger(id) {
			return fmt.Errorf("aggregator %d cannot change between a merger and a replica: remove it, and add another", step.Index)
		}
		if step.Site != "" || !s.isMember(id) && head.Sites[id] != "" { // The site comes first, so that it is never an owner without one.
			if err := s.setSite(ctx, change); err != nil {
				return err
			}
		}
		if step.Merger {
			return s.changeMergers(ctx, head, change)
		}
		return s.raftLog.AddMember(ctx, raftlog.Member{ID: id, Address: step.Address})
	case "promote", "set-site":
		if !slices.Contains(idsOf(s.everyone()), id) {
			return fmt.Errorf("there is no aggregator %d", step.Index)
		}
		if step.Action == "set-site" {
			return s.setSite(ctx, change)
		}
		if head.IsMerger(id) {
			return fmt.Errorf("aggregator %d is a merger, which has no log and cannot vote", step.Index)
		}
		return s.raftLog.Promote(ctx, id)
	}
	if head.IsMerger(id) {
		return s.changeMergers(ctx, head, change)
	}
	if err := s.raftLog.RemoveMember(ctx, id); err != nil {
		return fmt.Errorf("aggregator %d cannot be removed: %w", step.Index, err)
	}
	return nil
}

// revokeRemoved runs on the leader.
func (s *Server) revokeRemoved(ctx context.Context) error {
	head := s.store.Head()
	for id, mark := range head.Removals {
		who := peerIdentity(id)
		if head.IsRevoked(who) || s.isMember(id) {
			continue
		}
		if err := s.raftLog.RemoveMember(ctx, id); err != nil { // This waits until its removal is committed.
			return err
		}
		if _, err := s.commit(ctx, &state.Revoke{Role: who.Role, Name: who.Name, Mark: mark}); err != nil {
			return err
		}
	}
	return nil
}
