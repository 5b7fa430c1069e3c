package statetest

import (
	"strings"
	"testing"
)

// Without returns a replica that has loaded this one's storage less the keys
// with a prefix, as a build from before those keys would have left it.
func (r *Replica) Without(t testing.TB, prefix string) *Replica {
	t.Helper()
	older := r.Restarted(t)
	older.disk.deleteKeys(func(key string) bool { return strings.HasPrefix(key, prefix) })
	return older.Restarted(t)
}
