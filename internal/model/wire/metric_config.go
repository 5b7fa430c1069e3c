package wire

import (
	"crypto/sha256"
	"encoding/hex"
)

// KindConfig, from a collector, has no body. It is answered at once with a KindConfig that has the text of its metric config.
// A collector asks its first link alone, when that one's last KindWelcome names another config than it has.
const KindConfig Kind = 43

// MaxConfigSize bounds the text of a metric config that is set through the cluster.
const MaxConfigSize = 64 << 10

// ConfigID names a metric config by its text. The empty text stands for none.
func ConfigID(text string) string {
	if text == "" {
		return DefaultConfig
	}
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:6])
}
