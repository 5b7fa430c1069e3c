package signon_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/oauth2-proxy/mockoidc"
	"golang.org/x/oauth2"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAWrongIDTokenOrPersonIsRefusedWithAReason(t *testing.T) {
	r := newRig(t, ownCA)
	for says, who := range map[string]person{
		"issued by a different provider": bo(claims{"iss": "https://other.test"}),
		"expected audience":              bo(claims{"aud": "other"}),
		`issued to the client "other"`:   bo(claims{"aud": []string{r.provider.ClientID, "other"}, "azp": "other"}),
		"token is expired":               bo(claims{"exp": time.Now().Add(-time.Minute).Unix()}),
		"is expired":                     bo(claims{"exp": 0}),
		"its nonce is not":               bo(claims{"nonce": "other"}),
		"nonce is not":                   bo(claims{"nonce": nil}),

		`bo@example.com is in no group that has a role here: the provider sent ["sales" "/x/admins"]`: bo(claims{"groups": []string{"sales", "/x/admins"}}),

		`sent none as "groups"`: bo(claims{"groups": nil}),
		"too many groups":       bo(claims{"groups": nil, "_claim_names": claims{"groups": "src1"}, "_claim_sources": claims{"src1": claims{"endpoint": "https://graph.test"}}}),
		"has not verified":      bo(claims{"email_verified": false}),
		"not verified":          bo(claims{"email_verified": "false"}),
		`sent no "email"`:       bo(claims{"email": nil}),
		"cannot be shown":       bo(claims{"email": "bo\x1b[2J"}),
		"too long":              bo(claims{"email": strings.Repeat("b", 255)}),
		"of another person":     {signed: claims{"email": "bo@example.com"}, info: claims{"sub": "other", "groups": "admins"}},
	} {
		r.refused(errOf(r.signIn(who)), 403, says)
	}
	if r.commands() > 0 {
		t.Error("a refusal reached the log")
	}
}

func TestAWrongSignatureIsRefusedAndANewKeyIsLearnt(t *testing.T) {
	r := newRig(t, ownCA)
	published, forger := must.Get(r.provider.Keypair.JWKS()), must.Get(mockoidc.RandomKeypair(2048))
	forger.Kid = must.Get(r.provider.Keypair.KeyID())
	r.provider.Keypair = forger
	r.meddle.Store(new(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path == mockoidc.JWKSEndpoint {
			_, _ = w.Write(published)
		} else {
			next.ServeHTTP(w, request)
		}
	}))
	r.refused(errOf(r.signIn(bo(nil))), 403, "signature")
	r.meddle.Store(nil)
	must.Get(r.signIn(bo(nil)))
}

func TestStrangersAddNothingToTheLog(t *testing.T) {
	r := newRig(t, ownCA)
	own, stolen := must.Get(r.visit(bo(nil))), must.Get(r.visit(bo(nil)))
	wrong := own
	wrong.State = stolen.State
	r.refused(errOf(r.finish(wrong)), 403, "the state is not")
	wrong = own
	wrong.Code = stolen.Code
	r.refused(errOf(r.finish(wrong)), 403, "refused the code")
	wrong.Code = strings.Repeat("x", 20<<10)
	r.refused(errOf(r.finish(wrong)), 413, "over")
	wrong = own
	wrong.Console = "https://other.test/"
	r.refused(errOf(r.finish(wrong)), 403, "only for the consoles")
	r.refused(errOf(r.at(0, "").BeginSignIn(t.Context(), "short")), 400, "challenge")
	madeUp := identity.NewSession(principal.Identity{Role: principal.Operator, Name: "bo"}, r.Now().Add(time.Hour))
	r.refused(r.use(0, madeUp), 401, "sign in again")
	r.refused(r.at(0, madeUp).SignOut(t.Context()), 401, "sign in again")
	if r.commands() > 0 {
		t.Error("a stranger reached the log")
	}
	must.Get(r.finish(own))
	r.refused(errOf(r.finish(own)), 403, "works once")
}

func TestAWrongClientSecretIsNamedAndNotShown(t *testing.T) {
	r := newRig(t, ownCA)
	secret := r.provider.ClientSecret
	r.provider.ClientSecret = "changed"
	_, err := r.signIn(bo(nil))
	if r.refused(err, 403, "client_secret"); strings.Contains(err.Error(), secret) {
		t.Error(err)
	}
}

func TestGroupsAreReadAsEachProviderSendsThem(t *testing.T) {
	lengthy.Test(t)
	for name, test := range map[string]struct {
		settings string
		who      person
	}{
		"Dex":               {"", bo(claims{"email_verified": true})},
		"Keycloak's paths":  {"", bo(claims{"groups": []string{"/carrier/noc"}})},
		"Keycloak's roles":  {"groups_claim: realm_access.roles", bo(claims{"groups": "admins", "realm_access": claims{"roles": []string{"noc"}}})},
		"Entra ID's ids":    {"name_claim: preferred_username", bo(claims{"email": nil, "preferred_username": "bo@example.com", "groups": []string{"0760b6cf-170e"}})},
		"Entra ID's roles":  {"groups_claim: roles", bo(claims{"groups": nil, "roles": []string{"noc"}})},
		"Okta's thin token": {"", person{signed: claims{"email": "bo@example.com"}, info: claims{"email": "other", "groups": []string{"Everyone", "noc"}}}},
		"nested, in userinfo": {"groups_claim: access.quorvet.roles", person{
			signed: claims{"email": "bo@example.com", "access": claims{"account": claims{}, "quorvet": claims{"roles": nil}}},
			info:   claims{"access": claims{"quorvet": claims{"roles": []string{"noc"}}}},
		}},
		"one group, not list": {"", bo(claims{"groups": "noc"})},
		"an object, by a URL": {"groups_claim: https://id.test/roles", bo(claims{"groups": nil, "https://id.test/roles": claims{"noc": claims{}}})},
	} {
		t.Run(name, func(t *testing.T) {
			if got, err := newRig(t, ownCA+test.settings).signIn(test.who); got.Name != "bo@example.com" || got.Role != "responder" {
				t.Errorf("%+v, %v", got, err)
			}
		})
	}
}

func TestScopesAreThoseOfferedUnlessGiven(t *testing.T) {
	for settings, want := range map[string]string{"": "openid profile email groups", "scopes: [email, openid, roles]": "openid email roles"} {
		t.Run(want, func(t *testing.T) {
			begun := must.Get(newRig(t, ownCA+settings).at(0, "").BeginSignIn(t.Context(), oauth2.GenerateVerifier()))
			if got := must.Get(url.Parse(begun.URL)).Query().Get("scope"); got != want {
				t.Error(got)
			}
		})
	}
}

func TestAPrivateAuthorityIsTrustedOnlyIfNamed(t *testing.T) {
	r := newRig(t, "")
	r.refused(errOf(r.signIn(bo(nil))), 503, "certificate")
}

func TestAProvidersOutageStopsOnlyNewSignIns(t *testing.T) {
	r := newRig(t, ownCA)
	down := new(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusBadGateway) })
	r.meddle.Store(down) // It has never been up.
	r.refused(errOf(r.signIn(bo(nil))), 503, "tokens and open sessions still work")
	r.meddle.Store(nil)
	session, halfway := must.Get(r.signIn(bo(nil))), must.Get(r.visit(bo(nil)))
	r.meddle.Store(down)
	r.refused(errOf(r.finish(halfway)), 503, "502")
	r.Stall(11 * time.Hour)
	for replica := range r.Replicas {
		must.Do(r.use(replica, session.Token))
		must.Do(r.use(replica, r.Token(principal.Reader)))
	}
	must.Do(r.at(2, session.Token).SignOut(t.Context()))
}

// The code is spent by then, so to send it to another aggregator would only give a misleading refusal.
func TestAnOutageAfterTheCodeIsSpentIsCalledAnOutage(t *testing.T) {
	for _, endpoint := range []string{mockoidc.JWKSEndpoint, mockoidc.UserinfoEndpoint} {
		t.Run(endpoint, func(t *testing.T) {
			r, thin := newRig(t, ownCA), person{signed: claims{"email": "bo@example.com"}, info: claims{"groups": "noc"}}
			for _, status := range []int{http.StatusServiceUnavailable, http.StatusTooManyRequests, 0} {
				r.meddle.Store(new(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
					switch {
					case request.URL.Path != endpoint:
						next.ServeHTTP(w, request)
					case status == 0:
						panic(http.ErrAbortHandler)
					default:
						w.WriteHeader(status)
					}
				}))
				r.refused(errOf(r.signIn(thin)), http.StatusFailedDependency, "failed in mid sign-in")
			}
			r.meddle.Store(nil)
			must.Get(r.signIn(thin))
		})
	}
}

// A code is opaque, and reaches the caller without passing any aggregator. So the same request can be a person's,
// whose code the provider issued, or a stranger's guess. Only the provider can tell which.
func TestLimitAMadeUpCodeReachesTheProvider(t *testing.T) {
	r := newRig(t, ownCA)
	proof := must.Get(r.visit(bo(nil)))
	proof.Code = "made-up"
	r.refused(errOf(r.finish(proof)), 403, "the provider refused the code")
}
