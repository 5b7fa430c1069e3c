package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestChoresTickTogetherWheneverTheyBegan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for wait := range 30 {
			time.Sleep(time.Duration(wait) * 70 * time.Millisecond)
			began := time.Now()
			err := Tick(t.Context(), time.Second)
			if slept := time.Since(began); err != nil || slept <= 0 || slept > time.Second || time.Now().Nanosecond() != 750e6 {
				t.Fatalf("from %v it woke at %v: %v", began, time.Now(), err)
			}
		}
	})
}
