package identity

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/sha256"
	"strings"
)

// A Seal encrypts a session's secret, so that the log and the backups hold none. It comes from the session's token, but does not give that away.
//
// A sealed secret is text with parts that dots divide:
//
//  1. The secret, encrypted with the seal. Format 1 had only this.
//  2. The seal's public key.
//  3. For each of some earlier sessions, the seal, encrypted with that one's public key.
type Seal [sha256.Size]byte

var sealKEM = hpke.DHKEM(ecdh.X25519())

const sealInfo = "quorvet lent seal 1"

// SealOf returns the seal of a session's token.
func SealOf(token string) Seal { return sha256.Sum256([]byte("quorvet session seal 1\x00" + token)) }

// Close seals a secret, and lends the seal to the holders of other sealed secrets.
func (s Seal) Close(secret []byte, borrowers ...string) string {
	sealed := s.Replace("", secret)
	for _, other := range borrowers {
		if loan, err := s.lendTo(other); err == nil { // A secret in format 1 has no key to lend to.
			sealed += "." + tokenEncoding.EncodeToString(loan)
		}
	}
	return sealed
}

func (s Seal) lendTo(sealed string) ([]byte, error) {
	_, key, _ := splitSealed(sealed)
	data, err := tokenEncoding.DecodeString(key)
	if err != nil {
		return nil, err
	}
	public, err := sealKEM.NewPublicKey(data)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(sealInfo), s[:])
}

// Replace seals a new secret in an old one's place, and keeps its loans.
func (s Seal) Replace(sealed string, secret []byte) string {
	_, _, loans := splitSealed(sealed)
	own := []string{tokenEncoding.EncodeToString(s.cipher().Seal(nil, nil, secret, nil)), tokenEncoding.EncodeToString(s.key().PublicKey().Bytes())}
	return strings.Join(append(own, loans...), ".")
}

// Open returns a secret that this seal has closed.
func (s Seal) Open(sealed string) ([]byte, error) {
	secret, _, _ := splitSealed(sealed)
	data, err := tokenEncoding.DecodeString(secret)
	if err != nil {
		return nil, err
	}
	return s.cipher().Open(nil, nil, data, nil)
}

// Borrow returns the seal of another secret, if it was lent to this one.
func (s Seal) Borrow(sealed string) (_ Seal, lent bool) {
	_, _, loans := splitSealed(sealed)
	for _, loan := range loans {
		data, _ := tokenEncoding.DecodeString(loan) // What is damaged does not open.
		if seal, err := hpke.Open(s.key(), hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(sealInfo), data); err == nil && len(seal) == len(s) {
			return Seal(seal), true
		}
	}
	return Seal{}, false
}

func splitSealed(sealed string) (secret, key string, loans []string) {
	secret, rest, _ := strings.Cut(sealed, ".")
	parts := strings.Split(rest, ".")
	return secret, parts[0], parts[1:]
}

func (s Seal) key() hpke.PrivateKey {
	key, _ := sealKEM.DeriveKeyPair(s[:]) // Any 32 bytes give a key of X25519.
	return key
}

func (s Seal) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(s[:])                // The size is valid.
	aead, _ := cipher.NewGCMWithRandomNonce(block) // It takes any AES.
	return aead
}
