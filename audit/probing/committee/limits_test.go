package committee

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func linesWith(modem access.Modem) []access.Line {
	lines := access.New(20, access.Mix{}, 120)
	for i := range lines {
		lines[i].Modem = modem
	}
	return lines
}

// A short burst of loss makes the committee speed up, and the limit does the rest.
func TestAModemWithALowerLimitThanIsBelievedRaisesNoAlert(t *testing.T) {
	lengthy.Test(t)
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
		if alerts > 0 {
			t.Errorf("%s: %d alerts on healthy lines", name, alerts)
		}
	}
}

// overstated scores healthy lines whose stated limit is far too high, and which lose every ping for 4 s.
func overstated(seats int, modem access.Modem, from time.Duration) (alerts int) {
	lines := linesWith(modem)
	Plant(lines, 121, 1, 30*time.Second, 30*time.Second, 4*time.Second, Dead)
	s, _ := score(Config{Lines: lines, Seats: seats, Seed: 121, Test: detect.Config{PingLimit: 100}}, from, 15*time.Minute)
	return s.Alerts
}

func TestPartialLossThatALargeCommitteeCausesRaisesNoAlert(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, modem := range []access.Modem{{Rate: 10, Burst: 5}, {Rate: 10, Burst: 50}, {Rate: 15, Burst: 5}} {
		if alerts := overstated(21, modem, 0); alerts > 0 {
			t.Errorf("%+v: %d alerts on healthy lines", modem, alerts)
		}
	}
}

func TestMembersAtAFixedRateTakeNoTrainForAFaultAndStillFindLoss(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []struct {
		seats int
		every time.Duration
		rate  float64
	}{{21, time.Second, 15}, {21, 5 * time.Second, 5}, {7, time.Second, 6}, {3, time.Second, 5}, {3, 200 * time.Millisecond, 15}} {
		lines := linesWith(access.Modem{Rate: c.rate, Burst: 5})
		for i := range 5 {
			lines[i].Modem, lines[i].Fault = access.Modem{}, access.Fault{From: time.Minute, Until: time.Hour, Loss: 0.3}
		}
		s, _ := score(Config{Lines: lines, Seats: c.seats, Seed: 120, Every: c.every, Budgeted: c.seats / 2}, 0, 15*time.Minute)
		if found := s.Found(Lossy, 0); s.False > 0 || found.Quantile(1) > 100*max(c.every.Seconds(), 1) {
			t.Errorf("%+v: %d alerts on healthy lines, and 30%% loss is found after %.0f s", c, s.False, found)
		}
	}
}

// Many volleys run into the next outage, and such a modem cannot give all their answers before it.
func TestALineThatFlapsFastAlertsThoughItsModemHasFewAnswersToSpare(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, rate := range []float64{20, 30} {
		lines := linesWith(access.Modem{Rate: rate, Burst: 5})[:10]
		Plant(lines, 123, 1, trained, Window, time.Hour, Flapping)
		for i := range lines {
			lines[i].Fault.Flap = 750 * time.Millisecond
		}
		s, _ := score(Config{Lines: lines, Seats: 21, Seed: 123}, trained+10*time.Minute, trained+30*time.Minute)
		if 100*s.Alerts < 99*s.Windows*len(lines) {
			t.Errorf("%g answers a second: %d of %d verdicts alert", rate, s.Alerts, s.Windows*len(lines))
		}
	}
}

func TestALineThatIsLossyWhenItIsAddedAlertsInMinutes(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, seats := range []int{7, 21} {
		lines := linesWith(access.Modem{})
		Plant(lines, 124, 1, 0, 0, time.Hour, Lossy)
		if s, _ := score(Config{Lines: lines, Seats: seats, Seed: 124}, 150*time.Second, 5*time.Minute); s.Alerts < s.Windows*len(lines) {
			t.Errorf("%d seats: %d of %d verdicts alert", seats, s.Alerts, s.Windows*len(lines))
		}
	}
}

func TestALineThatLosesMostProbesFromTheStartAlerts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, seats := range []int{3, 7} {
		lines := linesWith(access.Modem{})
		for i := range lines {
			lines[i].Fault = access.Fault{Until: time.Hour, Loss: []float64{0.5, 0.65, 0.8, 0.9}[i%4]}
		}
		s, _ := score(Config{Lines: lines, Seats: seats, Seed: 120}, 10*time.Minute, 20*time.Minute)
		if 100*s.Alerts < 99*s.Windows*len(lines) {
			t.Errorf("%d seats: %d of %d verdicts alert", seats, s.Alerts, s.Windows*len(lines))
		}
	}
}

func TestALineThatKeepsHavingOutagesIsNotHealthyBetweenThem(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const period, outages = 70 * time.Second, 20
	for _, seats := range []int{3, 21} {
		lines := linesWith(access.Modem{})
		run, healthy, atLast := New(Config{Lines: lines, Seats: seats, Seed: 122, StateLimits: true}), 0, []Verdict{}
		for run.Now < 2*outages*period {
			for i := 0; i < len(lines) && run.Now%period == 0 && run.Now < outages*period; i++ {
				from := run.Now + 40*time.Second + time.Duration(i)*time.Second/2
				lines[i].Fault = access.Fault{From: from, Until: from + 15*time.Second, Loss: 1}
			}
			atLast = run.Next()
			for _, verdict := range atLast {
				if verdict == Healthy && run.Now > 4*period && run.Now < outages*period {
					healthy++
				}
			}
		}
		if healthy > 0 || slices.Max(atLast) != Healthy {
			t.Errorf("%d seats: %d verdicts between outages are healthy, and long after the last they are %v", seats, healthy, atLast)
		}
	}
}
