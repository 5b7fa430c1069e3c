package signon_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/oauth2-proxy/mockoidc"
	"golang.org/x/oauth2"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// standIn has a handler stand before one of the provider's endpoints.
func (r *rig) standIn(path string, handle func(http.ResponseWriter, *http.Request, http.Handler)) {
	earlier := r.meddle.Load()
	r.meddle.Store(new(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
		switch {
		case request.URL.Path == path:
			handle(w, request, next)
		case earlier != nil:
			(*earlier)(w, request, next)
		default:
			next.ServeHTTP(w, request)
		}
	}))
}

// relay passes the provider's answer on, and has it edited if it is a good one.
func relay(w http.ResponseWriter, request *http.Request, next http.Handler, edit func(answer claims)) {
	var answer claims
	recorded := httptest.NewRecorder()
	next.ServeHTTP(recorded, request)
	if must.Do(json.Unmarshal(recorded.Body.Bytes(), &answer)); recorded.Code == http.StatusOK {
		edit(answer)
	}
	say(w, recorded.Code, answer)
}

func say(w http.ResponseWriter, code int, answer claims) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(answer)
}

func TestASessionEndsWhenTheProviderDropsItsHolder(t *testing.T) {
	r := newRig(t, ownCA)
	token := must.Get(r.signIn(bo(nil))).Token
	clear(r.provider.SessionStore.Store)
	r.Stall(11 * time.Hour)
	var uses sync.WaitGroup
	for replica := range r.Replicas { // None slips through while another aggregator asks.
		uses.Go(func() { r.refused(r.use(replica, token), 401, "has ended") })
	}
	uses.Wait()
}

func TestASessionEndsWithItsHoldersRole(t *testing.T) {
	lengthy.Test(t)
	for name, test := range map[string]struct {
		groups           any
		onlyInfo, goesOn bool
		// infoHasNone says that the userinfo has never had groups, and infoRefuses that it has never answered.
		infoHasNone, infoRefuses, noName bool
		// infoBlips says that it failed at the sign-in alone, and infoFails that it always gives a server's error.
		infoBlips, infoFails bool
	}{
		"unchanged": {groups: "noc", goesOn: true}, "promoted": {groups: "admins", goesOn: true},
		"demoted": {groups: "staff"}, "in no group": {},
		"demoted, by userinfo": {groups: "staff", onlyInfo: true}, "the provider does not say": {onlyInfo: true, infoHasNone: true, goesOn: true},
		"in no group, by userinfo": {onlyInfo: true}, "in no group, by the ID token alone": {infoRefuses: true},
		"in no group, after a blip": {onlyInfo: true, infoBlips: true}, "unchanged, after a blip": {groups: "noc", onlyInfo: true, infoBlips: true, goesOn: true},
		"in no group, beside a broken userinfo": {infoFails: true}, "unchanged, beside a broken userinfo": {groups: "noc", infoFails: true, goesOn: true},
		"unchanged, by the ID token alone": {groups: "noc", infoRefuses: true, goesOn: true},
		"in no group, and not named":       {groups: []string{}, noName: true}, "unchanged, and not named": {groups: "noc", noName: true, goesOn: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, holder := newRig(t, ownCA), bo(nil)
			holder.info = holder.signed
			if test.infoHasNone {
				holder.info = claims{"email": holder.signed["email"]}
			}
			if test.infoRefuses {
				r.standIn(mockoidc.UserinfoEndpoint, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { say(w, http.StatusUnauthorized, nil) })
			}
			var failing atomic.Bool
			if failing.Store(test.infoBlips || test.infoFails); failing.Load() {
				r.standIn(mockoidc.UserinfoEndpoint, func(w http.ResponseWriter, request *http.Request, next http.Handler) {
					if failing.Load() {
						say(w, http.StatusServiceUnavailable, nil)
					} else {
						next.ServeHTTP(w, request)
					}
				})
			}
			token := must.Get(r.signIn(holder)).Token
			failing.Store(test.infoFails)
			r.standIn(mockoidc.TokenEndpoint, func(w http.ResponseWriter, request *http.Request, next http.Handler) {
				holder.signed["groups"] = test.groups
				if test.noName {
					holder.signed["email"] = nil
				}
				relay(w, request, next, func(answer claims) {
					if test.onlyInfo {
						delete(answer, "id_token")
					}
				})
			})
			must.Do(r.use(0, token))
			r.Stall(5 * time.Minute)
			if err := r.use(0, token); test.goesOn {
				must.Do(err)
			} else {
				r.refused(err, 401, "has ended")
			}
		})
	}
}

func TestASessionOutlastsOutagesAndUsesEachRefreshTokenOnce(t *testing.T) {
	lengthy.Test(t)
	r := newRig(t, ownCA)
	token := must.Get(r.signIn(bo(nil))).Token
	var refreshes, failWith atomic.Int32
	r.standIn(mockoidc.TokenEndpoint, func(w http.ResponseWriter, request *http.Request, next http.Handler) {
		original := strings.TrimRight(request.FormValue("refresh_token"), "+")
		switch {
		case failWith.Load() != 0:
			say(w, int(failWith.Load()), claims{"error": "invalid_client"})
		case request.FormValue("refresh_token") != original+strings.Repeat("+", int(refreshes.Load())):
			say(w, http.StatusBadRequest, claims{"error": "invalid_grant"})
		default:
			if stored := fmt.Sprint(r.Head().Sessions); strings.Contains(stored, original[len(original)-20:]) {
				t.Error("the state holds the refresh token in the clear")
			}
			request.Form.Set("refresh_token", original)
			relay(w, request, next, func(answer claims) { answer["refresh_token"] = original + strings.Repeat("+", int(refreshes.Add(1))) })
		}
	})
	var elapsed time.Duration
	useLater := func(wantRefreshes int32) {
		t.Helper()
		elapsed += 5 * time.Minute
		r.Stall(elapsed)
		var uses sync.WaitGroup
		for i := range 6 {
			uses.Go(func() { must.Do(r.use(i%len(r.Replicas), token)) })
		}
		if uses.Wait(); refreshes.Load() != wantRefreshes {
			t.Errorf("%d refreshes, want %d", refreshes.Load(), wantRefreshes)
		}
	}
	useLater(1)
	r.Replicas[2].Set(apitest.Behind)
	useLater(2)
	for _, code := range []int32{http.StatusServiceUnavailable, http.StatusUnauthorized} {
		failWith.Store(code)
		useLater(2)
	}
	failWith.Store(0)
	r.Replicas[2].Set(apitest.CutOff)
	r.Stall(elapsed + 5*time.Minute)
	must.Get(r.at(2, token).Raw(t.Context(), "/v1/incidents?stale=true"))
	r.Replicas[2].Set(apitest.Healthy)
	useLater(3)
}

func TestOnlyAVerdictOnItsHolderEndsASession(t *testing.T) {
	lengthy.Test(t)
	for _, test := range []struct {
		secretInHeader, secretInForm string
		ends                         bool
	}{
		{"invalid_client", "invalid_request", false},
		{"temporarily_unavailable", "invalid_request", false},
		{"invalid_request", "temporarily_unavailable", false},
		{"invalid_request", "invalid_request", true},
		{"invalid_client", "invalid_grant", true},
		{"access_denied", "invalid_client", true},
	} {
		t.Run(test.secretInHeader+", "+test.secretInForm, func(t *testing.T) {
			r := newRig(t, ownCA)
			token := must.Get(r.signIn(bo(nil))).Token
			r.standIn(mockoidc.TokenEndpoint, func(w http.ResponseWriter, request *http.Request, _ http.Handler) {
				code := test.secretInForm
				if request.Header.Get("Authorization") != "" {
					code = test.secretInHeader
				}
				say(w, http.StatusBadRequest, claims{"error": code})
			})
			r.Stall(5 * time.Minute)
			if err := r.use(0, token); (err != nil) != test.ends {
				t.Errorf("the session gave the error %v", err)
			}
		})
	}
}

func TestASessionGoesOnIfARefreshSaysNothingOfItsHolder(t *testing.T) {
	r, holder := newRig(t, ownCA), bo(nil)
	holder.info = holder.signed
	token := must.Get(r.signIn(holder)).Token
	r.standIn(mockoidc.TokenEndpoint, func(w http.ResponseWriter, request *http.Request, next http.Handler) {
		holder.signed["email"], holder.signed["groups"] = nil, nil
		next.ServeHTTP(w, request)
	})
	r.Stall(5 * time.Minute)
	must.Do(r.use(0, token))
}

// This provider leaves empty claims out, and never repeats the name. The grant does not note that, so its answer looks like that of the test above.
func TestKnownIssueASessionOutlastsItsLastGroupIfARefreshHasNoNameEither(t *testing.T) {
	r, holder := newRig(t, ownCA), bo(nil)
	holder.info = claims{"groups": holder.signed["groups"]}
	token := must.Get(r.signIn(holder)).Token
	r.standIn(mockoidc.TokenEndpoint, func(w http.ResponseWriter, request *http.Request, next http.Handler) {
		delete(holder.info, "groups")
		relay(w, request, next, func(answer claims) { delete(answer, "id_token") })
	})
	r.Stall(5 * time.Minute)
	knownbug.Shows(t, r.use(0, token) == nil, "the session goes on")
}

// afterOneRotation has a provider replace a session's refresh token, and deliver that answer in some way. It returns the outcome of the next check.
func afterOneRotation(t *testing.T, deliver func(http.ResponseWriter)) error {
	r := newRig(t, ownCA)
	token := must.Get(r.signIn(bo(nil))).Token
	var rotated atomic.Bool
	r.standIn(mockoidc.TokenEndpoint, func(w http.ResponseWriter, request *http.Request, next http.Handler) {
		original, isNew := strings.CutSuffix(request.FormValue("refresh_token"), "+")
		if isNew != rotated.Load() {
			say(w, http.StatusBadRequest, claims{"error": "invalid_grant"})
			return
		}
		request.Form.Set("refresh_token", original)
		relay(w, request, next, func(answer claims) {
			if answer["refresh_token"] = original + "+"; !rotated.Swap(true) {
				deliver(w)
			}
		})
	})
	r.Stall(5 * time.Minute)
	_ = r.use(0, token) // It starts the check, which may outlast it.
	for session := (state.Session{}); session.Checked.IsZero() || session.Checking; time.Sleep(10 * time.Millisecond) {
		var open bool
		if session, open = r.Head().Sessions[principal.SessionKey(token)]; !open {
			t.Fatal("the first check ended the session")
		}
	}
	r.Stall(11 * time.Minute)
	return r.use(0, token)
}

func TestASessionOutlastsARefreshThatIsSlowerThanASignInMayBe(t *testing.T) {
	lengthy.Test(t)
	must.Do(afterOneRotation(t, func(http.ResponseWriter) { time.Sleep(6 * time.Second) }))
}

// Take two worlds in which a refresh gets no answer, and the next gets invalid_grant. In one the provider had replaced the token, and that answer
// was lost. In the other the request was lost, and the holder has left since. The aggregators hear the same in both, and the second session must end.
func TestLimitASessionEndsIfItsNewRefreshTokenIsLost(t *testing.T) {
	err := afterOneRotation(t, func(w http.ResponseWriter) { w.WriteHeader(http.StatusGatewayTimeout) })
	if err == nil || !strings.Contains(err.Error(), "has ended") {
		t.Errorf("the session gave the error %v", err)
	}
}

func TestOfflineAccessIsAskedForUnlessItWouldFailTheSignIn(t *testing.T) {
	for trial, want := range map[string]bool{"login_required": true, "invalid_scope": false} {
		t.Run(trial, func(t *testing.T) {
			r := newRig(t, ownCA)
			r.standIn(mockoidc.DiscoveryEndpoint, func(w http.ResponseWriter, request *http.Request, next http.Handler) {
				relay(w, request, next, func(answer claims) { answer["scopes_supported"] = []string{"offline_access"} })
			})
			r.standIn(mockoidc.AuthorizationEndpoint, func(w http.ResponseWriter, request *http.Request, _ http.Handler) {
				http.Redirect(w, request, "https://console.test/?error="+trial, http.StatusFound)
			})
			begun := must.Get(r.at(0, "").BeginSignIn(t.Context(), oauth2.S256ChallengeFromVerifier("any")))
			if scope := must.Get(url.Parse(begun.URL)).Query().Get("scope"); strings.Contains(scope, "offline_access") != want {
				t.Errorf("the scopes are %q", scope)
			}
		})
	}
}

// Take two worlds with a provider that gives no refresh token, or with a session from 0.5.0, which kept none. In one the
// holder has left. Once the access token has expired, the provider answers no question in either, and the other session must go on.
func TestLimitASessionWithNoRefreshTokenLastsUntilItExpires(t *testing.T) {
	r := newRig(t, ownCA)
	r.standIn(mockoidc.TokenEndpoint, func(w http.ResponseWriter, request *http.Request, next http.Handler) {
		relay(w, request, next, func(answer claims) { delete(answer, "refresh_token") })
	})
	token := must.Get(r.signIn(bo(nil))).Token
	r.Stall(11 * time.Hour)
	must.Do(r.use(0, token))
	r.Stall(12 * time.Hour)
	r.refused(r.use(0, token), 401, "expired")
}
