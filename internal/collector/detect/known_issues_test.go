package detect

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// One bad poll in so short a history has the test allow nearly half of them to be bad.
func TestKnownIssueAnEarlyBurstDelaysALaterFloodOfErrors(t *testing.T) {
	t.Parallel()
	b := newBench(t, 1, Config{})
	b.metric = "ifInErrors"
	s := every(30, running(func(_, second int) float64 { return 5000 * oneIf(second == 900 || second >= 1170) }))
	b.alertsOf(117, s)
	healthy := b.healthyOf(100, s)
	knownbug.Shows(t, healthy > 15, "the flood reads healthy in %d windows", healthy)
}
