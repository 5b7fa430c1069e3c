package lineset

import "testing"

func TestCountsCompareWithEveryNumber(t *testing.T) {
	var counts Counts
	for line := range 64 { // Line i is counted 2i+1 times, and so up to 127.
		counts.Add(^uint64(0) << line)
		counts.Add(^uint64(0) << line << 1)
	}
	for n := range 128 {
		if got, want := counts.AtLeast(n), ^uint64(0)<<(n/2); got != want {
			t.Errorf("at least %d: %x, want %x", n, got, want)
		}
	}
}
