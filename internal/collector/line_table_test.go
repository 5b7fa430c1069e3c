package collector

import (
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/support/must"
)

// Assignments are adopted between the chores of a window, so a write there would hold up its report.
func TestTheListOfLinesIsWrittenApartFromTheReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, t.TempDir(), assignment(0, names(0, 1)))
		listed := func() string {
			synctest.Wait()
			return string(must.Get(b.disk.read(linesFile)))
		}
		if got := listed(); got != "" {
			t.Fatalf("adopting an assignment wrote %q", got)
		}
		go b.keepLinesFile(t.Context())
		if got := listed(); got != "L0\n" {
			t.Errorf("the first list is %q", got)
		}
		if b.assign(assignment(0, names(1, 3))); listed() != "L1\nL2\n" {
			t.Errorf("the second list is %q", listed())
		}
	})
}
