package detect

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

// A lost probe that waited for its window must not come back as an ordinary poll, whose verdict stands for longer.
func TestARestartKeepsADeadLineHealthyNoLonger(t *testing.T) {
	t.Parallel()
	const turn, diedAt, windows = 26, 270, 36
	healthyWindows := func(restartIn int) (healthy []int) {
		b := newProbes(t, 1)
		for window := range windows {
			b.feed(func(_, second int) float64 {
				if second%turn != 0 {
					return noSample
				}
				b.NotePace(b.Lines()[0], timeOf(second), Pace{Every: turn * time.Second, Since: turn * time.Second, Limited: true})
				return oneIf(second < diedAt)
			})
			if window == restartIn {
				var saved bytes.Buffer
				must.Do(b.SaveLast(&saved))
				b.Detector = New(Config{}, testWindow)
				must.Do(b.Load(saved.Bytes()))
				b.Open(int64(firstTest+window), 0)
			}
			if p := b.Close(int64(firstTest + window))[0]; !math.IsNaN(p) && p > alertAt && 10*(window+1) > diedAt {
				healthy = append(healthy, window)
			}
		}
		return healthy
	}
	want := healthyWindows(-1)
	if len(want) == 0 || 10*(slices.Max(want)+1) >= diedAt+30 {
		t.Fatalf("with no restart, windows %v are healthy", want)
	}
	for restartIn := diedAt/10 - 1; restartIn < windows; restartIn++ {
		if got := healthyWindows(restartIn); !slices.Equal(got, want) {
			t.Errorf("with a restart in window %d, windows %v are healthy, and not %v", restartIn, got, want)
		}
	}
}
