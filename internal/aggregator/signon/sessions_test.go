package signon_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/must"
)

var cy = bo(claims{"email": "cy@example.com", "groups": []string{"staff", "admins", "noc"}})

func TestASessionWorksAtOnceOnAReplicaThatIsBehind(t *testing.T) {
	r := newRig(t, ownCA)
	r.Replicas[2].Set(apitest.CutOff)
	token := must.Get(r.signIn(bo(nil))).Token
	r.refused(errOf(r.at(2, token).Me(t.Context())), 503, "does not know your session") // A 401 would sign the console out.
	r.Replicas[2].Set(apitest.Behind)
	want := client.Identity{Name: "bo@example.com", Role: "responder", Expires: r.Now().Add(12 * time.Hour).UTC()}
	if got := must.Get(r.at(2, token).Me(t.Context())); got != want {
		t.Errorf("%+v", got)
	}
	r.refused(errOf(r.at(2, token).Raw(t.Context(), "/v1/sessions")), 403, "operator")
	r.refused(r.use(2, strings.Replace(token, "responder", "operator", 1)), 401, "sign in again")
	r.Stall(12 * time.Hour)
	r.refused(r.use(2, token), 401, "expired")
}

func TestAnOperatorEndsOnePersonsSessionsAndTheRecordNamesBoth(t *testing.T) {
	r := newRig(t, ownCA)
	laptop, phone, ctx := must.Get(r.signIn(bo(nil))).Token, must.Get(r.signIn(bo(nil))).Token, t.Context()
	operator := r.at(0, must.Get(r.signIn(cy)).Token)
	must.Get(r.at(2, laptop).Acknowledge(ctx, 1))
	r.refused(operator.EndSessions(ctx, client.SessionsEnd{}), 400, "either")
	r.refused(operator.EndSessions(ctx, client.SessionsEnd{Name: "bo"}), 404, `nobody named "bo"`)
	r.Replicas[2].Set(apitest.Behind)
	must.Do(operator.EndSessions(ctx, client.SessionsEnd{Name: "Bo@example.com", Reason: "lost"}))
	r.refused(r.use(2, laptop), 401, "has ended")
	r.refused(r.use(1, phone), 401, "has ended")
	var lines []string
	for event, err := range operator.Activity(ctx) {
		lines = append(lines, must.Get(event, err).By+" "+event.Type+" "+event.Text)
	}
	for session, err := range operator.Sessions(ctx) {
		lines = append(lines, must.Get(session, err).Name+" is "+session.Role+session.Token)
	}
	if want := []string{"cy@example.com changed ended sessions: Bo@example.com (lost)", "bo@example.com acknowledged ", "cy@example.com is operator"}; !slices.Equal(lines, want) {
		t.Errorf("%q", lines)
	}
	again := must.Get(r.signIn(bo(nil))).Token
	must.Do(r.use(0, again))
	must.Do(operator.EndSessions(ctx, client.SessionsEnd{Everybody: true}))
	r.refused(r.use(0, again), 401, "has ended")
	must.Do(r.use(0, r.Token(principal.Reader)))
}

func TestSigningOutEndsOnlyThatSession(t *testing.T) {
	r := newRig(t, ownCA)
	reader := bo(claims{"groups": "staff"})
	laptop, phone := must.Get(r.signIn(reader)).Token, must.Get(r.signIn(reader)).Token
	must.Do(r.at(2, laptop).SignOut(t.Context()))
	r.refused(r.use(0, laptop), 401, "has ended")
	must.Do(r.use(0, phone))
	r.refused(r.Client(principal.Reader).SignOut(t.Context()), 409, "not a session's")
}

func TestARevokedNameLosesItsSessionsAndGetsNoMore(t *testing.T) {
	r := newRig(t, ownCA)
	token := must.Get(r.signIn(bo(nil))).Token
	r.Commit(&state.Revoke{Role: principal.Reader, Name: "bo@example.com"})
	r.refused(r.use(0, token), 401, "revoked")
	r.refused(errOf(r.signIn(bo(nil))), 403, "revoked")
}

// Directories keep an address as it was first typed, and operators type it in lower case.
func TestANameIsRevokedWhateverItsCapitals(t *testing.T) {
	r, capitals := newRig(t, ownCA), bo(claims{"email": "Bo@Example.com"})
	token := must.Get(r.signIn(capitals)).Token
	r.Commit(&state.Revoke{Role: principal.Reader, Name: "bo@example.com"})
	r.refused(r.use(0, token), 401, "revoked")
	r.refused(errOf(r.signIn(capitals)), 403, "revoked")
	must.Get(r.signIn(cy))
}

func TestASessionHasATokensLeaseOnAReplicaThatIsCutOff(t *testing.T) {
	r := newRig(t, ownCA)
	operator, ctx := r.at(2, must.Get(r.signIn(cy)).Token), t.Context()
	r.Replicas[2].Set(apitest.CutOff)
	r.Commit(&state.EndSessions{})
	must.Get(operator.Raw(ctx, "/v1/incidents?stale=true"))
	r.refused(errOf(operator.Raw(ctx, "/v1/sessions?stale=true")), 503, "which tokens are revoked")
	r.Replicas[2].LongAlone.Store(true)
	r.refused(errOf(operator.Raw(ctx, "/v1/incidents?stale=true")), 503, "which tokens are revoked")

	r.Replicas[2].Set(apitest.Recovering) // Its peers can tell it of revocations, but not of sessions.
	must.Get(r.at(2, r.Token(principal.Operator)).Raw(ctx, "/v1/status"))
	r.refused(errOf(operator.Raw(ctx, "/v1/status")), 503, "which tokens are revoked")
	r.refused(operator.Vouch(ctx, r.Replicas[2].Address), 403, "use an operator's token")
}

func TestARetriedSignInReopensNoEndedSession(t *testing.T) {
	for ended, wantOpen := range map[string]bool{"bo@example.com": false, "": false, "cy@example.com": true} {
		t.Run(ended, func(t *testing.T) {
			r, outcome := newRig(t, ownCA), make(chan error, 1)
			must.Get(r.signIn(cy))
			proof, operator := must.Get(r.visit(bo(nil))), r.at(0, r.Token(principal.Operator))
			isOpen := func() bool {
				return strings.Contains(string(must.Get(operator.Raw(t.Context(), "/v1/sessions"))), "bo@example.com")
			}
			r.Replicas[1].Set(apitest.Forgetful)
			go func() { outcome <- errOf(r.finish(proof)) }()
			for !isOpen() && len(outcome) == 0 {
				time.Sleep(time.Millisecond)
			}
			must.Do(operator.EndSessions(t.Context(), client.SessionsEnd{Name: ended, Everybody: ended == ""}))
			r.Replicas[1].Set(apitest.Healthy)
			if err := <-outcome; isOpen() != wantOpen || (err == nil) != wantOpen {
				t.Errorf("the sign-in gave %v, and its session is open: %v", err, isOpen())
			}
		})
	}
}

func TestRevokingANameEndsItsTokensOfEveryRole(t *testing.T) {
	r := newRig(t, ownCA)
	home, operator := must.Get(folder.LoadOperator(r.Dir)), r.Client(principal.Operator)
	for _, revoked := range principal.TokenRoles {
		for _, held := range principal.TokenRoles {
			name := string(held + "-revoked-as-" + revoked)
			token := must.Get(home.IssueTokenUntil(principal.Identity{Role: held, Name: name}, time.Time{}))
			r.Commit(&state.Revoke{Role: principal.Collector, Name: name})
			must.Do(r.use(0, token))
			must.Do(operator.Revoke(t.Context(), client.Revocation{Role: string(revoked), Name: name}))
			r.refused(r.use(0, token), 401, "revoked")
		}
		r.refused(operator.Revoke(t.Context(), client.Revocation{Role: string(revoked), Name: "ana"}), 400, "cannot revoke itself")
	}
}
