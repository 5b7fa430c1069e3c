//go:build integration

package console_test

import (
	"context"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zitadel/oidc/v3/example/server/exampleop"
	"github.com/zitadel/oidc/v3/example/server/storage"
	"github.com/zitadel/oidc/v3/pkg/oidc"

	"github.com/quorvet/quorvet/internal/support/must"
)

// directory gives each of the provider's people a group. Their password is "secret".
type directory map[string]string

func (d directory) GetUserByUsername(name string) *storage.User { return d.GetUserByID(name) }
func (directory) ExampleClientID() string                       { return "service" }
func (directory) GetUserByID(name string) *storage.User {
	return &storage.User{ID: name, Username: name, Password: "secret", Email: name + "@example.com", EmailVerified: true}
}

type groupStorage struct {
	*storage.Storage
	people directory
}

func (s groupStorage) SetUserinfoFromToken(ctx context.Context, info *oidc.UserInfo, token, subject, origin string) error {
	info.AppendClaims("groups", []string{s.people[subject]})
	return s.Storage.SetUserinfoFromToken(ctx, info, token, subject, origin)
}

// startProvider runs zitadel's OpenID provider under a private authority, and returns the file for --sign-on.
// It tells asked of each sign-in's prompt parameter.
func startProvider(t *testing.T, console string, asked func(prompt string)) (server *httptest.Server, settings string) {
	return startProviderOf(t, directory{"bo": "noc", "cy": "admins", "di": "sales"}, console, asked)
}

func startProviderOf(t *testing.T, people directory, console string, asked func(prompt string)) (server *httptest.Server, settings string) {
	clients := map[string]*storage.Client{"quorvet": storage.WebClient("quorvet", "hush", console)}
	server = httptest.NewUnstartedServer(nil)
	provider := exampleop.SetupServer("https://"+server.Listener.Addr().String(),
		groupStorage{storage.NewStorageWithClients(people, clients), people}, slog.New(slog.DiscardHandler), false)
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if query := r.URL.Query(); query.Has("nonce") { // An aggregator's trial of the scopes has none.
			asked(strings.Join(query["prompt"], "&"))
		}
		provider.ServeHTTP(w, r)
	})
	server.StartTLS()
	t.Cleanup(server.Close)
	dir := t.TempDir()
	settings = filepath.Join(dir, "sign-on.yaml")
	must.Do(os.WriteFile(filepath.Join(dir, "provider.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	must.Do(os.WriteFile(settings, fmt.Appendf(nil, `issuer: %s
ca: provider.pem
client_id: quorvet
client_secret: hush
consoles: [%s]
roles: {responder: [noc], operator: [admins]}
`, server.URL, console), 0o600))
	return server, settings
}
