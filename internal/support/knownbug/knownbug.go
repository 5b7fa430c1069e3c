// Package knownbug marks the check of an open bug as expected to fail.
//
// Such a test is named TestKnownIssue..., and docs/known-issues.md lists it.
// Its set-up fails like that of any other test, so only the bug itself is excused.
package knownbug

import (
	"fmt"
	"testing"
)

// Shows fails the test once its bug is gone. broken is the outcome of the check
// that the bug fails, and the message says what a user would see.
func Shows(t testing.TB, broken bool, format string, args ...any) {
	t.Helper()
	seen := fmt.Sprintf(format, args...)
	if !broken {
		t.Errorf("the known issue no longer shows (%s): make this an ordinary test, and take it out of docs/known-issues.md", seen)
		return
	}
	t.Logf("failed as expected: %s", seen)
}
