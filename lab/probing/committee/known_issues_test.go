package committee

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/lab/probing/access"
)

// The config says that the modems answer 12 pings a second, and they answer one. Only a limit of 12.5 or more is checked.
func TestKnownIssueALowPingLimitThatIsWrongIsNeverChecked(t *testing.T) {
	t.Parallel()
	troubled := func(limit float64) int {
		_, run := score(Config{Lines: linesWith(access.Modem{Rate: 1, Burst: 5}), Seats: 21, Seed: 121, Test: detect.Config{PingLimit: limit}}, 0, trained)
		verdicts := tally(run, 15*time.Minute)
		return verdicts[Blind] + verdicts[Alert]
	}
	right, wrong := troubled(1), troubled(12)
	knownbug.Shows(t, wrong > 2*right+20, "%d verdicts on healthy lines are blind or alert, against %d with the right limit", wrong, right)
}
