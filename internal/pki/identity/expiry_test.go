package identity_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

// FuzzToken wants no token to pass but the one that was issued. Its end can be neither moved nor dropped.
func FuzzToken(f *testing.F) {
	ana, end := principal.Identity{Role: principal.Responder, Name: "ana"}, time.Unix(1_900_000_000, 0)
	keys, issued := []identity.TokenKey{identity.NewTokenKey(), identity.NewSharedTokenKey()}, []string{}
	for _, key := range keys {
		token := key.IssueUntil(ana, end)
		if who, err := key.ForChecking().Verify(token); who != ana || err != nil || identity.CheckExpiry(token, end.Add(-1)) != nil || identity.CheckExpiry(token, end) == nil {
			f.Fatalf("%s is of %v until %v, %v", token, who, identity.Expiry(token), err)
		}
		issued = append(issued, token)
		for _, edit := range [][]string{{".1900000000", ".2900000000"}, {".1900000000", ".01900000000"}, {".1900000000", ""}, {".1900000000", "", "qv3", "qv2"}, {".1900000000", "", "qv3", "qv1"}, {"qv3", "qv2"}, {"responder", "operator"}} {
			f.Add(strings.NewReplacer(edit...).Replace(token))
		}
	}
	f.Fuzz(func(t *testing.T, token string) {
		for i, key := range keys {
			if _, err := key.Verify(token); err == nil && token != issued[i] {
				t.Errorf("%q passed", token)
			}
		}
	})
}
