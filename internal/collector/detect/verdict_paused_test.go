package detect

import "testing"

func TestAFaultIsPausedOnlyWhileItsLineWorksAndHasNoVerdict(t *testing.T) {
	for _, metric := range []string{probeSuccess, "link_up"} {
		b := newProbes(t, 20)
		b.metric = metric
		expect := func(when string, want bool) {
			if b.Paused(0) != want {
				t.Errorf("%s, %s: paused is %t", metric, when, !want)
			}
		}
		b.quiet(30, constant(1))
		for range 4 {
			b.alertsOf(3, with(constant(0), constant(1)))
			expect("while it is down", false)
			b.alertsOf(5, constant(1))
		}
		expect("after its fourth repair", true)
		b.alertsOf(500, constant(1))
		expect("long after", false)
	}
}
