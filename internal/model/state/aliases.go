package state

import (
	"crypto/sha256"
	"slices"

	"github.com/quorvet/quorvet/internal/raftlog"
)

// keyAliasKeys holds the AliasKey of each placement key that a rotation has replaced.
var keyAliasKeys = []byte("alias-keys")

// An AliasKey encrypts collectors' ids for other collectors.
type AliasKey = [sha256.Size]byte

// AliasKey returns the epoch's, which changes with a rotation.
func (a *ActiveEpoch) AliasKey() AliasKey { return a.Secret("aliases") }

// keepAliasKey comes before the next epoch becomes the current one.
func (c *change) keepAliasKey() error {
	h := c.head
	if h.Current.AliasKey() == h.Next.AliasKey() || h.keptNoAliasKeys() {
		return nil
	}
	keys, err := loadAliasKeys(c.tx)
	if err != nil {
		return err
	}
	return c.save(keyAliasKeys, append(keys, h.Current.AliasKey()))
}

// keptNoAliasKeys reports whether this part of the log was written while a member ran level 4 or none had told a later one.
// Replicas that applied it then stored no key, so one that replays it now must not either.
func (h *Head) keptNoAliasKeys() bool {
	return slices.ContainsFunc(h.Aggregators, func(a Aggregator) bool { return a.Level == 4 }) ||
		!slices.ContainsFunc(h.Aggregators, func(a Aggregator) bool { return a.Level > 4 })
}

func loadAliasKeys(r raftlog.Reader) (keys []AliasKey, err error) {
	err = load(r, keyAliasKeys, &keys)
	return keys, err
}

// FormerAliasKeys returns those from before each rotation. A collector may still remember an alias of theirs.
func (s *Store) FormerAliasKeys() ([]AliasKey, error) { return view(s, loadAliasKeys) }
