package signon_test

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/oauth2-proxy/mockoidc"
	"golang.org/x/oauth2"

	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// keepOneRefreshToken has the provider take only the last refresh token that it gave, once, and refuse others with a code.
func (r *rig) keepOneRefreshToken(code string) (removed *atomic.Bool) {
	var genuine, last atomic.Value
	removed = new(atomic.Bool)
	r.standIn(mockoidc.TokenEndpoint, func(w http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.FormValue("grant_type") == "refresh_token" {
			if request.FormValue("refresh_token") != last.Load() || removed.Load() {
				say(w, http.StatusBadRequest, claims{"error": code})
				return
			}
			request.Form.Set("refresh_token", genuine.Load().(string))
		}
		relay(w, request, next, func(answer claims) {
			genuine.Store(answer["refresh_token"])
			last.Store(oauth2.GenerateVerifier())
			answer["refresh_token"] = last.Load()
		})
	})
	return removed
}

func TestSessionsShareTheOneRefreshTokenOfTheirHolder(t *testing.T) {
	lengthy.Test(t)
	r := newRig(t, ownCA)
	removed := r.keepOneRefreshToken("invalid_request")
	var tokens []string
	for i := range 3 {
		r.Stall(time.Duration(i) * time.Second)
		tokens = append(tokens, must.Get(r.signIn(bo(nil))).Token)
	}
	for round, used := range []int{0, 2, 1, 0, 0, 2} {
		r.Stall(time.Duration(round+1) * 6 * time.Minute)
		must.Do(r.use(round%len(r.Replicas), tokens[used]))
	}
	removed.Store(true)
	r.Stall(time.Hour)
	for _, token := range tokens { // The first ends, though nobody uses the last.
		r.refused(r.use(0, token), 401, "has ended")
	}
}

func TestALaterSignInSavesNoSessionThatShouldEnd(t *testing.T) {
	lengthy.Test(t)
	for name, c := range map[string]struct {
		code  string
		later person
	}{
		"the provider has ended it":    {"invalid_grant", bo(nil)},
		"its holder was demoted":       {"invalid_request", bo(claims{"groups": "staff"})},
		"another account has the name": {"invalid_request", bo(claims{"sub": "subject-2"})},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, ownCA)
			r.keepOneRefreshToken(c.code)
			first, second := must.Get(r.signIn(bo(nil))).Token, must.Get(r.signIn(c.later)).Token
			r.Stall(6 * time.Minute)
			r.refused(r.use(0, first), 401, "has ended")
			must.Do(r.use(0, second))
		})
	}
}

func TestAServersErrorEndsASessionOnlyIfOthersAreServed(t *testing.T) {
	lengthy.Test(t)
	for name, othersServed := range map[string]bool{"its holder has left": true, "the directory is down": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, ownCA)
			token := must.Get(r.signIn(bo(nil))).Token
			r.standIn(mockoidc.TokenEndpoint, func(w http.ResponseWriter, request *http.Request, next http.Handler) {
				if othersServed && request.FormValue("grant_type") != "refresh_token" {
					next.ServeHTTP(w, request)
				} else {
					say(w, http.StatusInternalServerError, claims{"error": "invalid_request"})
				}
			})
			r.Stall(6 * time.Minute)
			must.Do(r.use(1, token))
			_, _ = r.signIn(bo(claims{"email": "al@example.com"}))
			r.Stall(12 * time.Minute)
			if err := r.use(1, token); (err != nil) != othersServed {
				t.Errorf("the session gave the error %v", err)
			}
		})
	}
}

func TestOfflineAccessComesWithAPromptForConsent(t *testing.T) {
	for name, c := range map[string]struct{ scopes, cloud, want string }{
		"by the standard": {"[email, offline_access]", "", "consent"}, "Entra ID": {"[offline_access]", "microsoftonline.com", ""}, "not asked for": {"[email]", "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, ownCA+"scopes: "+c.scopes)
			r.standIn(mockoidc.DiscoveryEndpoint, func(w http.ResponseWriter, request *http.Request, next http.Handler) {
				relay(w, request, next, func(answer claims) { answer["cloud_instance_name"] = c.cloud })
			})
			begun := must.Get(r.at(0, "").BeginSignIn(t.Context(), oauth2.S256ChallengeFromVerifier("any")))
			if got := must.Get(url.Parse(begun.URL)).Query().Get("prompt"); got != c.want {
				t.Errorf("the prompt is %q", got)
			}
		})
	}
}

func TestAGrantInFormatOneStillOpens(t *testing.T) {
	key := sha256.Sum256([]byte("quorvet session seal 1\x00token"))
	old := base64.RawURLEncoding.EncodeToString(must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(key[:])))).Seal(nil, nil, []byte("secret"), nil))
	seal, later := identity.SealOf("token"), identity.SealOf("later")
	if got := string(must.Get(seal.Open(old))); got != "secret" {
		t.Errorf("it opens as %q", got)
	}
	sealed := later.Close([]byte("new"), old, seal.Replace(old, nil))
	if borrowed, _ := seal.Borrow(later.Replace(sealed, nil)); borrowed != later {
		t.Error("a session that has been checked since cannot borrow")
	}
	if _, lent := identity.SealOf("stranger").Borrow(sealed); lent {
		t.Error("a stranger can borrow")
	}
}
