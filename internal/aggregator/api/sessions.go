package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/signon"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// maxSignInBytes bounds what a stranger can have an aggregator read.
const maxSignInBytes = 16 << 10

var (
	errNoSignOn = unavailable("sign-on is not set up: this aggregator was started without --sign-on")
	// challengeText is a SHA-256 digest in URL-safe base64.
	challengeText = regexp.MustCompile(`^[\w-]{43}$`)
)

func (s *server) beginSignIn(c *call) (any, error) {
	answer, challenge := client.SignOn{Consoles: []string{}}, c.query.Get("challenge")
	if s.SignOn != nil {
		answer.Consoles = s.SignOn.Consoles()
	}
	switch {
	case challenge == "":
		return answer, nil
	case s.SignOn == nil:
		return nil, errNoSignOn
	case !challengeText.MatchString(challenge):
		return nil, refuse(http.StatusBadRequest, "challenge must be a SHA-256 digest, in URL-safe base64 with no padding")
	}
	var err error
	answer.Console = cmp.Or(c.query.Get("console"), s.SignOn.ConsoleFor(c.Host))
	if answer.URL, err = s.SignOn.Begin(c.Context(), answer.Console, challenge); err != nil {
		return nil, s.refuseSignIn(err)
	}
	return answer, nil
}

func (s *server) signIn(c *call) (any, error) {
	var proof client.SignIn
	if c.decode(&proof, "console", "code", "state", "verifier"); c.invalid != nil {
		return nil, c.invalid
	}
	if s.SignOn == nil {
		return nil, errNoSignOn
	}
	person, err := s.SignOn.Finish(c.Context(), proof)
	if err = cmp.Or(err, s.Store.Head().CheckName(person.Name)); err != nil {
		return nil, s.refuseSignIn(err)
	}
	now := s.Cluster.Now().UTC()
	session := state.Session{Name: person.Name, Role: person.Role, Began: now, Expires: now.Add(s.SignOn.ValidFor()).Truncate(time.Second)}
	answer := publicSession(session)
	answer.Token = identity.NewSession(person.Identity, session.Expires)
	if person.Grant != nil {
		var earlier []string // The provider may have dropped their grants for this one.
		sessions := s.Store.Head().Sessions
		keys := sessions.Of(person.Name)
		for _, key := range keys[:min(len(keys), mostBorrowers)] {
			earlier = append(earlier, sessions[key].Grant)
		}
		session.Grant = identity.SealOf(answer.Token).Close(person.Grant, earlier...)
	}
	if err := s.open(c.Context(), &state.OpenSession{Key: principal.SessionKey(answer.Token), Session: session}); err != nil {
		return nil, err
	}
	s.Logger.Info("signed in", "name", person.Name, "role", person.Role, "subject", person.Subject, "from", c.RemoteAddr, "rechecked", person.Grant != nil)
	return answer, nil
}

// refuseSignIn logs only now and then, since any stranger can cause it.
func (s *server) refuseSignIn(err error) error {
	s.signInFailures.Do(func() { s.Logger.Warn("a sign-in failed", "error", err) })
	if errors.Is(err, signon.ErrUnreachable) {
		return unavailable(err.Error())
	}
	if errors.Is(err, signon.ErrInterrupted) { // After a 5xx, clients would send the spent code to the next aggregator.
		return refuse(http.StatusFailedDependency, "%v", err)
	}
	return refuse(http.StatusForbidden, "%v", err)
}

// open commits a session. Once an attempt may have been committed, the rest keep its position,
// so that none can reopen a session that has since been ended.
func (s *server) open(ctx context.Context, session *state.OpenSession) error {
	var seen state.Position
	unsure, ended := false, false
	err := s.insist(ctx, func(ctx context.Context) error {
		if !unsure {
			seen = s.Store.Position()
		}
		_, err := s.Cluster.Submit(state.WithPosition(ctx, seen), session)
		switch {
		case !errors.Is(err, state.ErrOvertaken):
			unsure = true
		case unsure && s.barrier(ctx) == nil: // No attempt can pass any more, so the state has the outcome.
			_, isOpen := s.Store.Head().Sessions[session.Key]
			ended, err = !isOpen, nil
		}
		return err
	})
	if ended {
		return refuse(http.StatusForbidden, "sessions were ended while you signed in: start again")
	}
	return err
}

// insist repeats an attempt to commit, even through an election. Its sender could not try again, since a code works once.
func (s *server) insist(ctx context.Context, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	for {
		err := attempt(ctx)
		if err == nil {
			return nil
		}
		if clock.Sleep(ctx, 20*time.Millisecond) != nil {
			return refuse(http.StatusGatewayTimeout, "the cluster did not confirm it, so try again: %v", err)
		}
		_ = s.barrier(ctx) // If it fails, so does the next attempt.
	}
}

func (s *server) signOut(c *call) (any, error) {
	if c.decodeNothing(); c.invalid != nil {
		return nil, c.invalid
	}
	if !identity.IsSession(c.token) {
		return nil, refuse(http.StatusConflict, "this token is not a session's: only revoking it ends it")
	}
	return struct{}{}, s.insist(c.Context(), func(ctx context.Context) error {
		_, err := s.Cluster.Submit(state.WithPosition(ctx, s.Store.Position()), &state.EndSessions{Key: principal.SessionKey(c.token)})
		return err
	})
}

// awaitSession catches up if a session is unknown here, since it may have just been opened at another replica.
func (s *server) awaitSession(c *call) error {
	if !identity.IsSession(c.token) || !s.Cluster.Now().Before(identity.Expiry(c.token)) {
		return nil
	}
	if _, known := s.Store.Head().Sessions[principal.SessionKey(c.token)]; known {
		return nil
	}
	if !s.Cluster.Serving() || s.barrier(c.Context()) != nil {
		return unavailable("this aggregator does not know your session, and reaches no majority to ask: use a token")
	}
	return nil
}

// openSessions returns one person's sessions that still work, or with "" everybody's, newest first.
func (s *server) openSessions(name string) []state.Session {
	head, now := s.Store.Head(), s.Cluster.Now()
	sessions := convert(head.Sessions.Of(name), func(key string) state.Session { return head.Sessions[key] })
	return slices.DeleteFunc(sessions, func(one state.Session) bool { return !one.Expires.After(now) || head.CheckName(one.Name) != nil })
}

func (s *server) sessions(c *call) (any, error) { return pageAt(c, s.openSessions(""), publicSession) }

func (s *server) endSessions(c *call) (any, error) {
	var whose client.SessionsEnd
	if c.decode(&whose); whose.Everybody == (whose.Name != "") {
		c.reject("give either name or everybody")
	}
	if len(whose.Reason) > maxReason {
		c.reject("the reason must fit in %d bytes", maxReason)
	}
	if c.invalid != nil {
		return nil, c.invalid
	}
	if !whose.Everybody && len(s.openSessions(whose.Name)) == 0 {
		return nil, refuse(http.StatusNotFound, "nobody named %.80q has a session", whose.Name)
	}
	c.describe("ended sessions", []string{cmp.Or(whose.Name, "everybody's")}, whose.Reason)
	_, err := s.submit(c, &state.EndSessions{Name: whose.Name})
	return struct{}{}, err
}

func publicSession(s state.Session) client.Session {
	return client.Session{Identity: client.Identity{Name: s.Name, Role: string(s.Role), Expires: s.Expires}, Began: s.Began}
}
