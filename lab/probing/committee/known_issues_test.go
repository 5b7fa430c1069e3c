package committee

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/lab/probing/access"
)

func linesWith(modem access.Modem) []access.Line {
	lines := access.New(20, access.Mix{}, 120)
	for i := range lines {
		lines[i].Modem = modem
	}
	return lines
}

// A short burst of loss makes the committee speed up, and the limit does the rest.
func TestKnownIssueAModemWithALowerLimitThanIsBelievedAlertsUntilItsNextTrains(t *testing.T) {
	t.Parallel()
	const burst = 5 * time.Minute
	for name, c := range map[string]struct {
		before, after access.Modem
		stated        float64
	}{
		"swapped":          {after: access.Modem{Rate: 1, Burst: 5}},
		"stated too high":  {access.Modem{Rate: 1, Burst: 5}, access.Modem{Rate: 1, Burst: 5}, 100},
		"saves up answers": {access.Modem{Rate: 1, Burst: 200}, access.Modem{Rate: 1, Burst: 200}, 0},
	} {
		lines := linesWith(c.before)
		Plant(lines, 120, 1, burst, time.Minute, 4*time.Second, Dead)
		run, alerts := New(Config{Lines: lines, Seats: 3, Seed: 120, Test: detect.Config{PingLimit: c.stated}}), 0
		for run.Now < 30*time.Minute {
			for i, verdict := range run.Next() {
				if run.Now == burst {
					lines[i].Modem = c.after
				}
				if verdict == Alert {
					alerts++
				}
			}
		}
		knownbug.Shows(t, alerts > 0, "%s: %d alerts on healthy lines", name, alerts)
	}
}

// Collectors of 0.4.0 are such members too.
func TestKnownIssueMembersAtAFixedRateTakeTheOthersTrainsForAFault(t *testing.T) {
	t.Parallel()
	config := Config{Lines: linesWith(access.Modem{Rate: 15, Burst: 5}), Seats: 21, Seed: 120, Every: time.Second, Budgeted: 10}
	s, _ := score(config, 0, 15*time.Minute)
	knownbug.Shows(t, s.False > 0, "%d alerts on healthy lines", s.False)
}

func TestKnownIssueAFloodOfPingsMakesALimitedModemLookDead(t *testing.T) {
	t.Parallel()
	s, _ := score(Config{Lines: linesWith(access.Modem{Rate: 1, Burst: 5}), Seats: 5, Seed: 120, Liars: Liars{Ping: 100, From: 5 * time.Minute}}, 0, 20*time.Minute)
	knownbug.Shows(t, s.False > 0, "%d alerts on healthy lines", s.False)
}

// Its trains give what those of a limited modem would, which a liar pings.
func TestKnownIssueALineThatLosesMostProbesFromTheStartIsBlind(t *testing.T) {
	t.Parallel()
	lines := linesWith(access.Modem{})
	for i := range lines {
		lines[i].Fault = access.Fault{Until: time.Hour, Loss: 0.65}
	}
	s, _ := score(Config{Lines: lines, Seats: 7, Seed: 120}, 10*time.Minute, 20*time.Minute)
	knownbug.Shows(t, 2*s.Alerts < s.Windows*len(lines), "%d of %d verdicts alert", s.Alerts, s.Windows*len(lines))
}
