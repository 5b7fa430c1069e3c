package committee

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/lab/probing/access"
)

// The queue is never full for the 90 s that are allowed. It empties between two turns of some members, and beside liars one would be enough.
func TestSwellsOfAQueueAreNotTakenForOne(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		modem  access.Modem
		seats  int
		rest   time.Duration
		swells []time.Duration // in seconds, like rest
	}{
		"a short one and a long one": {access.Modem{}, 21, 20, []time.Duration{20, 80}},
		"the shortest rests":         {access.Modem{}, 21, 6, []time.Duration{14, 84, 84, 84}},
		"a small committee":          {access.Modem{}, 7, 6, []time.Duration{14, 84, 84, 84}},
		"a limited modem":            {access.Modem{Rate: 5, Burst: 20}, 21, 10, []time.Duration{20, 80, 80}},
		"a modem with only turns":    {access.Modem{Rate: 1, Burst: 5}, 21, 20, []time.Duration{80, 80, 80, 80}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lines, alerts := linesWith(c.modem), 0
			_, run := score(Config{Lines: lines, Seats: c.seats, Seed: 127, Liars: Liars{Frame: true}}, 0, trained)
			for _, lasts := range c.swells {
				for i := range lines {
					lines[i].Queued = false // A swell of its own could fill a rest.
					lines[i].Fault = access.Fault{From: run.Now, Until: run.Now + lasts*time.Second, Delay: 100 * time.Millisecond}
				}
				alerts += tally(run, (lasts+c.rest)*time.Second)[Alert]
			}
			if alerts > 0 {
				t.Errorf("%d alerts on healthy lines", alerts)
			}
		})
	}
}

func TestALongerDelayOnAStrictModemIsBlindUntilItAlerts(t *testing.T) {
	t.Parallel()
	lines := linesWith(access.Modem{Rate: 1, Burst: 5})
	Plant(lines, 128, 1, trained, 0, time.Hour, Slow)
	_, run := score(Config{Lines: lines, Seats: 21, Seed: 128}, 0, trained+4*time.Minute)
	if waiting, found := tally(run, 5*time.Minute), tally(run, time.Minute); waiting[Healthy] > 0 || found[Alert] != 6*len(lines) {
		t.Errorf("the verdicts that are healthy, blind and alerting are %v from its fifth minute, and %v in its tenth", waiting, found)
	}
}
