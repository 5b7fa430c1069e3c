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
