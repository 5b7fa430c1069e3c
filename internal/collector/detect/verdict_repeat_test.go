package detect

import (
	"fmt"
	"slices"
	"testing"
)

func TestAWeakVerdictIsRepeatedOnlyOnceASecondPollBacksIt(t *testing.T) {
	for _, windows := range []int{3, 6, 30} {
		t.Run(fmt.Sprint("a poll in ", windows, " windows"), func(t *testing.T) {
			b := newBench(t, 50, tolerant(6))
			poll := func(b *bench, s signal) (verdicts []float64) {
				for range windows {
					verdicts = append(verdicts, b.next(func(line, second int) float64 {
						if second%(10*windows) != 0 {
							return noSample
						}
						return s(line, second)
					})[0])
				}
				return verdicts
			}
			for range 100 {
				poll(b, b.noisy)
			}
			weak, clear := 0, 0
			for level := 104.0; level < 200; level += (level - 100) / 20 {
				trial := &bench{Detector: b.Clone(), window: b.window}
				fault := with(constant(level), b.noisy)
				first, second := poll(trial, fault), poll(trial, fault)
				switch {
				case first[0] <= clearAt:
					if clear++; !(slices.Max(first) <= clearAt) {
						t.Errorf("a clear fault of %g gave %g", level, first)
					}
				case first[0] > 1e-10 && first[0] <= 1e-5:
					if weak++; !(slices.Min(first[1:]) > 1e-3 && slices.Max(second) <= 1e-4) {
						t.Errorf("a weak fault of %g gave %g, and then %g", level, first, second)
					}
				}
			}
			if weak == 0 || clear == 0 {
				t.Errorf("%d faults were weak and %d clear", weak, clear)
			}
		})
	}
}
