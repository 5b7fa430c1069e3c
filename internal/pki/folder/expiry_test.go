package folder

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestOnlyATokenThatExpiresIsRenewedAndARekeyKeepsItsEnd(t *testing.T) {
	dir := t.TempDir()
	must.Do(Init(dir, options()))
	home := must.Get(LoadOperator(dir))
	ana, end := principal.Identity{Role: principal.Responder, Name: "ana"}, time.Now().Add(time.Hour).Truncate(time.Second)
	must.Get(home.IssueTokenUntil(ana, end.Add(-2*time.Hour)))
	if _, err := home.IssueTokenUntil(principal.Identity{Role: principal.Operator, Name: "ana"}, end); err == nil {
		t.Error("a renewal changed the role")
	}
	must.Get(home.IssueTokenUntil(ana, end))
	must.Get(home.Rekey())
	must.Do(home.DropOldKey())
	token := must.Get(ReadToken(must.Get(home.TokenPath("ana"))))
	if who, err := home.Tokens.Verify(token); err != nil || who != ana || !identity.Expiry(token).Equal(end) {
		t.Errorf("%v until %v, %v", who, identity.Expiry(token), err)
	}
	must.Get(home.IssueToken(ana))
	if _, err := home.IssueTokenUntil(ana, end); err == nil {
		t.Error("a token that never expires was followed by another")
	}
}

func TestARekeyIssuesANamedTokenAgainInEachFileThatHoldsIt(t *testing.T) {
	lengthy.Test(t)
	for _, role := range principal.TokenRoles {
		dir := t.TempDir()
		must.Do(Init(dir, options()))
		home := must.Get(LoadOperator(dir))
		ana, end := principal.Identity{Role: role, Name: "ana"}, time.Now().Add(time.Hour).Truncate(time.Second)
		saved := filepath.Join(dir, TokenFile(role))
		must.Do(os.WriteFile(saved, []byte(must.Get(home.IssueTokenUntil(ana, end))), 0o600))
		must.Get(home.IssueTokenUntil(ana, end.Add(time.Hour)))
		for range 2 {
			must.Get(home.Rekey())
			must.Do(home.DropOldKey())
			for path, want := range map[string]time.Time{saved: end, must.Get(home.TokenPath("ana")): end.Add(time.Hour)} {
				token := must.Get(ReadToken(path))
				if who, err := home.Tokens.Verify(token); err != nil || who != ana || !identity.Expiry(token).Equal(want) {
					t.Fatalf("%s: %v until %v, %v", path, who, identity.Expiry(token), err)
				}
			}
		}
	}
}
