package detect

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

func TestAGapAfterTheFirstSampleIsNoPollingInterval(t *testing.T) {
	for _, polls := range []int{1, 2, 4} {
		b := newProbes(t, 5)
		on, off := polled(constant(1)), polled(with(constant(noSample), constant(1)))
		b.sighted(1, on)
		b.blind(1000, off)
		b.sighted(polls, on)
		b.blind(100, off)
	}
}

// pollsAt answers in the given seconds, and from the last of them on at a pace, unless that is 0.
func pollsAt(pace int, seconds ...int) signal {
	return func(_, second int) float64 {
		if since := second - seconds[len(seconds)-1]; slices.Contains(seconds, second) || pace > 0 && since > 0 && since%pace == 0 {
			return 1
		}
		return noSample
	}
}

func TestFirstPollsThatComeCloseTogetherAreNoPollingInterval(t *testing.T) {
	for _, pace := range []int{30, 60, 300} {
		for _, first := range [][]int{{0, 1}, {0, 10}, {0, 1, 2}, {9, 11}, {0, pace, pace + 10}} {
			t.Run(fmt.Sprint(pace, first), func(t *testing.T) {
				b, s := newProbes(t, 1), pollsAt(pace, first...)
				b.quiet((first[len(first)-1]+2*pace)/10, s)
				b.sighted(pace, s)
				b.quiet(pace/10, constant(noSample))
				b.blind(100, constant(noSample))
			})
		}
	}
}

func TestTwoOutagesAreNoPollingInterval(t *testing.T) {
	for name, seconds := range map[string][]int{"unlike": {0, 10, 1010, 1610}, "after a habit": {0, 10, 20, 30, 1030, 2030}} {
		t.Run(name, func(t *testing.T) {
			b, s := newProbes(t, 1), pollsAt(0, seconds...)
			b.quiet(seconds[len(seconds)-1]/10+2, s)
			b.blind(100, s)
		})
	}
}

func TestOneBacklogIsNoHabitOfBatches(t *testing.T) {
	b := newProbes(t, 1)
	probe, _ := b.Metric(b.metric)
	b.sighted(20, polled(constant(1)))
	// batch sends the polls of the five windows that it waits for, and returns how many of those had a verdict.
	batch := func() (judged int) {
		for range 4 {
			judged += int(oneIf(!math.IsNaN(b.next(constant(noSample))[0])))
		}
		for window := b.window - 4; window < b.window; window++ {
			b.Observe(0, probe, timeOf(10*window), 1)
		}
		b.sighted(1, polled(constant(1)))
		return judged
	}
	for i, want := range []int{0, 0, 4, 4} {
		if got := batch(); got != want {
			t.Errorf("before batch %d, %d windows had a verdict, want %d", i+1, got, want)
		}
	}
}

// train sends each line ten samples, 20 ms apart, and closes their window.
func (b *bench) train(value func(line int, at float64) float64) []float64 {
	id, _ := b.Metric(b.metric)
	for line := range b.Lines() {
		for i := range 10 {
			offset := time.Duration(50+20*i) * time.Millisecond
			b.Observe(line, id, timeOf(10*b.window).Add(offset), value(line, float64(10*b.window)+offset.Seconds()))
		}
	}
	return b.next(constant(noSample))
}

func TestABlipThatSpoilsATrainOfPingsIsNoFault(t *testing.T) {
	for metric, levels := range map[string][3]float64{"probe_success": {1, 0, 0}, "probe_duration_seconds": {0.01, 0.3, 0.0003}} {
		t.Run(metric, func(t *testing.T) {
			const lines, windows = 100, 500
			b := newBench(t, lines, Config{})
			b.metric = metric
			// A fifth of the lines are bad 0.5% of the time, in bursts of a quarter of a second on average.
			begin, end := make([]float64, lines), make([]float64, lines)
			healthy := func(line int, at float64) float64 {
				for end[line] < at {
					begin[line] = end[line] + 50*b.random.ExpFloat64()
					end[line] = begin[line] + b.random.ExpFloat64()/4
				}
				return levels[int(oneIf(line%5 == 0 && at >= begin[line]))] + levels[2]*b.random.NormFloat64()
			}
			for range windows {
				for line, p := range b.train(healthy) {
					if p <= alertAt {
						t.Fatalf("window %d: line %d has p = %g", b.window, line, p)
					}
				}
			}
			for range 8 {
				if b.train(func(int, float64) float64 { return levels[1] })[1] <= clearAt {
					return
				}
			}
			t.Error("a lasting fault is not clear after 8 trains")
		})
	}
}
