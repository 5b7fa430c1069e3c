package aggregator

import (
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// Collectors and readers learn from any aggregator which others not to trust, although their ca.pem is old.
// They take no one aggregator's word for it, so the leader keeps two aggregators' signatures in the state.

// noticeCall returns an aggregator's signature on what it distrusts itself. The caller has no say in that.
const noticeCall peer.Method[bool, string] = "notice"

func (s *node) signNotice(context.Context, bool) (string, error) {
	return s.Folder.Credentials.SignNotice(s.distrust(s.store.Head()))
}

// consentCall is noticeCall for an aggregator that is about to leave. It signs its own removal too, which proves nothing until another does.
const consentCall peer.Method[bool, string] = "consent"

func (s *node) signConsent(ctx context.Context, _ bool) (string, error) {
	if err := s.Barrier(ctx); err != nil {
		return "", err
	}
	head := s.store.Head()
	if _, asked := head.Removals[s.id]; !asked {
		return "", errors.New("no operator has asked to remove this aggregator")
	}
	return s.Folder.Credentials.SignNotice(identity.NewDistrust([]int{s.Folder.Index}, s.distrust(head)))
}

// withConsent has the leaver's signature stand in for the root key's, if a removal may leave no two aggregators to sign it.
func (s *Server) withConsent(ctx context.Context, step client.Membership) client.Membership {
	leaver := uint64(step.Index) + 1
	staying := slices.DeleteFunc(slices.Clone(s.raftLog.Status().Members), func(m raftlog.Member) bool { return !m.Voter || m.ID == leaver })
	if step.Action == "remove" && step.Notice == "" && len(staying) == 1 && s.isMember(leaver) {
		ctx, cancel := context.WithTimeout(ctx, swapTimeout)
		defer cancel()
		if consent, err := consentCall.Call(ctx, s.mesh, leaver, true); err == nil && len(consent) <= identity.MaxNotice && len(strings.Fields(consent)) == 1 {
			step.Notice = consent
		}
	}
	return step
}

func (s *node) distrust(head *state.Head) identity.Distrust {
	removed := slices.DeleteFunc(head.RemovedIndexes(), func(index int) bool { return index == s.Folder.Index || s.isMember(uint64(index)+1) })
	return identity.NewDistrust(removed, head.RenewedAggregators())
}

// tellDistrust adds the distrust and its proof to every answer.
func (s *node) tellDistrust(next http.Handler) http.Handler {
	type told struct {
		head        *state.Head
		text, proof string
	}
	var last atomic.Pointer[told]
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		head, known := s.store.Head(), last.Load()
		if known == nil || known.head != head {
			known = &told{head, s.distrust(head).String(), head.Notices.Proof()}
			last.Store(known)
		}
		if known.text != "" {
			w.Header().Set(identity.DistrustHeader, known.text)
			w.Header().Set(identity.ProofHeader, known.proof)
		}
		next.ServeHTTP(w, r)
	})
}

// keepDistrustProved runs on the leader.
func (s *Server) keepDistrustProved(leading context.Context) (err error) {
	const warnAfter = 10 // pulses
	var checked state.Notices
	var proved identity.Distrust
	for failures := 0; err == nil; err = clock.Tick(leading, pulse) {
		head := s.store.Head()
		switch wanted := s.distrust(head); {
		case head.Notices == checked && proved.Covers(wanted):
		case s.proveDistrust(leading, wanted):
			checked, proved, failures = head.Notices, wanted, 0
		default:
			if failures++; failures == warnAfter {
				s.Logger.Warn("no second aggregator confirms a removal or renewal, so collectors and readers need the new ca.pem to believe it; for a removal, run `quorvet admin remove-aggregator` again")
			}
		}
	}
	return err
}

// proveDistrust has the state's notices prove as much as it can, and reports whether that is all that is wanted.
func (s *Server) proveDistrust(ctx context.Context, wanted identity.Distrust) bool {
	provenBy := func(n state.Notices) identity.Distrust {
		return s.Folder.Credentials.Proven(n.Proof(), wanted).Within(wanted)
	}
	held := s.store.Head().Notices
	proven := provenBy(held)
	if proven.Covers(wanted) {
		return true
	}
	own, err := s.Folder.Credentials.SignNotice(wanted)
	if err != nil {
		return false
	}
	var better state.Notices
	try := func(more state.Notices) {
		if then := provenBy(held.With(better).With(more)); then.Covers(proven) && !proven.Covers(then) {
			better, proven = better.With(more), then
		}
	}
	if saved, err := os.ReadFile(s.Folder.NoticePath); err == nil { // A restored state may lack it.
		try(state.Notices{OfRoot: string(saved)})
		try(state.Notices{OfRoot: string(saved), OfAggregators: own})
	}
	asking, cancel := context.WithTimeout(ctx, swapTimeout)
	defer cancel()
	for _, answer := range noticeCall.CallAll(asking, s.mesh, idsOf(s.everyone()), true) {
		if len(answer.Reply) <= identity.MaxNotice {
			try(state.Notices{OfAggregators: own + " " + answer.Reply})
		}
	}
	if better != (state.Notices{}) {
		_, err = s.Submit(ctx, &state.ProveDistrust{Notices: better})
	}
	return err == nil && proven.Covers(wanted)
}

// checkNotice refuses a step whose notice is not the root key's word for it.
func (s *Server) checkNotice(step client.Membership) error {
	removal := identity.NewDistrust([]int{step.Index}, nil)
	if step.Notice != "" && (len(step.Notice) > identity.MaxNotice || !s.Folder.Credentials.Proven(step.Notice, nil).Covers(removal)) {
		return errors.New("the notice does not prove this removal")
	}
	return nil
}

// announceRemoval runs on the leader, so that callers can hear of a removal as soon as it is confirmed.
func (s *Server) announceRemoval(ctx context.Context, step client.Membership) error {
	if step.Notice != "" {
		if _, err := s.commit(ctx, &state.ProveDistrust{Notices: state.Notices{OfRoot: step.Notice}}); err != nil {
			return err
		}
		if err := durable.Replace(s.Folder.NoticePath, 0o600, durable.Bytes([]byte(step.Notice))); err != nil {
			s.Logger.Warn("cannot keep the proof of a removal safe from a restore", "error", err)
		}
	}
	own, cancel := context.WithCancel(context.Background()) // The request's would make the proof a second event.
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	s.proveDistrust(own, s.distrust(s.store.Head())) // Or keepDistrustProved does it.
	return nil
}
