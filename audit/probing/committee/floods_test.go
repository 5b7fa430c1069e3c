package committee

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// Somebody who pings a modem just as it earns each answer needs no more pings than its limit, and leaves none for any member.
// The members then get what a dead line gives them, whatever they send. The dead line must alert, so the healthy one does too.
func TestLimitWellTimedPingsMakeALimitedModemLookDead(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const onset, length = 5 * time.Minute, 4 * time.Minute
	modem := access.Modem{Rate: 1, Burst: 5}
	for _, stated := range []bool{false, true} {
		world := func(dead bool) (heard []probe.Result, run *Committee, alerts int) {
			c := Config{Lines: linesWith(modem), Seats: 5, Seed: 5013, StateLimits: stated, Liars: Liars{Snatch: !dead, From: onset}}
			c.OnProbe = func(_ int, r probe.Result) { heard = append(heard, r) }
			if dead {
				Plant(c.Lines, 1, 1, onset, 0, time.Hour, Dead)
			}
			s, run := score(c, 0, onset+length)
			return heard, run, s.Alerts
		}
		ofDead, _, rightAlerts := world(true)
		ofHealthy, run, falseAlerts := world(false)
		if !slices.Equal(ofDead, ofHealthy) {
			t.Errorf("stated %v: the members can tell the two worlds apart", stated)
		}
		if rightAlerts == 0 || falseAlerts != rightAlerts {
			t.Errorf("stated %v: dead lines have %d alerts, and drained ones %d", stated, rightAlerts, falseAlerts)
		}
		if each := float64(run.Snatched) / float64(len(run.Lines)); each > modem.Burst+modem.Rate*length.Seconds() {
			t.Errorf("stated %v: it took %g pings a line", stated, each)
		}
	}
}
