package suspects_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Three lines fail in turn, again and again, on a path that one member does not use.
func TestKnownIssueAnHonestMemberIsNamedForThreeFaultsThatItCannotSee(t *testing.T) {
	named := newBench(t, 0).script(2*suspects.Span, certain, func(window, seat int) (from, to int) {
		line := window / 15 % 3
		return line, line + min(1, seat)
	})
	knownbug.Shows(t, len(named) > 0, "named %v", named)
}
