package clock

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlySuspensionsCountAsSleep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slept, stepped time.Duration
		boot, random := time.Now().Add(-day), rand.New(rand.NewPCG(1, 2))
		watched := watchSleep(func() time.Time { return Wall().Add(slept + stepped) }, func() time.Duration { return time.Since(boot) + slept })
		for range 200 {
			switch span := time.Duration(2+random.IntN(9000)) * time.Second; random.IntN(4) {
			case 0:
				slept += span
			case 1:
				stepped += span
			case 2:
				stepped -= span
			default:
				time.Sleep(span)
			}
			if got := watched(); got != slept {
				t.Fatalf("it has slept for %v, want %v", got, slept)
			}
		}
	})
}
