package committee

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// A member whose train meets the start of a period finds no limit. If trains go on, most members come to that, and then go at full speed for good.
func TestAStrictModemThatCountsItsAnswersOverAMinuteSeldomAlertsALargeCommittee(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lines := access.New(60, access.Mix{}, 9)
	for i := range lines[:50] {
		lines[i].Modem = access.Modem{Rate: 2, Burst: 120, Periodic: true}
	}
	_, run := score(Config{Lines: lines, Seats: 21, Seed: 9}, 0, 2*time.Hour)
	stuck := map[int]bool{}
	for range time.Hour / Window {
		for line, verdict := range run.Next() {
			if verdict == Alert {
				stuck[line] = true
			}
		}
	}
	if len(stuck) > 2 {
		t.Errorf("%d healthy lines alert in the third hour", len(stuck))
	}
}

// A minute of real loss brings fast probes, which use up such a modem's answers, and so bring more.
func TestASmallCommitteeDoesNotKeepAPeriodicModemAlerting(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for rate, answers := range map[float64]float64{5: 25, 1: 60, 2: 120} {
		run := periodicRun(3, rate, answers)
		tally(run, 10*time.Minute)
		verdicts := tally(run, 20*time.Minute)
		if all := verdicts[Healthy] + verdicts[Blind] + verdicts[Alert]; 8*verdicts[Alert] > all {
			t.Errorf("%g answers in each %g s: the verdicts that are healthy, blind and alerting are %v", answers, answers/rate, verdicts)
		}
	}
}
