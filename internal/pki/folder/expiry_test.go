package folder

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestOnlyATokenThatExpiresIsRenewedAndARekeyKeepsItsEnd(t *testing.T) {
	dir := t.TempDir()
	must.Do(Init(dir, options()))
	home := must.Get(LoadOperator(dir))
	ana, end := identity.Identity{Role: identity.Responder, Name: "ana"}, time.Now().Add(time.Hour).Truncate(time.Second)
	must.Get(home.IssueTokenUntil(ana, end.Add(-2*time.Hour)))
	if _, err := home.IssueTokenUntil(identity.Identity{Role: identity.Operator, Name: "ana"}, end); err == nil {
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
