package detect

import (
	"fmt"
	"testing"
)

func TestAPollerThatSlowsDownLeavesNoLineBlindAfterTwoOfItsGaps(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ from, to int }{{1, 30}, {10, 20}, {10, 30}, {10, 60}, {60, 120}, {120, 300}, {60, 900}} {
		t.Run(fmt.Sprint(c.from, " to ", c.to), func(t *testing.T) {
			b, windowsAPoll := newBench(t, 2, Config{}), c.to/10
			b.metric = dslMargin.metric
			b.quiet(360, every(c.from, b.noisy))
			slower := every(c.to, b.noisy)
			b.quiet(2*windowsAPoll, slower)
			b.sighted(10*windowsAPoll, slower)
			b.quiet(windowsAPoll, constant(noSample))
			b.blind(windowsAPoll, constant(noSample))
		})
	}
}
