//go:build integration

package committee

import (
	"math"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/probe"
)

func TestLiarsTipsAddUnderHalfToTheLoadAndRaiseNoAlert(t *testing.T) {
	t.Parallel()
	load := func(liars Liars) float64 {
		lines := access.New(200, access.Mix{Limited: 0.5, Queued: 1.0 / 3}, 105)
		s, _ := score(Config{Lines: lines, Seats: 21, Seed: 105, Liars: liars}, trained, trained+time.Hour)
		if s.False > 0 {
			t.Errorf("%+v: %d false alerts", liars, s.False)
		}
		return s.Load(func(l *access.Line) bool { return l.Modem.Rate == 0 }).Mean()
	}
	honest := load(Liars{})
	for _, timed := range []bool{false, true} {
		if lied := load(Liars{Tip: true, Timed: timed, Frame: true, From: trained}); lied > 1.5*honest || lied < 1.1*honest {
			t.Errorf("timed %v: liars bring the load from %.2f to %.2f", timed, honest, lied)
		}
	}
}

func TestAStormKeepsTheRateBoundedAndBlindsNoOtherLine(t *testing.T) {
	t.Parallel()
	const onset = 2 * time.Minute
	lines := access.New(3500, access.Mix{Queued: 1.0 / 3}, 107)
	Plant(lines, 107, 0.9, onset, time.Millisecond, 2*time.Minute, Dead)
	s, run := score(Config{Lines: lines, Seats: 21, Seed: 107, StateLimits: true}, onset, onset+3*time.Minute)
	if rate := float64(run.Busiest) / Window.Seconds(); rate > 2200 || 100*s.Blind > s.Healthy || s.AllClear > 0 || s.Found(Dead, 0).Quantile(1) > 60 {
		t.Errorf("%.0f probes a second, %d of %d other lines blind, %d dead ones healthy, the last found after %.0f s", rate, s.Blind, s.Healthy, s.AllClear, s.Found(Dead, 0).Quantile(1))
	}
}

func TestTipsThatLiarsTimeToBurstsGiveNoMoreEvidenceThanChance(t *testing.T) {
	t.Parallel()
	told, trusting := &Tails{}, &Tails{Trusting: true}
	score(Config{
		Lines: access.New(600, access.Mix{Stated: true}, 109), Seats: 21, Seed: 109, StateLimits: true, Liars: Liars{Tip: true, Timed: true},
		OnProbe: func(seat int, r probe.Result) { told.Add(seat, r); trusting.Add(seat, r) },
	}, 0, 30*time.Minute)
	// The three kinds of fault that are looked for each have this chance.
	for power := 2; power <= 5; power++ {
		if most := 3 * float64(told.Probes) / math.Pow10(power); float64(told.Past[power]) > most {
			t.Errorf("%d probes gave odds of 1e%d, where chance gives %.0f", told.Past[power], power, most)
		}
	}
	if 2*trusting.Past[2] < 3*told.Past[2] {
		t.Errorf("the liars' timing has no effect: %v, and %v if it is ignored", told.Past, trusting.Past)
	}
}

func TestTheAlertsOfAModemThatIsSwappedForAStricterOneEnd(t *testing.T) {
	t.Parallel()
	lines := access.New(60, access.Mix{Queued: 1.0 / 3}, 110)
	Plant(lines, 110, 1, trained, time.Millisecond, time.Minute, Dead)
	run, alerts := New(Config{Lines: lines, Seats: 21, Seed: 110}), map[time.Duration]int{}
	for run.Now < trained+3*time.Hour {
		for i := 0; i < len(lines) && run.Now == trained; i++ {
			lines[i].Modem = access.Modems[i%len(access.Modems)]
		}
		for _, verdict := range run.Next() {
			if verdict == Alert && run.Now > trained+settling {
				alerts[(run.Now-trained)/time.Hour]++
			}
		}
	}
	if 100*(alerts[1]+alerts[2]) > len(lines)*int(2*time.Hour/Window) {
		t.Errorf("alerts in each hour after the swap: %v", alerts)
	}
	t.Log(alerts)
}

func TestALiarThatPingsALimitedModemRaisesNoAlert(t *testing.T) {
	t.Parallel()
	for _, modem := range access.Modems[1:] {
		lines := access.New(40, access.Mix{}, 106)
		for i := range lines {
			lines[i].Modem = modem
		}
		s, _ := score(Config{Lines: lines, Seats: 21, Seed: 106, Liars: Liars{Tip: true, Ping: 4 * modem.Rate, From: trained}}, trained, trained+30*time.Minute)
		if s.False > 0 || 2*s.Blind < s.Healthy {
			t.Errorf("%+v: %d false alerts, and %d of %d blind", modem, s.False, s.Blind, s.Healthy)
		}
	}
}

func TestHeavyLossIsNotTakenForALimit(t *testing.T) {
	t.Parallel()
	lines := access.New(90, access.Mix{}, 111)
	Plant(lines, 111, 1, trained, time.Minute, 24*time.Hour, Lossy)
	for i := range lines {
		lines[i].Fault.Loss = []float64{0.5, 0.75, 0.9}[i%3]
	}
	if s, _ := score(Config{Lines: lines, Seats: 21, Seed: 111}, trained, trained+time.Hour); 1000*(s.Since[Blind]+s.Since[Healthy]) > s.Since[Alert] || s.Since[Alert] < 30_000 {
		t.Errorf("windows that are healthy, blind and alerting: %v", s.Since)
	}
}

func TestAStatedLimitThatIsTooHighFeedsNoLastingAlertOrBlindness(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		seats          int
		stated, answer float64
	}{{3, 100, 2}, {7, 100, 2}, {21, 100, 5}, {3, 5, 1}, {7, 5, 1}} {
		lines := access.New(30, access.Mix{}, 112)
		for i := range lines {
			lines[i].Modem = access.Modem{Rate: c.answer, Burst: 2}
		}
		Plant(lines, 112, 1, time.Minute, time.Minute, 4*time.Second, Dead)
		s, _ := score(Config{Lines: lines, Seats: c.seats, Seed: 112, Test: detect.Config{PingLimit: c.stated}}, 2*time.Hour, 3*time.Hour)
		if 50*s.False > s.Healthy || 4*s.Blind > s.Healthy {
			t.Errorf("%+v: in the third hour, of %d verdicts %d alert and %d are blind", c, s.Healthy, s.False, s.Blind)
		}
		t.Log(c, s.False, s.Blind, s.Healthy)
	}
}

func TestAFlappingLineAlertsThoughItIsNewAndGetsEverFewerTrains(t *testing.T) {
	t.Parallel()
	for _, seats := range []int{3, 7, 21} {
		lines := access.New(30, access.Mix{}, 113)
		Plant(lines, 113, 1, 20*time.Second, 30*time.Second, 24*time.Hour, Flapping)
		run, alerted := New(Config{Lines: lines, Seats: seats, Seed: 113}), map[int]bool{}
		for run.Now < 3*time.Hour {
			for i, verdict := range run.Next() {
				if run.Now < 2*time.Hour {
					lines[i].Pings = 0
				} else if verdict == Alert {
					alerted[i] = true
				}
			}
		}
		pings := 0
		for i := range lines {
			pings += lines[i].Pings
		}
		if load := float64(pings) / 3600 / float64(len(lines)); len(alerted) < len(lines) || load > float64(seats)+1 {
			t.Errorf("%d seats: in the third hour %d lines alert, and each gets %.1f probes a second", seats, len(alerted), load)
		}
		t.Log(seats, len(alerted), pings/3600/30)
	}
}

func TestLossThatACommitteeCausesOnTheStrictestModemEnds(t *testing.T) {
	t.Parallel()
	for seats, within := range map[int]time.Duration{3: 2 * time.Minute, 7: 5 * time.Minute, 21: 15 * time.Minute} {
		lines := access.New(20, access.Mix{}, 114)
		Plant(lines, 114, 1, trained, time.Minute, 4*time.Second, Dead)
		run, alerts, last := New(Config{Lines: lines, Seats: seats, Seed: 114}), map[int]int{}, 0
		for run.Now < trained+3*time.Hour {
			for i := 0; i < len(lines) && run.Now == trained; i++ {
				lines[i].Modem = access.Modem{Rate: 1, Burst: 1}
			}
			for i, verdict := range run.Next() {
				if verdict == Alert {
					alerts[i]++
					last = max(last, alerts[i])
				}
			}
		}
		if lasted := time.Duration(last) * Window; lasted > within {
			t.Errorf("%d seats: a line alerts for %v", seats, lasted)
		}
		t.Log(seats, alerts)
	}
}

func TestEightPercentLossAlertsWithinAnHourAndThreeDoNot(t *testing.T) {
	t.Parallel()
	const lossy = 15
	lines := access.New(2*lossy, access.Mix{}, 111)
	Plant(lines, 111, 1, time.Minute, time.Millisecond, 2*time.Hour, Lossy)
	for i := range lines {
		if lines[i].Fault.Loss = 0.08; i >= lossy {
			lines[i].Fault.Loss = 0.025
		}
	}
	s, _ := score(Config{Lines: lines[:lossy], Seats: 21, Seed: 111, StateLimits: true}, time.Minute, time.Hour)
	if last := s.Found(Lossy, 0).Quantile(1); last > 3600 {
		t.Errorf("the last line that loses 8%% is found after %.0f s", last)
	}
	s, _ = score(Config{Lines: lines[lossy:], Seats: 21, Seed: 111, StateLimits: true}, time.Minute, time.Hour)
	if first := s.Found(Lossy, 0).Quantile(0); first <= 3600 {
		t.Errorf("a line that loses about 3%% alerts after %.0f s", first)
	}
}
