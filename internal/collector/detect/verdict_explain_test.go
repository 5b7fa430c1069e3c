package detect

import (
	"strings"
	"testing"
)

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

func TestAUnitIsNotSaidToBeWholeDecibelsBeforeAnyLineHasALevel(t *testing.T) {
	t.Parallel()
	for level, whole := range map[float64]bool{215: false, 21: true} {
		b := newBench(t, 4, Config{})
		b.metric = dslMargin.metric
		for window := range 2 * seeds {
			b.next(polled(constant(level)))
			var text strings.Builder
			if err := b.Explain(&text, nil); err != nil {
				t.Fatal(err)
			}
			if said := strings.Contains(text.String(), "whole decibels"); said && !whole || !said && whole && window >= seeds {
				t.Fatalf("after %d polls of %g:\n%s", window+1, level, &text)
			}
		}
	}
}
