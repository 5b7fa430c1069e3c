package committee

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/support/knownbug"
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
		if all := verdicts[Healthy] + verdicts[Blind] + verdicts[Alert]; 50*verdicts[Alert] > all {
			t.Errorf("%g answers in each %g s: the verdicts that are healthy, blind and alerting are %v", answers, answers/rate, verdicts)
		}
	}
}

func TestAModemThatCountsItsAnswersOverALongPeriodRaisesNoAlert(t *testing.T) {
	t.Parallel()
	for rate, answers := range map[float64]float64{5: 25, 1: 60} {
		run := periodicRun(3, rate, answers)
		tally(run, 5*time.Minute)
		if alerts := tally(run, 25*time.Minute)[Alert]; alerts > 0 {
			t.Errorf("%g answers in each %g s: %d alerts on healthy lines", answers, answers/rate, alerts)
		}
	}
}

func TestAModemThatAnswersSixtyPingsAMinuteRaisesNoAlertWhileItIsFirstMeasured(t *testing.T) {
	t.Parallel()
	for _, seats := range []int{3, 21} {
		lines := linesWith(access.Modem{Rate: 1, Burst: 60, Periodic: true})
		if s, _ := score(Config{Lines: lines, Seats: seats, Seed: 161, Liars: Liars{Frame: true}}, 0, 15*time.Minute); s.False > 0 {
			t.Errorf("%d seats: %d alerts on healthy lines", seats, s.False)
		}
	}
}

// countingLines draws modems that answer 1 to 20 pings a second, counted over 5 to 60 s. Each line has one short fault, from some time.
func countingLines(seed uint64, onset time.Duration) []access.Line {
	random, lines := rand.New(rand.NewPCG(seed, 0)), access.New(16, access.Mix{Queued: access.Usual.Queued}, seed)
	for i := range lines {
		rate, period := math.Round(math.Pow(20, random.Float64())), []float64{5, 10, 20, 30, 60, 60}[random.IntN(6)]
		from := onset + time.Duration(random.IntN(60))*time.Second
		lines[i].Modem = access.Modem{Rate: rate, Burst: rate * period, Periodic: true}
		lines[i].Fault = access.Fault{From: from, Until: from + time.Duration(5+random.IntN(120))*time.Second, Loss: []float64{0.1, 0.3, 0.6, 1}[random.IntN(4)]}
	}
	return lines
}

// Whatever has stirred a committee up, it must come back within each modem's budget, and must still find a dead line.
func TestRandomModemsThatCountAreKeptWithinTheirBudgets(t *testing.T) {
	t.Parallel()
	const onset, calm = 30 * time.Minute, 50 * time.Minute
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if seed >= 4 {
				lengthy.Test(t)
			}
			t.Parallel()
			config := Config{Lines: countingLines(seed, onset), Seats: []int{3, 5, 7, 21}[seed%4], Seed: seed}
			config.Liars = []Liars{{Frame: true}, {}, {Hide: true}}[seed%3]
			if seed%2 == 0 {
				config.Topology = Topology{PerPort: len(config.Lines), PerNode: 1}
			}
			s, run := score(config, 0, calm)
			// Each repair may leave an alert for one more window, and the known issues below a few more.
			if most := len(run.Lines) + s.Healthy/200; s.False > most {
				t.Errorf("%d alerts on healthy lines, of which at most %d may be", s.False, most)
			}
			if over, minutes := minutesOverBudget(t, run, 10); 50*over > minutes {
				t.Errorf("%d minutes of %d had more pings than their modems answer", over, minutes)
			}
			goDown(run, time.Hour)
			if alerted := firstOf(run, Alert, 3*time.Minute); len(alerted) < len(run.Lines) {
				t.Errorf("dead lines alert after %v", alerted)
			}
		})
	}
}

// minutesOverBudget runs on for some minutes, in which no line may alert. It counts each line's that had more pings than its modem answers.
func minutesOverBudget(t *testing.T, run *Committee, minutes int) (over, all int) {
	t.Helper()
	for range minutes {
		for i := range run.Lines {
			run.Lines[i].Pings = 0
		}
		if alerts := tally(run, time.Minute)[Alert]; alerts > 0 {
			t.Errorf("%d alerts on healthy lines in the minute before %v", alerts, run.Now)
		}
		for i := range run.Lines {
			if l := &run.Lines[i]; float64(l.Pings) > l.Modem.Rate*time.Minute.Seconds() {
				over++
			}
		}
	}
	return over, minutes * len(run.Lines)
}

// The first trains leave a few of the minute's answers, and the turns then take those, with no member over its share.
func TestKnownIssueANewModemThatBarelyAnswersItsFirstTrainsAlertsOnce(t *testing.T) {
	t.Parallel()
	run := New(Config{Lines: linesWith(access.Modem{Rate: 5, Burst: 300, Periodic: true}), Seats: 3, Seed: 5})
	first, later := tally(run, 2*time.Minute)[Alert], tally(run, 20*time.Minute)[Alert]
	if later > 0 {
		t.Errorf("%d alerts on healthy lines after their first two minutes", later)
	}
	knownbug.Shows(t, first > 0, "%d alerts on healthy lines", first)
}

// A committee at full speed silences such a modem for a second or two at a time, which looks like partial loss.
func TestKnownIssueAModemThatCountsNearlyACommitteesFullSpeedAlertsAfterRealLoss(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	run := periodicRun(21, 20, 200)
	tally(run, 2*time.Minute)
	soon, later := tally(run, 18*time.Minute)[Alert], tally(run, 10*time.Minute)[Alert]
	t.Logf("%d alerts soon, and %d later", soon, later)
	knownbug.Shows(t, soon > 0, "%d alerts on repaired lines", soon)
}

// The members have begun to measure only a few hundred of the modems, so their trains cannot explain so many silences.
func TestAWideOutageJustAfterTheStartWaitsForNoPeriod(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const dead = 2000
	lines := access.New(3500, access.Mix{}, 181)
	harm(lines[:dead], access.Fault{From: 2 * Window, Until: time.Hour, Loss: 1})
	_, run := score(Config{Lines: lines, Seats: 3, Seed: 181}, 0, 2*Window)
	if alerted := len(firstOf(run, Alert, 3*Window)); 100*alerted < 99*dead {
		t.Errorf("%d lines alert within 30 s", alerted)
	}
}

func TestMeasuringThousandsOfModemsThatCountIsNoWideOutage(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lines := access.New(3500, access.Mix{}, 182)
	for i := range lines {
		lines[i].Modem = access.Modem{Rate: 1, Burst: 60, Periodic: true}
	}
	if s, _ := score(Config{Lines: lines, Seats: 3, Seed: 182}, 0, 3*time.Minute); 1000*len(s.FalseLines) > len(lines) {
		t.Errorf("%d alerts on %d healthy lines", s.False, len(s.FalseLines))
	}
}

// One member's train has a new period to itself, and finds no limit. The others' trains then keep silencing the modem for 20 minutes.
func TestKnownIssueModemsThatCountAlertWhileALargeCommitteeMeasuresThemBesideFramers(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	alerts, verdicts := 0, 0
	for _, seed := range []uint64{7219, 7235, 7259, 7267} {
		s, _ := score(Config{Lines: countingLines(seed, time.Hour), Seats: 21, Seed: seed, Liars: Liars{Frame: true}}, 0, 25*time.Minute)
		alerts, verdicts = alerts+s.False, verdicts+s.Healthy
	}
	knownbug.Shows(t, 1000*alerts > verdicts, "%d of %d verdicts on healthy lines alert", alerts, verdicts)
}
