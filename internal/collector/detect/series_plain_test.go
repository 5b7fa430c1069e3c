package detect

import (
	"math"
	"testing"
)

// The lag grows by a second in each window, until samples are too late to count.
func TestDelayedSamplesTakeTheShortCutAndGiveTheSameVerdicts(t *testing.T) {
	t.Parallel()
	short, long := newBench(t, 1, Config{}), newBench(t, 1, Config{})
	var streams [2]Stream
	streams[0].Metric, streams[1].Metric = "level", "level"
	second, cutShort := 0, 0
	for window := range 130 {
		for lag := max(window-50, 0); second < 10*window+10-lag; second++ {
			s := Sample{Time: timeOf(second), Value: short.noisy(0, 0) - 20*oneIf(second/100%4 == 3)}
			got := Delayed
			if missed := short.Missed(s.Time.UnixNano()); missed && short.TakePlain(&streams[0], s.Time.UnixNano(), s.Value) {
				cutShort++
			} else {
				got = short.Take(0, &streams[0], s)
			}
			if want := long.takeOwn(0, &streams[1], s); got != want {
				t.Fatalf("the sample of second %d is %v, and the long way %v", second, got, want)
			}
		}
		got, want := short.Close(int64(firstTest + window))[0], long.Close(int64(firstTest + window))[0]
		if math.Float64bits(got) != math.Float64bits(want) {
			t.Fatalf("window %d has p = %g, and the long way %g", window, got, want)
		}
	}
	if cutShort < 400 {
		t.Errorf("only %d delayed samples took the short cut", cutShort)
	}
}
