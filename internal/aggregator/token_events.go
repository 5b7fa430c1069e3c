package aggregator

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// Tokens and their keys are made in the operator's folder, with no word to the cluster. So each becomes an
// event when an aggregator first meets it. That also records those which a thief of that folder makes.

// tokenRecorder is the API's api.Verifier.
type tokenRecorder struct {
	server *Server
	// met has the keys of the events that this process has seen to.
	met sync.Map
}

// Verify implements api.Verifier.
func (r *tokenRecorder) Verify(token string) (principal.Identity, error) {
	who, err := r.server.Verify(token)
	end := identity.Expiry(token)
	// A key gives only one such token for each of the two roles, and init and rekey make both.
	comesWithKey := end.IsZero() && who.Name == string(who.Role) && (who.Role == principal.Reader || who.Role == principal.Operator)
	if err == nil && !comesWithKey && identity.CheckExpiry(token, r.server.Now()) == nil {
		r.meet(token, who.Name, func() string {
			if end.IsZero() {
				return fmt.Sprintf("first used a token of the role %s", who.Role)
			}
			return fmt.Sprintf("first used a token of the role %s, valid until %s", who.Role, end.Format(time.RFC3339))
		})
	}
	return who, err
}

// watchKeys records each key that follows another, until ctx ends.
func (r *tokenRecorder) watchKeys(ctx context.Context) {
	keys := r.server.Folder.Tokens
	for first := keys.Newest().Fingerprint(); clock.Tick(ctx, pulse) == nil; {
		rekeying, err := keys.Check()
		if err != nil {
			continue
		}
		if newest := keys.Newest().Fingerprint(); rekeying || newest != first {
			r.meet(newest, "token.key", func() string { return "began to accept tokens under the new key " + newest })
		}
	}
}

// meet makes one event of a credential, however many aggregators meet it.
func (r *tokenRecorder) meet(credential, by string, text func() string) {
	s, digest := r.server, sha256.Sum256([]byte(credential))
	key := binary.BigEndian.Uint64(digest[:])
	if _, met := r.met.LoadOrStore(key, true); met || s.Serving() && s.store.HasRecorded(key) {
		return
	}
	// The caller must not be able to call it off.
	s.recordOrKeep(context.Background(), &state.RecordOnce{Key: key, Act: state.Act{Type: incident.EventChanged, By: by, At: s.Now().UTC(), Text: text()}})
}
