package committee

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// troubledBy counts the verdicts that are blind or alert on healthy lines whose modems answer one ping a second, if the config states some limit.
func troubledBy(limit float64, seats int, length time.Duration) int {
	_, run := score(Config{Lines: linesWith(access.Modem{Rate: 1, Burst: 5}), Seats: seats, Seed: 121, Test: detect.Config{PingLimit: limit}}, 0, trained)
	verdicts := tally(run, length)
	return verdicts[Blind] + verdicts[Alert]
}

func TestALowPingLimitThatIsFarTooHighIsFoundOut(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seats, limit := range map[int]float64{21: 12, 7: 10, 3: 5} {
		if right, wrong := troubledBy(1, seats, 15*time.Minute), troubledBy(limit, seats, 15*time.Minute); wrong > 2*right+20 {
			t.Errorf("%d seats: %d verdicts on healthy lines are blind or alert, against %d with the right limit", seats, wrong, right)
		}
	}
}

// A member of 21 has only four probes in a trial of so low a limit.
func TestAPingLimitThatIsALittleTooHighTroublesNoHealthyLine(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	right := troubledBy(1, 21, 30*time.Minute)
	for _, limit := range []float64{2, 3} {
		if wrong := troubledBy(limit, 21, 30*time.Minute); wrong > 2*right+20 {
			t.Errorf("a limit of %g: %d verdicts on healthy lines are blind or alert, against %d with the right limit", limit, wrong, right)
		}
	}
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

// tried returns a run whose lines have some fault, and whose modems answer as many pings as is stated.
func tried(seats int, limit float64, fault access.Fault) *Committee {
	lines := linesWith(access.Modem{Rate: limit, Burst: 5})
	for i := range lines {
		lines[i].Fault = fault
	}
	return New(Config{Lines: lines, Seats: seats, Seed: 162, StateLimits: true})
}

func TestAFaultInTheTrialOfARightLimitDoesNotLiftIt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seats, limit := range map[int]float64{3: 5, 7: 10, 21: 10} {
		for _, fault := range []access.Fault{{From: 12 * time.Second, Until: 47 * time.Second, Loss: 1}, {Until: 45 * time.Second, Loss: 1}, {Until: time.Hour, Loss: 0.5}} {
			run, most := tried(seats, limit, fault), 0
			for run.Now < 20*time.Minute {
				for i := range run.Next() {
					most, run.Lines[i].Pings = max(most, run.Lines[i].Pings), 0
				}
			}
			if float64(most) > limit*Window.Seconds()+2 {
				t.Errorf("%d seats, %+v: a modem with a limit of %g got %d pings in a window", seats, fault, limit, most)
			}
		}
	}
}

func TestTheEndOfATrialPassesNoLossyLine(t *testing.T) {
	t.Parallel()
	for _, seats := range []int{3, 7} {
		run := tried(seats, 5, access.Fault{Until: time.Hour, Loss: 0.6})
		tally(run, 5*Window)
		if healthy := tally(run, 3*time.Minute)[Healthy]; healthy > 0 {
			t.Errorf("%d seats: %d verdicts are healthy", seats, healthy)
		}
	}
}

// At full speed, a modem whose limit is far lower than stated leaves most members without an answer too.
func TestKnownIssueAnOutageInTheTrialOfALimitIsOnlyBlind(t *testing.T) {
	t.Parallel()
	alerted := func(from time.Duration) int {
		return len(firstOf(tried(3, 5, access.Fault{From: from, Until: from + 35*time.Second, Loss: 1}), Alert, 4*time.Minute))
	}
	during, after := alerted(12*time.Second), alerted(2*time.Minute)
	knownbug.Shows(t, during < after, "%d lines alert, against %d if the outage comes later", during, after)
}

func TestKnownIssueHalfOfAllPingsLostUnderALowLimitIsOnlyBlind(t *testing.T) {
	t.Parallel()
	run := tried(3, 2, access.Fault{From: 5 * time.Minute, Until: time.Hour, Loss: 0.5})
	alerted := len(firstOf(run, Alert, 25*time.Minute))
	knownbug.Shows(t, alerted < len(run.Lines), "%d of %d lines alert within 20 minutes", alerted, len(run.Lines))
}
