package aggregator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// Each aggregator copies the revocations to a file outside its data, so that neither a
// restore nor a lost disk lets the revoked back in. A removed aggregator is revoked too.
//
// Two aggregators can swap their files' entries, whatever their logs hold. They do so
//
//   - before a revocation is confirmed, so that most voters' files have it;
//   - before a restored cluster resumes, so that it knows what any member knows;
//   - when one does not serve, since a restore may have left it out, with the only file.
//
// The finished renewals travel with them, and in the last two cases the pins.
// Any aggregator that is not revoked may swap: it could write to the log anyway.

const (
	// swapTimeout leaves an operator's request time for its answer, though a member hangs.
	swapTimeout = 2 * time.Second
	// maxSwapBytes is room for ten times the fleet.
	maxSwapBytes = 64 << 20
	// maxRefusedBytes is how much of a removed aggregator's request is read.
	maxRefusedBytes = 4 << 20
)

// entries are those of an aggregator's two files.
type entries struct {
	Revoked revocations `json:"revoked"`
	validKeys
	// Whole says that it has the pins, and asks for them in return. A fleet's take megabytes.
	Whole bool `json:"whole,omitempty"`
	// Replicas is set by a leader, for a merger that may know none of them.
	Replicas []raftlog.Member `json:"replicas,omitempty"`
}

// The scopes of a swap.
const withoutPins, withPins = false, true

func (s *node) entries(whole bool) entries {
	all := entries{Revoked: s.revoked.all(), validKeys: s.renewed.all(), Whole: whole}
	if status := s.source.Status(); status.Leader == s.id {
		all.Replicas = status.Members
	}
	if !whole {
		all.Pins = nil
	}
	return all
}

// addEntries returns once they are on the disk.
func (s *node) addEntries(e entries) error {
	return errors.Join(s.revoked.add(e.Revoked, s.store.Head()), s.renewed.add(e.validKeys))
}

// addCommitted is addEntries for those of the state.
func (s *node) addCommitted() error {
	head := s.store.Head()
	return errors.Join(s.revoked.addCommitted(head), s.renewed.add(validKeysOf(head)))
}

// swapAnswer has the entries of the aggregator that was dialled. Saved says that its disk has the dialler's.
// A dialler that was removed is told only that.
type swapAnswer struct {
	Held    entries `json:"held"`
	Saved   bool    `json:"saved"`
	Removed bool    `json:"removed,omitempty"`
}

func (s *Server) wireRevocations() {
	s.chores = append(s.chores, s.keepRevocations, s.offerRevocations)
	s.wirePins()
}

// Verify implements api.Verifier.
func (s *node) Verify(token string) (principal.Identity, error) {
	who, err := s.Folder.Tokens.Verify(token)
	if s.isRevoked(who) {
		return principal.Identity{}, fmt.Errorf("the token of %s %q is revoked", who.Role, who.Name)
	}
	return who, err
}

func (s *node) isRevoked(who principal.Identity) bool {
	head := s.store.Head()
	return head.IsRevoked(who) || s.revoked.has(who, head)
}

func (s *node) serveSwap(conn net.Conn, who principal.Identity) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(dialTimeout))
	var theirs entries
	if s.isRevoked(who) {
		_ = json.NewEncoder(conn).Encode(swapAnswer{Removed: true})
		_, _ = io.CopyN(io.Discard, conn, maxRefusedBytes) // To close with its request unread could lose the answer.
		return
	}
	if json.NewDecoder(io.LimitReader(conn, maxSwapBytes)).Decode(&theirs) != nil {
		return
	}
	saved := s.addEntries(theirs) == nil // keepRevocations tries again, and says why it fails.
	if merger, ok := s.source.(*follower); ok && len(theirs.Replicas) > 0 {
		merger.redirect(theirs.Replicas)
	}
	_ = json.NewEncoder(conn).Encode(swapAnswer{Held: s.entries(theirs.Whole), Saved: saved})
}

// swap reports whether an aggregator's disk now has what this one holds.
func (s *node) swap(ctx context.Context, m raftlog.Member, whole bool) bool {
	ctx, cancel := context.WithTimeout(ctx, swapTimeout)
	defer cancel()
	if s.isRevoked(peerIdentity(m.ID)) {
		return false
	}
	conn, err := s.dialTLS(ctx, m, revokedProtocol)
	if err != nil {
		return false
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	var answer swapAnswer
	if json.NewEncoder(conn).Encode(s.entries(whole)) != nil || json.NewDecoder(io.LimitReader(conn, maxSwapBytes)).Decode(&answer) != nil {
		return false
	}
	if answer.Removed && !s.contact.removed.Swap(true) {
		s.Logger.Warn("this aggregator was removed from the cluster: stop it, and wipe its folder", "told_by", m.ID-1)
	}
	_ = s.addEntries(answer.Held) // As in serveSwap.
	return answer.Saved
}

// swapAll returns those of the other aggregators that did not save.
func (s *node) swapAll(ctx context.Context, members []raftlog.Member, whole bool) []raftlog.Member {
	return failing(members, func(m raftlog.Member) bool { return m.ID == s.id || s.swap(ctx, m, whole) })
}

// failing has all the members save at once, and returns those that did not.
func failing(members []raftlog.Member, save func(raftlog.Member) bool) (failed []raftlog.Member) {
	var swaps sync.WaitGroup
	saved := make([]bool, len(members))
	for i, m := range members {
		swaps.Go(func() { saved[i] = save(m) })
	}
	swaps.Wait()
	for i, m := range members {
		if !saved[i] {
			failed = append(failed, m)
		}
	}
	return failed
}

// SaveRevocations implements api.Cluster.
func (s *Server) SaveRevocations(ctx context.Context) error {
	own := s.addCommitted()
	err := s.saveAtMajority(func(m raftlog.Member) bool {
		return m.ID == s.id && own == nil || m.ID != s.id && s.swap(ctx, m, withoutPins)
	})
	if err != nil {
		return errors.Join(err, own)
	}
	return nil
}

// saveAtMajority has every member save, and fails unless most voters did.
func (s *Server) saveAtMajority(save func(raftlog.Member) bool) error {
	members := s.raftLog.Status().Members
	failed, margin := failing(members, save), 0
	for _, m := range members {
		switch {
		case !m.Voter:
		case slices.Contains(failed, m):
			margin--
		default:
			margin++
		}
	}
	if margin <= 0 {
		return errors.New("it is in force, but most voters have not saved it in their folders, so a restore could undo it")
	}
	return nil
}

// offerRevocations gives this aggregator's files to each replica, once in each spell in which the cluster may lack
// their entries. A restore may have left this aggregator out, and a merger cannot commit them itself.
func (s *node) offerRevocations(ctx context.Context) {
	var given []raftlog.Member
	for pause := pulse / 20; ; pause = min(pause*5/4, 5*pulse) {
		switch head := s.store.Head(); {
		case s.Serving() && !s.contact.stalled() && (!s.Folder.IsMerger() || !s.holdsMoreThan(head)):
			given = nil
		case len(s.revoked.all())+s.renewed.all().count() > 0:
			var left []raftlog.Member
			for _, m := range slices.Concat(logMembers(s.Folder), s.source.Status().Members) {
				if !slices.Contains(given, m) && !slices.Contains(left, m) {
					left = append(left, m)
				}
			}
			failed := s.swapAll(ctx, left, withPins)
			given = append(given, slices.DeleteFunc(left, func(m raftlog.Member) bool { return slices.Contains(failed, m) })...)
		}
		if clock.Sleep(ctx, pause) != nil {
			return
		}
	}
}

// holdsMoreThan reports whether the files have an entry that a state lacks.
func (s *node) holdsMoreThan(head *state.Head) bool {
	return len(s.revoked.missingFrom(head)) > 0 || s.renewed.missingFrom(head) != nil
}

// askIfRemoved swaps with the members while this aggregator is out of contact, since it may have missed its removal.
func (s *node) askIfRemoved(ctx context.Context) {
	for clock.Sleep(ctx, contactEvery) == nil {
		if !s.contact.within(stalledAfter*contactEvery) && !s.contact.removed.Load() {
			members := s.source.Status().Members
			if len(members) == 0 {
				members = logMembers(s.Folder)
			}
			s.swapAll(ctx, members, withoutPins)
		}
	}
}

// gatherRevocations commits what any member's file has, and the restored state lacks.
// One that does not answer adds its own when it starts.
func (s *Server) gatherRevocations(ctx context.Context) error {
	s.swapAll(ctx, s.everyone(), withPins)
	return s.revokeAgain(ctx)
}

// revokeAgain commits those of the file's revocations that the state lacks, and removes their aggregators.
func (s *Server) revokeAgain(ctx context.Context) error {
	if !s.holdsMoreThan(s.store.Head()) {
		return nil
	}
	if err := s.Barrier(ctx); err != nil { // The file may only be ahead of this replica.
		return err
	}
	var failed error
	for _, command := range s.renewed.missingFrom(s.store.Head()) {
		_, err := s.Submit(ctx, command)
		failed = errors.Join(failed, err)
	}
	for _, revoke := range s.revoked.missingFrom(s.store.Head()) {
		s.Logger.Warn("revoking again what a restore had undone", "role", revoke.Role, "name", revoke.Name)
		var err error
		if index, bad := strconv.Atoi(revoke.Name); bad == nil && revoke.Role == principal.Aggregator {
			err = s.admin.ChangeMembers(ctx, client.Membership{Action: "remove", Index: index}, revoke.Mark)
		} else {
			_, err = s.Submit(ctx, revoke)
		}
		failed = errors.Join(failed, err)
	}
	return failed
}

// keepRevocations adds the log's revocations to the file, and the file's to the log.
func (s *Server) keepRevocations(ctx context.Context) {
	for pause := pulse; clock.Sleep(ctx, pause) == nil; {
		if !s.Serving() {
			continue
		}
		if err := errors.Join(s.addCommitted(), s.revokeAgain(ctx)); err != nil && ctx.Err() == nil {
			s.Logger.Warn("cannot keep the revocations safe from a restore", "error", err)
			pause = min(2*pause, time.Minute)
		} else {
			pause = pulse
		}
	}
}
