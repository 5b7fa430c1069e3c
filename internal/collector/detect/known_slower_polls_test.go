package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Two gaps of one length could show the new interval, as they do for a new series. But an old one learns it a quarter at a time,
// so each verdict ends before the next poll comes.
func TestKnownIssueAPollerThatSlowsDownLeavesItsLinesBlindForSeveralPolls(t *testing.T) {
	t.Parallel()
	const windowsAPoll = 6
	b := newBench(t, 8, Config{})
	b.metric = dslMargin.metric
	b.quiet(60*windowsAPoll, every(10, b.noisy))
	slower := every(10*windowsAPoll, b.noisy)
	b.quiet(2*windowsAPoll, slower)
	blind := 0
	for range 20 * windowsAPoll {
		blind += int(oneIf(math.IsNaN(b.next(slower)[0])))
	}
	b.sighted(20*windowsAPoll, slower)
	knownbug.Shows(t, blind > 0, "a healthy line is blind in %d windows after its second slow poll", blind)
}
