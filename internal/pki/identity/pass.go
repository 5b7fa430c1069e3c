package identity

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/principal"
)

// A pass lets an aggregator tell a collector from the others at its address before it spends a handshake on either.
// It is a digest of the collector's name with a MAC of that, and the collector offers it as one more protocol in its hello.
// It travels in the clear, so it proves no identity, and only says whose credit a handshake uses.
//
// A line after the key in KeyFile holds a collector's pass, or the key with which an aggregator checks passes.
// Readers of PEM skip such a line, and a renewal gives it to a node that has none.
const (
	passLabel  = "\nPass: "
	passPrefix = "quorvet-pass."
)

func passMAC(key, text string) string {
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write([]byte(text))
	return tokenEncoding.EncodeToString(mac.Sum(nil)[:16])
}

// addPass adds that line to a node's key. The key of passes follows from the authority's, so there is nothing more to keep.
func (a *Authority) addPass(key []byte, id principal.Identity) ([]byte, error) {
	secret, err := x509.MarshalPKCS8PrivateKey(a.parsed.PrivateKey)
	pass := passMAC(string(secret), "quorvet passes 1")
	if id.Role != principal.Aggregator {
		holder := passMAC("", id.Name)
		pass = passPrefix + holder + "." + passMAC(pass, holder)
	}
	return fmt.Append(key, passLabel, pass, "\n"), err
}

func passIn(key []byte) string {
	_, rest, _ := strings.Cut(string(key), passLabel)
	pass, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(pass)
}

func (c *Credentials) currentPass() string {
	c.certificate() // This loads renewed files.
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pass
}

// PassHolder names the credit of the pass among a hello's protocols, or returns "" if there is no valid one.
// An aggregator has only 256 such credits, since whoever steals its folder can make any number of passes.
// Two collectors that share one here are unlikely to share one at the next aggregator.
func (c *Credentials) PassHolder(protocols []string) string {
	at := slices.IndexFunc(protocols, func(protocol string) bool { return strings.HasPrefix(protocol, passPrefix) })
	if at < 0 {
		return ""
	}
	holder, proof, _ := strings.Cut(protocols[at][len(passPrefix):], ".")
	if key := c.currentPass(); key == "" || !hmac.Equal([]byte(proof), []byte(passMAC(key, holder))) {
		return ""
	}
	return fmt.Sprint(passPrefix, sha256.Sum256([]byte(c.id.Name + holder))[0])
}
