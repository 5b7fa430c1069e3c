package committee

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// Beside ten members who call every line faulty, one honest member that is slow to see a repair keeps the alert going.
func TestAlertsEndWithTheirFaults(t *testing.T) {
	lengthy.Test(t)
	for _, liars := range []Liars{{}, {Frame: true}} {
		t.Run(fmt.Sprintf("framed=%v", liars.Frame), func(t *testing.T) {
			const warm, length, seed = 15 * time.Minute, 35 * time.Minute, 7
			mix := access.Usual
			mix.Limited = 0
			lines := access.New(60, mix, seed)
			Plant(lines, seed, 0.33, warm, length-5*time.Minute, 5*time.Minute, Dead, Lossy, Slow)
			run, score := New(Config{Lines: lines, Seats: 21, Seed: seed, Liars: liars}), Score{Lines: lines, From: warm}
			for run.Now < warm+length {
				verdicts := run.Next()
				score.Add(run.Now, 0, verdicts)
			}
			if lingers := score.Lingers(Slow, 0).Quantile(0.5); score.FDP() > 0.05 || score.Alerts < 1000 || lingers > Window.Seconds() {
				t.Errorf("the FDP is %.1f%% of %d alerts, and one for a delay outlasts it by %.0f s", 100*score.FDP(), score.Alerts, lingers)
			}
		})
	}
}

// A member that waits for its turn in an outage sees only the end of the pause after it, and so takes the pauses to be short.
// Beside ten members who hide the fault, one that ends its doubt too soon makes the line read healthy.
func TestAFlappingLineSeldomReadsHealthyBesideHiders(t *testing.T) {
	lengthy.Test(t)
	const warm, lasts, seed = 15 * time.Minute, 5 * time.Minute, 8
	mix := access.Usual
	mix.Limited = 0
	lines := access.New(80, mix, seed)
	Plant(lines, seed, 1, warm, time.Minute, lasts, Flapping)
	run, score := New(Config{Lines: lines, Seats: 21, Seed: seed, Liars: Liars{Hide: true}}), Score{Lines: lines, From: warm}
	for run.Now < warm+lasts+time.Minute {
		verdicts := run.Next()
		score.Add(run.Now, 0, verdicts)
	}
	if found := score.Since[Healthy] + score.Since[Blind] + score.Since[Alert]; 5*score.Since[Healthy] > found {
		t.Errorf("%d of %d windows read healthy after the first alert", score.Since[Healthy], found)
	}
}
