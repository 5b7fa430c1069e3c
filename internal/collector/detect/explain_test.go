package detect

import "testing"

// At a collector's start, many lines get their first sample between a window's close and its explanation.
func TestASeriesHasNotStoppedBeforeItsFirstWindow(t *testing.T) {
	t.Parallel()
	b := newBench(t, 1, Config{})
	metric, _ := b.Metric("probe_success")
	b.Seal(firstTest - 1)
	b.Observe(0, metric, timeOf(11), 1)
	b.Seal(firstTest)
	if why := b.WhyBlind(0); why != "probe_success: none of its samples has been tested yet" {
		t.Errorf("before its first window, the reason is %q", why)
	}
	for later := range int64(100) {
		b.Seal(firstTest + 1 + later)
	}
	if why := b.WhyBlind(0); why != "probe_success: it has stopped" {
		t.Errorf("long after its only sample, the reason is %q", why)
	}
}
