// Package principal names those who call a cluster, as the replicated state records them. pki/identity proves who they are.
package principal

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"
)

// Role is what a caller may do.
type Role string

// Collectors and aggregators hold certificates; the others, tokens.
const (
	Collector  Role = "collector"
	Aggregator Role = "aggregator"
	Reader     Role = "reader"
	Responder  Role = "responder" // a reader who may also acknowledge, note and silence
	Editor     Role = "editor"    // a responder who may also edit the inventory
	Operator   Role = "operator"
)

// TokenRoles are the roles of tokens. Each may do all that those before it may.
var TokenRoles = []Role{Reader, Responder, Editor, Operator}

// Includes reports whether a token of this role may do all that one of another may.
func (r Role) Includes(other Role) bool {
	least := slices.Index(TokenRoles, other)
	return least >= 0 && slices.Index(TokenRoles, r) >= least
}

// Identity is an authenticated caller. An aggregator's name is its index.
type Identity struct {
	Role Role
	Name string
}

func (id Identity) String() string { return string(id.Role) + " " + id.Name }

// A Pin names the one key with which a collector that has joined may connect. It is zero for any other node.
type Pin struct {
	// Serial is that of the token which chose the key.
	Serial int64 `json:"serial"`
	// Key is a digest of the public key.
	Key string `json:"key"`
}

// SessionKey names a session, and gives nothing of its token away.
func SessionKey(token string) string {
	digest := sha256.Sum256([]byte(token))
	return base64.RawURLEncoding.EncodeToString(digest[:])
}
