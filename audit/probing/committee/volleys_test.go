package committee

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// busiest runs on for some time. It returns the most pings a second that a line got in half a minute, and the last verdicts.
func busiest(run *Committee, length time.Duration) (most float64, verdicts []Verdict) {
	const span = 3 * Window
	counts := make([][]int, len(run.Lines)) // by line, the total at each close
	for range length / Window {
		verdicts = run.Next()
		for i := range run.Lines {
			counts[i] = append(counts[i], run.Lines[i].Pings)
			before := 0
			if at := len(counts[i]) - 1 - int(span/Window); at >= 0 {
				before = counts[i][at]
			}
			most = max(most, float64(run.Lines[i].Pings-before)/span.Seconds())
		}
	}
	return most, verdicts
}

func TestChecksOfAStatedLimitKeepWithinItAndLossStillAlerts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const onset = 2 * time.Minute
	faults := []access.Fault{{Loss: 0.05}, {Loss: 0.3}, {Loss: 0.8}, {Loss: 1, Flap: 750 * time.Millisecond}}
	for _, c := range []struct {
		seats int
		limit float64
	}{{21, 12.5}, {21, 25}, {21, 50}, {7, 15}, {3, 20}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			lines := linesWith(access.Modem{Rate: c.limit, Burst: 5})
			for i := range lines {
				lines[i].Fault = faults[i%len(faults)]
				lines[i].Fault.From, lines[i].Fault.Until = onset, math.MaxInt64
			}
			most, verdicts := busiest(New(Config{Lines: lines, Seats: c.seats, Seed: 3, StateLimits: true}), onset+5*time.Minute)
			if most > c.limit {
				t.Errorf("a modem got %.1f pings a second", most)
			}
			for i, verdict := range verdicts {
				if fault := lines[i].Fault; fault.Loss >= 0.3 && verdict != Alert {
					t.Errorf("after five minutes of %+v, the verdict is %v", fault, verdict)
				}
			}
		})
	}
}

// Members rest before their volleys, which lets such a modem save up answers. Those must not pass for a high limit.
func TestSmallChecksTakeNoSavedAnswersForAHighLimit(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for limit, modem := range map[float64]access.Modem{12.5: {Rate: 5, Burst: 20}, 15: {Rate: 10, Burst: 5}, 25: {Rate: 10, Burst: 20}} {
		_, run := score(Config{Lines: linesWith(modem), Seats: 21, Seed: 164, Test: detect.Config{PingLimit: limit}}, 0, time.Minute)
		goDown(run, 4*time.Second)
		if alerts := tally(run, 10*time.Minute)[Alert]; alerts > 0 {
			t.Errorf("%+v, stated as %g: %d alerts on healthy lines", modem, limit, alerts)
		}
	}
}

// A member that rests after its check has passed overlooks the next outage. Beside ten hiders, one such member passes the line.
func TestAFlappingLineWithAStatedLimitSeldomReadsHealthyBesideHiders(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, limit := range []float64{25, 1000} {
		lines := linesWith(access.Modem{Rate: limit, Burst: 5})
		Plant(lines, 165, 1, 2*time.Minute, time.Minute, time.Hour, Flapping)
		s, _ := score(Config{Lines: lines, Seats: 21, Seed: 165, Liars: Liars{Hide: true}, StateLimits: true}, 0, 12*time.Minute)
		if found := s.Since[Healthy] + s.Since[Blind] + s.Since[Alert]; found == 0 || 8*s.Since[Healthy] > found {
			t.Errorf("a limit of %g: %d of %d windows read healthy after the first alert", limit, s.Since[Healthy], found)
		}
	}
}

// A modem that saves few answers loses some of each volley. The member that finds the repair must still tip the others.
func TestADeadLinesAlertEndsWithItsRepairUnderAStatedLimit(t *testing.T) {
	t.Parallel()
	for _, limit := range []float64{25, 1000} {
		lines := linesWith(access.Modem{Rate: limit, Burst: 5})
		Plant(lines, 166, 1, time.Minute, time.Minute, 2*time.Minute, Dead)
		s, _ := score(Config{Lines: lines, Seats: 21, Seed: 166, StateLimits: true}, 0, 5*time.Minute)
		if lingers := s.Lingers(Dead, limit).Quantile(0.9); lingers > 7 {
			t.Errorf("a limit of %g: alerts outlast their repairs by up to %.0f s", limit, lingers)
		}
	}
}

// afterLoss returns the verdicts on lines that have had 30% loss, for a quarter of an hour from a minute after their repair.
func afterLoss(stated float64, modem access.Modem, liars Liars) [Alert + 1]int {
	return tally(repairedRun(stated, modem, liars), 15*time.Minute)
}

// repairedRun returns a run whose lines had 30% loss until a minute ago.
func repairedRun(stated float64, modem access.Modem, liars Liars) *Committee {
	const repair = 5 * time.Minute
	lines := linesWith(modem)
	harm(lines, access.Fault{From: time.Minute, Until: repair, Loss: 0.3})
	_, run := score(Config{Lines: lines, Seats: 21, Seed: 167, Liars: liars, Test: detect.Config{PingLimit: stated}}, 0, repair+time.Minute)
	return run
}

// The volleys' own loss can still bring a stray alert before the members settle.
func TestChecksOfALowStatedLimitKeepNoRepairedLineAlerting(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, modem := range []access.Modem{{Rate: 12.5, Burst: 5}, {Rate: 12.5, Burst: 10}, {Rate: 16, Burst: 5}} {
		if v := afterLoss(modem.Rate, modem, Liars{}); 200*v[Alert] > v[Healthy] || v[Blind] > v[Healthy] {
			t.Errorf("%+v: %d alerts, and %d blind verdicts for %d healthy ones", modem, v[Alert], v[Blind], v[Healthy])
		}
	}
}

// Beside ten framers one honest member makes an alert, and the volleys that the loss had called for still cost it some probes.
func TestKnownIssueARepairedLineWithALowStatedLimitAlertsBesideFramers(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	run := repairedRun(12.5, access.Modem{Rate: 12.5, Burst: 5}, Liars{Frame: true})
	alerts := tally(run, 2*time.Minute)[Alert]
	if later := tally(run, 30*time.Minute)[Alert]; later > 0 {
		t.Errorf("%d alerts come over three minutes after the repair", later)
	}
	knownbug.Shows(t, alerts > 0, "%d alerts on repaired lines", alerts)
}

// Small volleys pass while the line itself loses pings. Each member then needs several turns to lose its belief in the limit.
func TestKnownIssueAnAlertOutlastsItsLossUnderALimitThatIsStatedTooHigh(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	alerts := afterLoss(12.5, access.Modem{Rate: 5, Burst: 20}, Liars{})[Alert]
	knownbug.Shows(t, alerts > 0, "%d alerts on repaired lines", alerts)
}
