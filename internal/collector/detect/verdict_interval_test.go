package detect

import "testing"

func TestIntervalIsThatOfAllButTheOddLine(t *testing.T) {
	for _, c := range []struct{ seconds, slowLines, want int }{
		{1, 200, 1}, {10, 200, 1}, {11, 200, 1}, {15, 200, 2}, {60, 200, 6}, {60, 10, 6}, {60, 1, 1},
	} {
		b := newBench(t, 200, Config{})
		for range 200 {
			b.next(func(line, second int) float64 {
				if line < c.slowLines && second%c.seconds != 0 || line >= c.slowLines && second%10 != 0 {
					return noSample
				}
				return b.noisy(line, second)
			})
		}
		if got := b.Interval(); got != c.want {
			t.Errorf("with %d lines polled every %d s, it is %d windows, want %d", c.slowLines, c.seconds, got, c.want)
		}
	}
}
