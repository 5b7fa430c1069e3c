package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// blindBesideAJob counts the blind windows, of 100 polls, on a healthy line whose delay a timed job raises for one poll. Times are in seconds.
func blindBesideAJob(t *testing.T, poll, job int) (blind int) {
	b := newBench(t, 8, Config{})
	b.metric = "rtt_ms"
	s := every(poll, func(line, second int) float64 {
		return 20 + 0.3*b.random.NormFloat64() + 200*oneIf(line == 0 && second%job == 0 && second > 0)
	})
	b.quiet(20*poll, s)
	for range 10 * poll {
		if math.IsNaN(b.next(s)[0]) {
			blind++
		}
	}
	return blind
}

func TestAJobThatIsRarerThanAnyPollIsNotTakenForARow(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for job, poll := range map[int]int{1800: 300, 3600: 300, 7200: 900} {
		if blind := blindBesideAJob(t, poll, job); blind > 0 {
			t.Errorf("a job every %d s leaves its line blind in %d windows", job, blind)
		}
	}
}

// Five unlabelled rows that are spread over five minutes would give the same samples.
func TestKnownIssueAFrequentTimedJobIsTakenForAFaultyRow(t *testing.T) {
	t.Parallel()
	blind := blindBesideAJob(t, 60, 300)
	knownbug.Shows(t, blind > 0, "a healthy line is blind in %d of 600 windows", blind)
}
