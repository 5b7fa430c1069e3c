package committee

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/lab/probing/access"
)

// troubledBy counts the verdicts that are blind or alert on healthy lines whose modems answer one ping a second, if the config states some limit.
func troubledBy(limit float64, seats int, length time.Duration) int {
	_, run := score(Config{Lines: linesWith(access.Modem{Rate: 1, Burst: 5}), Seats: seats, Seed: 121, Test: detect.Config{PingLimit: limit}}, 0, trained)
	verdicts := tally(run, length)
	return verdicts[Blind] + verdicts[Alert]
}

func TestALowPingLimitThatIsFarTooHighIsFoundOut(t *testing.T) {
	t.Parallel()
	for seats, limit := range map[int]float64{21: 12, 7: 10, 3: 5} {
		if right, wrong := troubledBy(1, seats, 15*time.Minute), troubledBy(limit, seats, 15*time.Minute); wrong > 2*right+20 {
			t.Errorf("%d seats: %d verdicts on healthy lines are blind or alert, against %d with the right limit", seats, wrong, right)
		}
	}
}

// A member of 21 has only four probes in a trial of so low a limit.
func TestKnownIssueAPingLimitThatIsALittleTooHighIsBelieved(t *testing.T) {
	t.Parallel()
	right, wrong := troubledBy(1, 21, 30*time.Minute), troubledBy(2, 21, 30*time.Minute)
	knownbug.Shows(t, wrong > 2*right+20, "%d verdicts on healthy lines are blind or alert, against %d with the right limit", wrong, right)
}

func TestALineThatDiesInTheTrialOfItsLimitAlertsAndIsNotCalledHealthy(t *testing.T) {
	t.Parallel()
	for _, seats := range []int{3, 21} {
		lines := linesWith(access.Modem{Rate: 10, Burst: 5})
		Plant(lines, 151, 1, Window, time.Minute, time.Hour, Dead)
		s, _ := score(Config{Lines: lines, Seats: seats, Seed: 151, StateLimits: true}, 0, 5*time.Minute)
		if found := s.Found(Dead, 10); s.AllClear > 0 || !(found.Quantile(1) <= 100) {
			t.Errorf("%d seats: %d windows call a dead line healthy, and they are found after %.0f s", seats, s.AllClear, found)
		}
	}
}
