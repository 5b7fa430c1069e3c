package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/signon"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// The provider is asked about a session when that is used, since only its token opens its grant.
// Only the provider's own word ends it: an outage there or here must not sign out those who are to mend it.

const (
	// checkEvery is how long the provider's word holds.
	checkEvery = 5 * time.Minute
	// checkWait is the longest that a check holds up the session's requests. The console waits 8 s for an answer.
	checkWait = 4 * time.Second
	// checkLife is how long an outcome is offered to the log. It may have the only grant that still works.
	checkLife = time.Minute
	// mostBorrowers bounds the earlier sessions that may check a new one. Still earlier ones reach it through those.
	mostBorrowers = 8
)

// checkSession returns once any check that is due or under way has had its say, or its time.
func (s *server) checkSession(c *call) {
	if !identity.IsSession(c.token) || !s.Cluster.Serving() {
		return
	}
	ctx, cancel := context.WithTimeout(c.Context(), checkWait)
	defer cancel()
	s.awaitCheck(ctx, principal.SessionKey(c.token), identity.SealOf(c.token))
}

func (s *server) awaitCheck(ctx context.Context, key string, seal identity.Seal) {
	session := s.Store.Head().Sessions[key]
	due := s.Cluster.Now().Sub(cmp.Or(session.Checked, session.Began)).Abs() >= checkEvery
	if due && session.Grant != "" && s.SignOn != nil && s.mayCheck() {
		select {
		case <-s.sessionChecks.DoChan(key, func() (any, error) { return struct{}{}, s.askProvider(key, seal, session) }):
		case <-ctx.Done():
		}
	}
	for { // Another aggregator may be asking.
		session = s.Store.Head().Sessions[key]
		if !session.Checking || s.Cluster.Now().Sub(session.Checked).Abs() >= checkWait || clock.Sleep(ctx, 20*time.Millisecond) != nil {
			return
		}
	}
}

// mayCheck says no from when a check has found no majority until the log moves, so that not every request waits for one.
func (s *server) mayCheck() bool {
	failed := s.checkFailedAt.Load()
	return failed == nil || *failed != s.Store.Position()
}

// askProvider goes on though the request has ended, or its sender could call every check off.
func (s *server) askProvider(key string, seal identity.Seal, session state.Session) error {
	ctx, cancel := context.WithTimeout(context.Background(), checkLife)
	defer cancel()
	grant, err := seal.Open(session.Grant)
	if err != nil {
		return err
	}
	if err := s.barrier(ctx); err != nil {
		s.checkFailedAt.Store(new(s.Store.Position()))
		return err
	}
	begin := &state.BeginSessionCheck{Key: key, Follows: session.Checked, At: s.Cluster.Now().UTC()}
	if _, err := s.Cluster.Submit(ctx, begin); err != nil {
		// If only the answer was lost, the check is this aggregator's.
		if s.barrier(ctx) != nil || isRefusal(err) || !s.Store.Head().Sessions[begin.Key].Checked.Equal(begin.At) {
			return err
		}
	}
	grant, err = s.SignOn.Recheck(ctx, principal.Identity{Role: session.Role, Name: session.Name}, grant)
	if errors.Is(err, signon.ErrDropped) && s.heirVouches(ctx, seal, session, grant) {
		err = nil
	}
	var outcome state.Command = &state.PassSessionCheck{Key: begin.Key, At: begin.At, Grant: seal.Replace(session.Grant, grant)}
	if errors.Is(err, signon.ErrWithdrawn) {
		s.Logger.Info("ending a session", "name", session.Name, "reason", err)
		outcome = &state.EndSessions{Key: begin.Key}
	} else if err != nil {
		s.Logger.Warn("cannot ask the provider about a session, which goes on", "name", session.Name, "error", err)
	}
	for {
		if _, err := s.Cluster.Submit(ctx, outcome); err == nil || isRefusal(err) || clock.Sleep(ctx, time.Second) != nil {
			return cmp.Or(err, s.barrier(ctx))
		}
	}
}

// heirVouches reports whether a later session of the same person passes its check, in place of one whose grant the provider has dropped.
// Some providers keep one grant for each person, so a second sign-in drops the first. The later session is checked even if nobody uses it.
func (s *server) heirVouches(ctx context.Context, seal identity.Seal, session state.Session, grant []byte) bool {
	sessions := s.Store.Head().Sessions
	for _, key := range sessions.Of(session.Name) {
		heir := sessions[key]
		heirSeal, lent := seal.Borrow(heir.Grant)
		if !lent {
			continue
		}
		if heirGrant, err := heirSeal.Open(heir.Grant); err != nil || !signon.SameHolder(grant, heirGrant) {
			continue
		}
		s.awaitCheck(ctx, key, heirSeal)
		_, open := s.Store.Head().Sessions[key]
		return open && heir.Role.Includes(session.Role)
	}
	return false
}
