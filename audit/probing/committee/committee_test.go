package committee

import (
	"math"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// trained is when every one of 21 members has had its trains.
const trained = 25 * time.Minute

func score(config Config, from, until time.Duration) (*Score, *Committee) {
	run, s := New(config), &Score{Lines: config.Lines, From: from}
	for run.Now < until {
		verdicts := run.Next()
		s.Add(run.Now, 0, verdicts)
	}
	return s, run
}

func TestAHealthyNetworkGetsAProbeASecondAndNoAlert(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lines := access.New(600, access.Usual, 101)
	Plant(lines, 101, 0.03, trained/2, time.Minute, 24*time.Hour, Dead)
	s, _ := score(Config{Lines: lines, Seats: 21, Seed: 101}, trained, trained+time.Hour)
	if load, dead := s.Load(Well), s.Load(s.LongDead); load.Mean() > 1 || load.Quantile(0.99) > 2 || dead.Quantile(1) > 1 || len(dead) < 20 {
		t.Errorf("a healthy line gets %.2f probes a second, or %.2f at p99, and %d dead ones up to %.2f", load.Mean(), load.Quantile(0.99), len(dead), dead.Quantile(1))
	}
	if s.False > 0 || 100*s.Blind > s.Healthy {
		t.Errorf("%d false alerts, and %d of %d healthy lines blind", s.False, s.Blind, s.Healthy)
	}
}

func TestNoModemsLimitRaisesAnAlertEvenWhileItIsMeasured(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, seats := range []int{1, 2, 3, 5, 21, 31} {
		lines := access.New(120, access.Mix{Queued: 1.0 / 3}, 102)
		modems := append([]access.Modem{{Rate: 1, Burst: 1}, {Rate: 1, Burst: 60}, {Rate: 2, Burst: 5}, {Rate: 20, Burst: 20}}, access.Modems...)
		for i := range lines {
			lines[i].Modem = modems[i%len(modems)]
		}
		if s, _ := score(Config{Lines: lines, Seats: seats, Seed: 102}, 0, time.Hour); s.False > 0 || 20*s.Blind > s.Healthy {
			t.Errorf("%d seats: %d false alerts on %v, and %d of %d blind", seats, s.False, s.FalseLines, s.Blind, s.Healthy)
		}
	}
}

func TestFaultsAreFoundAmongNoisyLinesAndEndWithTheirRepair(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seats, from := range map[int]time.Duration{3: 5 * time.Minute, 21: trained} {
		lines := access.New(500, access.Usual, 103)
		Plant(lines, 103, 0.08, from, 5*time.Minute, 8*time.Minute, Dead, Flapping, Lossy, Slow)
		s, _ := score(Config{Lines: lines, Seats: seats, Seed: 103}, from, from+20*time.Minute)
		for kind, most := range map[Kind][2]float64{Dead: {20, 30}, Flapping: {20, 60}, Lossy: {75, 150}, Slow: {120, 150}} {
			if found := s.Found(kind, 0); !(found.Quantile(0.5) <= most[0] && found.Quantile(1) <= most[1]) {
				t.Errorf("%d seats, %s: found after %.0f s", seats, kind, found)
			}
		}
		for _, limit := range []float64{1, 5, 10} {
			if found := s.Found(Dead, limit); math.IsInf(found.Quantile(1), 1) {
				t.Errorf("%d seats: dead lines with a limit of %g are found after %.0f s", seats, limit, found)
			}
		}
		if s.FDP() > 0.01 {
			t.Errorf("%d seats: the mean FDP is %.3f", seats, s.FDP())
		}
	}
}

func TestNoWindowCallsALineHealthy30SecondsAfterItDied(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []Config{{}, {NoTips: true}, {NoTips: true, Liars: Liars{Hide: true}}, {Liars: Liars{Hide: true, Tip: true}}} {
		c.Lines, c.Seats, c.Seed = access.New(300, access.Mix{Limited: 0.4, Queued: 1.0 / 3}, 104), 21, 104
		Plant(c.Lines, 104, 0.7, time.Minute, trained, time.Hour, Dead) // Some die before their modems are known.
		s, _ := score(c, 0, trained+10*time.Minute)
		if found := s.Found(Dead, 0); s.AllClear > 0 || math.IsInf(found.Quantile(1), 1) || len(found) < 100 {
			t.Errorf("%+v, no tips %v: %d windows call a dead line healthy, and the last of %d is found after %.0f s", c.Liars, c.NoTips, s.AllClear, len(found), found.Quantile(1))
		}
	}
}

func TestAStatedLimitIsNeverPassed(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lines := access.New(90, access.Mix{}, 108)
	for i := range lines {
		lines[i].Modem = access.Modem{Rate: []float64{0.5, 2, 10}[i%3], Burst: 2}
	}
	Plant(lines, 108, 0.4, time.Minute, time.Minute, 10*time.Minute, Dead, Lossy)
	run := New(Config{Lines: lines, Seats: 21, Seed: 108, StateLimits: true, Liars: Liars{Tip: true}})
	for run.Now < 15*time.Minute {
		run.Next()
		for i := range lines {
			if l := &lines[i]; float64(l.Pings) > l.Modem.Rate*Window.Seconds()+2 {
				t.Fatalf("at %v a modem with a limit of %g got %d probes in a window", run.Now, l.Modem.Rate, l.Pings)
			}
			lines[i].Pings = 0
		}
	}
}

func TestAnAddedLineIsJudgedAsSoonAsAnOldOneAfterAMinute(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lines := access.New(100, access.Usual, 115)
	Plant(lines, 115, 0.25, time.Minute, Window, time.Hour, Dead, Lossy, Slow)
	s, _ := score(Config{Lines: lines, Seats: 21, Seed: 115}, 0, 6*time.Minute)
	for kind, most := range map[Kind]float64{Dead: 30, Lossy: 150, Slow: 150} {
		if found := s.Found(kind, 0); !(found.Quantile(1) <= most) || s.False > 0 {
			t.Errorf("%s: found after %.0f s, with %d false alerts", kind, found, s.False)
		}
	}
}

func TestANewcomerLearnsItsLinesDelaysInMinutes(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	if _, run := score(Config{Lines: access.New(200, access.Mix{Queued: 1.0 / 3}, 116), Seats: 21, Seed: 116, Coming: true}, 0, 7*time.Minute); run.Warm() < 0.9 {
		t.Errorf("it has learnt %.0f%%", 100*run.Warm())
	}
}

// tally runs on for some time, and counts the verdicts.
func tally(run *Committee, length time.Duration) (verdicts [Alert + 1]int) {
	for range length / Window {
		for _, verdict := range run.Next() {
			verdicts[verdict]++
		}
	}
	return verdicts
}
