// Package keep saves the folders of the audit's failed tests. No run can be repeated exactly, so its record is all there is to go on.
package keep

import (
	"os"
	"testing"
)

// OnFailure returns a new folder, which is removed only if the test passes. It is named at once, since a test that times out does not clean up.
func OnFailure(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "quorvet-audit-")
	if err != nil {
		t.Fatal(err)
	}
	t.Log("unless this passes, its logs and record stay in", dir)
	t.Cleanup(func() {
		if t.Failed() {
			_ = os.Remove(dir) // Only an empty one goes.
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}
