package detect

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// A pause in the loss gives the same samples as a repair, so the line is blind until the pause is too long for chance.
func TestAnAlertForPartialLossEndsWithItsRepair(t *testing.T) {
	b := newProbes(t, 20)
	b.quiet(20, polled(constant(1)))
	b.alertsOf(600, polled(with(b.losing(0.2), constant(1))))
	if alerts := b.alertsOf(100, polled(constant(1))); alerts > 2 {
		t.Errorf("%d windows alert after the repair", alerts)
	}
	b.sighted(20, polled(constant(1)))
}

func TestAChanceLossAfterARepairRaisesNoAlert(t *testing.T) {
	b := newProbes(t, 20)
	b.quiet(20, polled(constant(1)))
	third := every(10, with(func(_, second int) float64 { return oneIf(second%30 > 0) }, constant(1)))
	b.alertsOf(300, third)
	b.alertsOf(8, polled(constant(1)))
	b.blind(1, polled(with(constant(0), constant(1))))
	b.blind(4, polled(constant(1)))
}

// twoWorlds probes line 0 of two benches so often, in worlds that say whether it is up in each second.
// They must give the same samples until some window. It returns that window's p-value in each.
func twoWorlds(t *testing.T, period, windows int, worlds ...func(second int) bool) (p [2]float64) {
	t.Helper()
	for second := 0; second < 10*windows; second += period {
		if worlds[0](second) != worlds[1](second) {
			t.Fatalf("the probes of second %d differ", second)
		}
	}
	for i, up := range worlds {
		b := newProbes(t, 20)
		start := 10 * b.window
		probed := func(line, second int) float64 {
			if (second-start)%period != 0 {
				return noSample
			}
			return oneIf(line > 0 || up(second-start))
		}
		b.alertsOf(windows-1, probed)
		p[i] = b.next(probed)[0]
	}
	return p
}

// The line is probed every 30 s. One that stays dead must alert in every window, and one that is repaired just after a probe in none.
func TestLimitAnAlertOutlastsItsRepairUntilTheNextProbe(t *testing.T) {
	const dies, repaired = 1500, 2101
	dead := func(second int) bool { return second < dies }
	mended := func(second int) bool { return second < dies || second >= repaired }
	if p := twoWorlds(t, 30, 213, dead, mended); !(p[0] <= alertAt) || p[1] != p[0] {
		t.Errorf("two windows after the repair, the dead line has p = %g, and the repaired one %g", p[0], p[1])
	}
	b := newProbes(t, 2)
	b.alertsOf(150, every(30, constant(1)))
	b.alertsOf(60, every(30, with(constant(0), constant(1))))
	if alerts := b.alertsOf(12, every(30, constant(1))); alerts > 2 {
		t.Errorf("%d windows alert after the repair, though a probe has been answered", alerts)
	}
}

// Two outages are seven minutes apart. A line that is then repaired for good must be healthy, and one that will fail again should not be.
func TestKnownIssueALineReadsHealthyBetweenOutagesUntilItsThird(t *testing.T) {
	const first, period, lasts = 200, 510, 100
	flapping := func(second int) bool { return second < first || (second-first)%period >= lasts }
	mended := func(second int) bool { return flapping(second) || second >= first+2*period }
	p := twoWorlds(t, 10, (first+2*period)/10, mended, flapping)
	if p[0] != 1 {
		t.Errorf("before the third outage, the repaired line has p = %g", p[0])
	}
	knownbug.Shows(t, p[1] == 1, "before its third outage, a flapping line has p = %g", p[1])
	b := newProbes(t, 20)
	up, down := every(10, constant(1)), every(10, with(constant(0), constant(1)))
	b.quiet(20, up)
	for range 3 {
		b.alertsOf(40, up)
		b.within(10, down)
		b.alertsOf(1, up)
	}
	b.blind(40, up)
}
