package detect

import "testing"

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
