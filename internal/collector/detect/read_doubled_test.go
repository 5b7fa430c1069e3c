package detect

import (
	"testing"
	"time"
)

func TestOneUnevenGapBetweenPollsTakesNoMemoryForGood(t *testing.T) {
	t.Parallel()
	b, st := newBench(t, 1, Config{}), &Stream{Metric: dslMargin.metric}
	poll := func(windows int, early time.Duration) (kept bool) {
		for range windows {
			for second := range 10 {
				at := timeOf(10*b.window + second).Add(-early * time.Duration(oneIf(second == 5)))
				b.Take(0, st, Sample{Time: at, Value: b.noisy(0, 0)})
			}
			b.Close(int64(firstTest + b.window))
			b.window++
		}
		return b.metrics[0].bindings[0].Rare != nil
	}
	poll(40, 0)
	if !poll(1, 800*time.Millisecond) {
		t.Fatal("the early poll was not taken for a train")
	}
	if poll(8, 0) {
		t.Error("the series still has a record of it")
	}
}
