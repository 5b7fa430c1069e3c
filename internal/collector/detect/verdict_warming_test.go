package detect

import "testing"

// The link gives the line verdicts while its level is still being learnt.
func TestALevelThatFallsInItsWarmUpIsNotPassedByItsLink(t *testing.T) {
	for onset := 3; onset < WarmUp; onset += 4 {
		b := newBench(t, 20, Config{})
		b.metric = "snr_margin_db"
		link, _ := b.Metric("link_up")
		withLink := func(s signal) signal {
			return func(line, second int) float64 {
				b.Observe(line, link, timeOf(second), 1)
				return s(line, second)
			}
		}
		b.sighted(onset, withLink(b.margin(20)))
		b.next(withLink(b.margin(10))) // One window may be a spike.
		if healthy := b.healthyOf(WarmUp+5-onset, withLink(b.margin(10))); healthy > 0 {
			t.Errorf("after a fall in window %d, %d windows are healthy", onset, healthy)
		}
	}
}
