package committee

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// firstOf runs on for some time, and returns when each line first had a verdict at least so grave, in order. It leaves out those that never did.
func firstOf(run *Committee, grave Verdict, length time.Duration) (after []time.Duration) {
	seen := map[int]bool{}
	for from := run.Now; run.Now < from+length; {
		for line, verdict := range run.Next() {
			if verdict >= grave && !seen[line] {
				seen[line], after = true, append(after, run.Now-from)
			}
		}
	}
	return after
}

// goDown gives each line an outage that begins within the next window.
func goDown(run *Committee, lasts time.Duration) {
	for i := range run.Lines {
		from := run.Now + time.Duration(i)*time.Second/2
		run.Lines[i].Fault = access.Fault{From: from, Until: from + lasts, Loss: 1}
	}
}

func TestEachOfALimitedModemsRepeatedOutagesAlerts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []Config{{Seats: 21}, {Seats: 21, StateLimits: true}, {Seats: 3}} {
		c.Lines, c.Seed = linesWith(access.Modem{Rate: 5, Burst: 20}), 125
		_, run := score(c, 0, trained)
		for outage := range 8 {
			goDown(run, 90*time.Second)
			if alerted := len(firstOf(run, Alert, 200*time.Second)); alerted < len(c.Lines) {
				t.Errorf("%d seats, stated %v: %d lines alert in outage %d", c.Seats, c.StateLimits, alerted, outage+1)
			}
		}
	}
}

func TestALimitedModemIsNotHealthyBetweenItsOutages(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []Config{{Seats: 21}, {Seats: 3}, {Seats: 3, StateLimits: true}} {
		for lasts, period := range map[time.Duration]time.Duration{40 * time.Second: 2 * time.Minute, 90 * time.Second: 200 * time.Second} {
			c.Lines, c.Seed = linesWith(access.Modem{}), 125
			for i := range c.Lines {
				c.Lines[i].Modem = access.Modems[i%len(access.Modems)]
			}
			_, run := score(c, 0, trained)
			for outage := range 10 {
				goDown(run, lasts)
				if healthy := tally(run, period)[Healthy]; healthy > 0 && outage >= 3 {
					t.Errorf("%d seats, stated %v, down for %v: %d verdicts are healthy around outage %d", c.Seats, c.StateLimits, lasts, healthy, outage+1)
				}
			}
			tally(run, 45*time.Minute)
			if atLast := run.Next(); slices.Max(atLast) != Healthy {
				t.Errorf("%d seats, stated %v, down for %v: long after the last outage the verdicts are %v", c.Seats, c.StateLimits, lasts, atLast)
			}
		}
	}
}

func TestLossOnALimitedModemIsNotHealthyAfterAboutAMinuteUntilItsRepair(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, seats := range []int{3, 21} {
		lines := linesWith(access.Modem{Rate: 1, Burst: 5})
		Plant(lines, 126, 1, trained, 0, 15*time.Minute, Lossy)
		_, run := score(Config{Lines: lines, Seats: seats, Seed: 126}, 0, trained)
		if blind := firstOf(run, Blind, 3*time.Minute); len(blind) < len(lines) || blind[len(lines)/2] > 90*time.Second {
			t.Errorf("%d seats: the lines go blind after %v", seats, blind)
		}
		if verdicts := tally(run, 12*time.Minute); 100*verdicts[Healthy] > verdicts[Blind] {
			t.Errorf("%d seats: the later verdicts that are healthy, blind and alerting are %v", seats, verdicts)
		}
		tally(run, 15*time.Minute)
		if atLast := run.Next(); slices.Max(atLast) != Healthy {
			t.Errorf("%d seats: long after the repair the verdicts are %v", seats, atLast)
		}
	}
}

// hiddenLoss returns when each line of some modem, with 30% loss that ten members hide, first goes blind, and the verdicts of ten later minutes.
func hiddenLoss(modem access.Modem) (blind []time.Duration, later [Alert + 1]int) {
	lines := linesWith(modem)
	Plant(lines, 128, 1, trained, 0, time.Hour, Lossy)
	_, run := score(Config{Lines: lines, Seats: 21, Seed: 128, Liars: Liars{Hide: true}}, 0, trained)
	return firstOf(run, Blind, 15*time.Minute), tally(run, 10*time.Minute)
}

func TestLossOnALimitedModemIsNotHealthyThoughLiarsHideIt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, modem := range []access.Modem{{Rate: 5, Burst: 20}, {Rate: 10, Burst: 5}} {
		if _, later := hiddenLoss(modem); 100*later[Healthy] > later[Blind] {
			t.Errorf("%+v: the later verdicts that are healthy, blind and alerting are %v", modem, later)
		}
	}
}

// A member that has lost no probe sees a healthy line. Each of 11 must lose one, in turns 26 s apart, which takes 8 turns at the median.
func TestKnownIssuePartialLossOnTheStrictestModemAlertsLate(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	blind, later := hiddenLoss(access.Modem{Rate: 1, Burst: 5})
	if len(blind) < 20 || blind[10] < 3*time.Minute || blind[10] > 7*time.Minute || later[Healthy] > 0 {
		t.Errorf("the lines go blind after %v, and the later verdicts are %v", blind, later)
	}
	knownbug.Shows(t, later[Alert] == 0, "after 25 minutes of 30%% loss, %d verdicts alert", later[Alert])
}

// Beside ten such liars, a line is blind while any one member doubts it.
func TestAChanceLossOnALimitedModemIsSoonCleared(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	_, run := score(Config{Lines: linesWith(access.Modem{Rate: 10, Burst: 5}), Seats: 21, Seed: 128, Liars: Liars{Frame: true}}, 0, trained)
	if verdicts := tally(run, 30*time.Minute); 10*verdicts[Blind] > verdicts[Healthy] || verdicts[Alert] > 0 {
		t.Errorf("the verdicts that are healthy, blind and alerting are %v", verdicts)
	}
}

func TestLiarsBlindUnderOnePercentOfANetworkThroughItsLimitedModems(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lines := access.New(5*len(access.Modems), access.Mix{}, 129)
	for i := range lines {
		lines[i].Modem = access.Modems[i%len(access.Modems)]
	}
	_, run := score(Config{Lines: lines, Seats: 21, Seed: 129, Liars: Liars{Frame: true}}, 0, trained)
	verdicts := tally(run, 30*time.Minute)
	blind := access.Usual.Limited * float64(verdicts[Blind]) / float64(verdicts[Healthy]+verdicts[Blind])
	if blind > 0.01 || verdicts[Alert] > 0 {
		t.Errorf("these lines alone leave %.1f%% of a usual network blind, and have %d alerts", 100*blind, verdicts[Alert])
	}
}

func TestALimitedModemThatFlapsFastAlertsWithinTwoMinutes(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, rate := range []float64{20, 30} {
		lines := linesWith(access.Modem{Rate: rate, Burst: 5})[:10]
		Plant(lines, 123, 1, trained, Window, time.Hour, Flapping)
		for i := range lines {
			lines[i].Fault.Flap = 750 * time.Millisecond
		}
		_, run := score(Config{Lines: lines, Seats: 21, Seed: 123}, 0, trained)
		if alerted := firstOf(run, Alert, 2*time.Minute); len(alerted) < len(lines) {
			t.Errorf("%g answers a second: the lines alert after %v", rate, alerted)
		}
	}
}

func TestAVeryStrictModemWhoseLimitIsOverstatedDoesNotLookDead(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, modem := range []access.Modem{{Rate: 1, Burst: 5}, {Rate: 2, Burst: 5}, {Rate: 5, Burst: 20}} {
		for _, seats := range []int{7, 21} {
			if alerts := overstated(seats, modem, 0); alerts > 0 {
				t.Errorf("%d seats, %+v: %d alerts on healthy lines", seats, modem, alerts)
			}
		}
	}
}

// Nothing warns the members: there is no outage and no new address. In the ten seconds
// that a dead line takes, such a modem has too few answers for most of them to get one.
func TestKnownIssueAModemThatTurnsVeryStrictUnnoticedCanLookDead(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lines := linesWith(access.Modem{})
	_, run := score(Config{Lines: lines, Seats: 21, Seed: 121}, 0, 5*time.Minute)
	for i := range lines {
		lines[i].Modem = access.Modem{Rate: 1, Burst: 5}
	}
	goDown(run, 4*time.Second)
	alerts := tally(run, 3*time.Minute)[Alert]
	if later := tally(run, 12*time.Minute)[Alert]; later > 0 || alerts > 4*len(lines) {
		t.Errorf("%d alerts come within three minutes of the burst, and %d later", alerts, later)
	}
	knownbug.Shows(t, alerts > 0, "%d alerts on healthy lines", alerts)
}

// The members' own checks compete with the flood for the modem's answers.
func TestOneMemberThatPingsAsFastAsATrainRaisesNoAlert(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := uint64(5001); seed <= 5020; seed++ {
		lines := linesWith(access.Modem{Rate: 1, Burst: 5})
		if s, _ := score(Config{Lines: lines, Seats: 5, Seed: seed, Liars: Liars{Ping: 25, From: 5 * time.Minute}}, 0, 20*time.Minute); s.False > 0 {
			t.Errorf("seed %d: %d alerts on healthy lines", seed, s.False)
		}
	}
}

func TestAnOutageOfTwelveTurnsAlertsUnderALowStatedLimit(t *testing.T) {
	t.Parallel()
	for seats, lasts := range map[int]time.Duration{3: 44 * time.Second, 5: 74 * time.Second, 7: 103 * time.Second} {
		_, run := score(Config{Lines: linesWith(access.Modem{Rate: 1, Burst: 5}), Seats: seats, Seed: 160, StateLimits: true}, 0, 5*time.Minute)
		goDown(run, lasts)
		if alerted := len(firstOf(run, Alert, 3*time.Minute)); alerted < len(run.Lines) {
			t.Errorf("%d seats: %d lines alert", seats, alerted)
		}
	}
}

// periodicRun returns a run in which modems that count their answers over some seconds have just begun a minute of loss.
func periodicRun(seats int, rate, answers float64) *Committee {
	lines, from := linesWith(access.Modem{Rate: rate, Burst: answers, Periodic: true}), time.Duration(seats+4)*time.Minute
	for i := range lines {
		lines[i].Fault = access.Fault{From: from, Until: from + time.Minute, Loss: 0.4}
	}
	_, run := score(Config{Lines: lines, Seats: seats, Seed: 161}, 0, from)
	return run
}

// Fast probes alone leave such a modem blind at times.
func TestEscortsDoNotKeepAPeriodicModemBlind(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, seats := range []int{3, 7} {
		for _, answers := range []float64{4, 10} {
			run := periodicRun(seats, 2, answers)
			tally(run, 15*time.Minute)
			if verdicts := tally(run, 5*time.Minute); 10*verdicts[Blind] > verdicts[Healthy] || verdicts[Alert] > 0 {
				t.Errorf("%d seats, %g answers a period: the verdicts that are healthy, blind and alerting are %v", seats, answers, verdicts)
			}
		}
	}
}

// With a stated limit, a flood this small alerts on only a quarter of the seeds.
func TestKnownIssueAFloodOfPingsMakesALimitedModemLookDead(t *testing.T) {
	t.Parallel()
	for stated, flood := range map[bool]float64{false: 100, true: 4} {
		lines := linesWith(access.Modem{Rate: 1, Burst: 5})
		s, _ := score(Config{Lines: lines, Seats: 5, Seed: 5013, StateLimits: stated, Liars: Liars{Ping: flood, From: 5 * time.Minute}}, 0, 20*time.Minute)
		knownbug.Shows(t, s.False > 0, "%g pings a second: %d alerts on healthy lines", flood, s.False)
	}
}

// A dead line must alert once a majority have had no answer to enough pings, whatever the others say. A flood can give them the same input.
// That is a matter of chance, so only floods that alerted on none of 100 seeds are required to raise no alert.
func TestLimitAFloodedModemAlertsOnlyWhileMostMembersHearNothing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const check, turns = 400, 6 // the fewest lost pings for a dead line, with a measured limit and with a stated one
	for _, c := range []struct {
		flood  float64
		needed int
		seed   uint64
		alerts bool
	}{
		{10, check, 120, false}, {25, check, 5013, false}, {100, check, 120, true}, {1000, check, 120, true},
		{2, turns, 120, false}, {4, turns, 5013, true}, {25, turns, 120, true},
	} {
		lines := linesWith(access.Modem{Rate: 1, Burst: 5})
		run, alerts := New(Config{Lines: lines, Seats: 5, Seed: c.seed, StateLimits: c.needed == turns, Liars: Liars{Ping: c.flood, From: 5 * time.Minute}}), 0
		// An answer counts two seconds after its probe, so a silence in the window before may still stand.
		var before [5][20]int
		for run.Now < 20*time.Minute {
			for line, verdict := range run.Next() {
				deaf := 0
				for i, m := range run.members {
					if max(before[i][line], m.longest[line]) >= c.needed {
						deaf++
					}
					before[i][line], m.longest[line] = m.longest[line], m.unheard[line]
				}
				if verdict != Alert {
					continue
				}
				if alerts++; 2*deaf < run.Seats {
					t.Fatalf("%g pings a second: line %d alerts at %v, though only %d members hear nothing", c.flood, line, run.Now, deaf)
				}
			}
		}
		if (alerts > 0) != c.alerts {
			t.Errorf("%g pings a second: %d alerts", c.flood, alerts)
		}
	}
}
