package committee

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/lab/probing/access"
)

// tally runs on for some time, and counts the verdicts.
func tally(run *Committee, length time.Duration) (verdicts [Alert + 1]int) {
	for range length / Window {
		for _, verdict := range run.Next() {
			verdicts[verdict]++
		}
	}
	return verdicts
}

// repeat gives each line a fault in every period, so many times, and counts the verdicts of the last.
func repeat(config Config, fault access.Fault, period time.Duration, times int) (verdicts [Alert + 1]int) {
	_, run := score(config, 0, trained)
	for range times {
		for i := range config.Lines {
			f := fault
			f.From = run.Now + time.Duration(i)*time.Second/2
			f.Until += f.From
			config.Lines[i].Fault = f
		}
		verdicts = tally(run, period)
	}
	return verdicts
}

// There a silence counts only as far as it outlasts the recent losses, and the earlier outages are among those.
func TestKnownIssueRepeatedOutagesOfALimitedModemDoNotAlert(t *testing.T) {
	t.Parallel()
	config := Config{Lines: linesWith(access.Modem{Rate: 5, Burst: 20}), Seats: 21, Seed: 125}
	verdicts := repeat(config, access.Fault{Until: 90 * time.Second, Loss: 1}, 200*time.Second, 8)
	knownbug.Shows(t, verdicts[Alert] == 0, "down for 90 s in every 200: the verdicts that are healthy, blind and alerting are %v", verdicts)
}

func TestKnownIssueALimitedModemIsHealthyBetweenItsOutages(t *testing.T) {
	t.Parallel()
	config := Config{Lines: linesWith(access.Modem{Rate: 5, Burst: 20}), Seats: 3, Seed: 125}
	verdicts := repeat(config, access.Fault{Until: 40 * time.Second, Loss: 1}, 2*time.Minute, 10)
	knownbug.Shows(t, verdicts[Healthy] > 0, "down for 40 s in every 120: the verdicts that are healthy, blind and alerting are %v", verdicts)
}

// Each member needs dozens of probes to doubt the line, and has a turn every 26 s.
func TestKnownIssueLossOnALimitedModemIsHealthyForMinutes(t *testing.T) {
	t.Parallel()
	config := Config{Lines: linesWith(access.Modem{Rate: 1, Burst: 5}), Seats: 21, Seed: 126}
	Plant(config.Lines, 126, 1, trained, 0, time.Hour, Lossy)
	_, run := score(config, 0, trained+10*time.Minute)
	healthy := tally(run, Window)[Healthy]
	knownbug.Shows(t, healthy > 0, "%d of 20 lines are healthy after ten minutes of 30%% loss", healthy)
}

// The queue is never full for the 90 s that are allowed. But it empties between two turns of some members, and beside liars one is enough.
func TestKnownIssueTwoSwellsOfAQueueAreTakenForOne(t *testing.T) {
	t.Parallel()
	alerts := func(liars Liars) (alerts int) {
		lines := linesWith(access.Modem{})
		_, run := score(Config{Lines: lines, Seats: 21, Seed: 127, Liars: liars}, 0, trained)
		for _, lasts := range []time.Duration{20 * time.Second, 80 * time.Second} {
			for i := range lines {
				lines[i].Fault = access.Fault{From: run.Now, Until: run.Now + lasts, Delay: 100 * time.Millisecond}
			}
			alerts += tally(run, lasts+20*time.Second)[Alert]
		}
		return alerts
	}
	if honest := alerts(Liars{}); honest > 0 {
		t.Errorf("%d alerts with no liar", honest)
	}
	framed := alerts(Liars{Frame: true})
	knownbug.Shows(t, framed > 0, "%d alerts on healthy lines", framed)
}

// Volleys that run into the next outage look like the modem's limit, so the line's losses are excused at first.
func TestKnownIssueALimitedModemThatFlapsFastAlertsMinutesLate(t *testing.T) {
	t.Parallel()
	for _, rate := range []float64{20, 30} {
		lines := linesWith(access.Modem{Rate: rate, Burst: 5})[:10]
		Plant(lines, 123, 1, trained, Window, time.Hour, Flapping)
		for i := range lines {
			lines[i].Fault.Flap = 750 * time.Millisecond
		}
		_, run := score(Config{Lines: lines, Seats: 21, Seed: 123}, 0, trained)
		alerted := map[int]bool{}
		for run.Now < trained+2*time.Minute {
			for line, verdict := range run.Next() {
				if verdict == Alert {
					alerted[line] = true
				}
			}
		}
		knownbug.Shows(t, len(alerted) < len(lines), "%g answers a second: %d of %d lines have alerted after two minutes", rate, len(alerted), len(lines))
	}
}
