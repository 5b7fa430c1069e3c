package signon_test

import (
	"cmp"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"
	"golang.org/x/oauth2"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/aggregator/signon"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

type claims = map[string]any

// person is what the provider adds to an ID token, and what its userinfo says.
type person struct{ signed, info claims }

func (person) ID() string { return "subject-1" }

func (p person) Userinfo([]string) ([]byte, error) {
	all := claims{"sub": p.ID()}
	maps.Copy(all, p.info)
	return json.Marshal(all)
}

func (p person) Claims(_ []string, base *mockoidc.IDTokenClaims) (jwt.Claims, error) {
	all := jwt.MapClaims{}
	must.Do(json.Unmarshal(must.Get(json.Marshal(base)), &all))
	maps.Copy(all, p.signed)
	return all, nil
}

// bo is a responder, but for some changed claims.
func bo(changed claims) person {
	p := person{signed: claims{"email": "bo@example.com", "groups": []string{"staff", "noc"}}}
	maps.Copy(p.signed, changed)
	return p
}

// rig is a cluster, and a mock provider with a private authority.
type rig struct {
	*apitest.Cluster
	t        *testing.T
	provider *mockoidc.MockOIDC
	// meddle, if set, stands before each of the provider's endpoints.
	meddle atomic.Pointer[func(http.ResponseWriter, *http.Request, http.Handler)]
}

const ownCA = "ca: provider.pem\n"

func newRig(t *testing.T, settings string) *rig {
	t.Parallel()
	r, dir := &rig{t: t, provider: must.Get(mockoidc.NewServer(nil))}, t.TempDir()
	must.Do(r.provider.AddMiddleware(func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if meddle := r.meddle.Load(); meddle != nil {
				(*meddle)(w, request, next)
			} else {
				next.ServeHTTP(w, request)
			}
		})
	}))
	pair := must.Get(identity.SelfSigned("provider", "127.0.0.1"))
	secure := &tls.Config{Certificates: []tls.Certificate{must.Get(tls.X509KeyPair(pair.Cert, pair.Key))}}
	must.Do(r.provider.Start(tls.NewListener(must.Get(net.Listen("tcp", "127.0.0.1:0")), secure), secure.Clone()))
	t.Cleanup(func() { r.provider.Server.Close() })
	path := filepath.Join(dir, "sign-on.yaml")
	must.Do(os.WriteFile(filepath.Join(dir, "provider.pem"), pair.Cert, 0o600))
	must.Do(os.WriteFile(path, fmt.Appendf(nil, `issuer: %s
client_id: %q
client_secret: %q
consoles: [https://console.test/]
roles: {reader: [staff], responder: [noc, /carrier/noc, 0760b6cf-170e], operator: [admins]}
%s`, r.provider.Issuer(), r.provider.ClientID, r.provider.ClientSecret, settings), 0o600))
	r.Cluster = apitest.New(t, apitest.Options{SignOn: func([]string) *signon.Provider { return must.Get(signon.Load(path)) }})
	r.Decide(apitest.Lines(0, 48), nil)
	r.Track()
	return r
}

// at returns a client of one replica.
func (r *rig) at(replica int, token string) *client.Client {
	access := must.Get(folder.LoadClient(r.Dir, principal.Reader))
	c := must.Get(client.New(client.Config{Addresses: access.Addresses[replica : replica+1], CA: access.CA, Token: token}))
	r.t.Cleanup(c.Close)
	return c
}

// visit begins a sign-in at replica 0, and follows its link as a browser would.
func (r *rig) visit(who person) (client.SignIn, error) {
	verifier := oauth2.GenerateVerifier()
	begun, err := r.at(0, "").BeginSignIn(r.t.Context(), oauth2.S256ChallengeFromVerifier(verifier))
	if err != nil {
		return client.SignIn{}, err
	}
	r.provider.QueueUser(who)
	page := httptest.NewRecorder()
	r.provider.Authorize(page, httptest.NewRequestWithContext(r.t.Context(), http.MethodGet, begun.URL, nil))
	answer := must.Get(page.Result().Location()).Query()
	return client.SignIn{Console: begun.Console, Code: answer.Get("code"), State: answer.Get("state"), Verifier: verifier}, nil
}

// finish ends a sign-in at replica 1.
func (r *rig) finish(proof client.SignIn) (client.Session, error) {
	return r.at(1, "").SignIn(r.t.Context(), proof)
}

func (r *rig) signIn(who person) (client.Session, error) {
	proof, err := r.visit(who)
	if err != nil {
		return client.Session{}, err
	}
	return r.finish(proof)
}

// use returns the error of a read that passes a barrier.
func (r *rig) use(replica int, token string) error {
	_, err := r.at(replica, token).Raw(r.t.Context(), "/v1/incidents")
	return err
}

func (r *rig) commands() (sum int64) {
	for _, replica := range r.Replicas {
		sum += replica.Submits.Load()
	}
	return sum
}

func (r *rig) refused(err error, code int, says string) {
	r.t.Helper()
	refusal, _ := errors.AsType[*client.Error](err)
	if errors.Is(err, client.ErrUnavailable) {
		refusal = &client.Error{Code: http.StatusServiceUnavailable}
	}
	if cmp.Or(refusal, &client.Error{}).Code != code || !strings.Contains(err.Error(), says) {
		r.t.Errorf("want %d %q, and got: %v", code, says, err)
	}
}

func errOf[T any](_ T, err error) error { return err }
