//go:build integration

package committee

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// lossyRun returns a run in which lines of some modem have just got a fault, which lasts so long.
func lossyRun(c Config, modem access.Modem, fault access.Fault, lasts time.Duration) *Committee {
	c.Lines = linesWith(modem)[:10]
	fault.From = time.Duration(c.Seats+4) * time.Minute // Every member has had its trains.
	fault.Until = fault.From + lasts
	for i := range c.Lines {
		c.Lines[i].Fault = fault
	}
	_, run := score(c, 0, fault.From)
	return run
}

func TestPartialLossOnALimitedModemAlertsUntilItsRepair(t *testing.T) {
	t.Parallel()
	for i, c := range []struct {
		seats             int
		rate, saved, loss float64
		stated, back      bool
		minutes           time.Duration
	}{
		{seats: 21, rate: 1, saved: 5, loss: 0.3, minutes: 150},
		{seats: 21, rate: 5, saved: 20, loss: 0.3, back: true, minutes: 20},
		{seats: 21, rate: 10, saved: 5, loss: 0.3, stated: true, minutes: 35},
		{seats: 7, rate: 2, saved: 5, loss: 0.6, minutes: 15},
		{seats: 5, rate: 10, saved: 50, loss: 0.15, minutes: 15},
		{seats: 3, rate: 1, saved: 2, loss: 0.3, minutes: 35},
		{seats: 3, rate: 1, saved: 5, loss: 0.3, stated: true, minutes: 70},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			config := Config{Seats: c.seats, Seed: 130 + uint64(i), StateLimits: c.stated}
			run := lossyRun(config, access.Modem{Rate: c.rate, Burst: c.saved}, access.Fault{Loss: c.loss, Back: c.back}, (c.minutes+5)*time.Minute)
			tally(run, c.minutes*time.Minute)
			found, _, repaired := tally(run, 5*time.Minute), tally(run, settling), tally(run, 5*time.Minute)
			if found[Healthy] > 0 || 10*found[Blind] > found[Alert] || repaired[Alert] > 0 {
				t.Errorf("%+v: the verdicts that are healthy, blind and alerting are %v, and %v after the repair", c, found, repaired)
			}
		})
	}
}

// One honest member that was misled would be enough, beside these liars.
func TestNoFloodOrReorderingPassesForPartialLoss(t *testing.T) {
	t.Parallel()
	for i, modem := range []access.Modem{{Rate: 1, Burst: 5}, {Rate: 5, Burst: 20}, {Rate: 10, Burst: 5}} {
		for _, c := range []struct{ flood, reordered float64 }{{0.5, 0}, {1, 0}, {3, 0}, {0, 0.3}, {0.5, 0.1}, {1, 0.3}, {3, 0.3}} {
			liars := Liars{Frame: true, Ping: c.flood * modem.Rate, From: 10 * time.Minute}
			config := Config{Lines: linesWith(modem)[:10], Seats: 5, Seed: 140 + uint64(i), Reordered: c.reordered, Liars: liars}
			if s, _ := score(config, liars.From, 40*time.Minute); s.False > 0 {
				t.Errorf("%+v, %+v: %d alerts on healthy lines", modem, c, s.False)
			}
		}
	}
}

// A burst of loss takes a probe's escorts with it. And the strictest modem has no second answer to give, if its first is lost on the way back.
func TestKnownIssueSomePartialLossOnALimitedModemIsOnlyBlind(t *testing.T) {
	t.Parallel()
	for modem, fault := range map[access.Modem]access.Fault{
		{Rate: 5, Burst: 20}: {Loss: 1, Flap: 700 * time.Millisecond},
		{Rate: 1, Burst: 5}:  {Loss: 0.3, Back: true},
	} {
		run := lossyRun(Config{Seats: 5, Seed: 150}, modem, fault, time.Hour)
		tally(run, 20*time.Minute)
		verdicts := tally(run, 10*time.Minute)
		if verdicts[Healthy] > 0 {
			t.Errorf("%+v: %d verdicts are healthy", fault, verdicts[Healthy])
		}
		knownbug.Shows(t, verdicts[Blind] > verdicts[Alert], "%+v: %d verdicts are blind, and %d alert", fault, verdicts[Blind], verdicts[Alert])
	}
}

func TestAnswersInAnyOrderRaiseNoAlert(t *testing.T) {
	t.Parallel()
	for _, seats := range []int{3, 21} {
		for _, liars := range []Liars{{}, {Frame: true, Tip: true, Ping: 2, From: 10 * time.Minute}} {
			mix := access.Usual
			mix.Limited = 0.5
			config := Config{Lines: access.New(60, mix, 163), Seats: seats, Seed: 163, Jittery: true, Liars: liars}
			if s, _ := score(config, 0, time.Hour); s.False > 0 {
				t.Errorf("%d seats, %+v: %d alerts on healthy lines", seats, liars, s.False)
			}
		}
	}
}

// So low a limit leaves few escorts, and their evidence long outlives a repair.
func TestAChanceLossDoesNotReviveTheAlertOfARepairedLine(t *testing.T) {
	t.Parallel()
	for seed := uint64(170); seed < 176; seed++ {
		run := lossyRun(Config{Seats: 3, Seed: seed, StateLimits: true}, access.Modem{Rate: 1, Burst: 5}, access.Fault{Loss: 0.3}, 75*time.Minute)
		found, _, repaired := tally(run, 75*time.Minute), tally(run, settling), tally(run, 15*time.Minute)
		if found[Alert] == 0 || repaired[Alert] > 0 {
			t.Errorf("seed %d: %d alerts during the loss, and %d after its repair", seed, found[Alert], repaired[Alert])
		}
	}
}
