package detect

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Its pause is then as long as a repair's. Beside liars that make up the rest of a majority, that one collector passes the line.
func TestKnownIssueALuckyRunOfAnswersPassesALossyLine(t *testing.T) {
	t.Parallel()
	b, loss, healthy := newBench(t, 400, Config{}), 0.0, 0.0
	b.metric = "probe_success"
	s := every(2, func(line, _ int) float64 { return 1 - b.chance(loss*oneIf(line < 100), 1) })
	b.quiet(50, s)
	loss = 0.4
	b.alertsOf(50, s)
	for range 2000 {
		for _, p := range b.next(s)[:100] {
			healthy += oneIf(p > alertAt)
		}
	}
	knownbug.Shows(t, healthy > 0, "%v of 200,000 verdicts are healthy at 40%% loss", healthy)
}
