package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestASessionComesAfterAGivenTokenAndBeforeTheFolders(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	ca, otherCA := must.Get(identity.SelfSigned("ours")).Cert, must.Get(identity.SelfSigned("ours")).Cert
	flags, path := clusterFlags{Dir: t.TempDir()}, must.Get(sessionPath(ca))
	must.Do(os.MkdirAll(filepath.Dir(path), 0o700))
	must.Do(os.WriteFile(filepath.Join(flags.Dir, "reader.token"), []byte("folder's"), 0o600))
	save := func(left time.Duration) string {
		token := identity.NewSession(principal.Identity{Role: principal.Operator, Name: "bo"}, time.Now().Add(left))
		must.Do(os.WriteFile(path, []byte(token), 0o600))
		return token
	}
	want := func(ca []byte, token string) {
		t.Helper()
		if got, err := flags.credential(principal.Reader, ca); got != token {
			t.Errorf("got %q (%v), want %q", got, err, token)
		}
	}
	want(ca, "folder's")
	for _, ended := range []string{save(-time.Hour), "", "\x00\x00"} {
		must.Do(os.WriteFile(path, []byte(ended), 0o600))
		if got, _ := flags.credential(principal.Reader, ca); got == "folder's" {
			t.Errorf("the session %q fell back to the folder's token", ended)
		}
	}
	save(-time.Hour)
	for _, role := range principal.TokenRoles {
		if _, err := flags.credential(role, ca); err == nil || !strings.Contains(err.Error(), "session has expired") {
			t.Error(err)
		}
	}
	want(ca, save(time.Hour))
	want(otherCA, "folder's")
	t.Setenv("QUORVET_TOKEN", "given")
	want(ca, "given")
}
