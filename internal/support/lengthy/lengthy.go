// Package lengthy keeps the tests that need most of a second, or more, out of a plain "go test ./...".
//
// The tag "lengthy" runs them. So does "integration", which also adds the tests that need other programs or a quiet machine.
package lengthy

import "testing"

// Test skips the calling test, unless one of the tags is set.
func Test(t *testing.T) {
	t.Helper()
	if !wanted {
		t.Skip("this takes long: run it with -tags lengthy")
	}
}
