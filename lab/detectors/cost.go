package main

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

type costCommand struct {
	Lines   int `default:"3500"`
	Metrics int `default:"5"`
	Windows int `default:"600"`
}

// Run times each candidate on one core, on a sample a second of each metric,
// tested in both directions. Making the samples is not counted.
func (c *costCommand) Run() error {
	runtime.GOMAXPROCS(1)
	header("test", "share of a core", "live heap")
	for _, name := range slices.Sorted(maps.Keys(candidates)) {
		f := newFleet(1, c.Lines, &noises[1])
		f.next(f.fair, 0)
		before := liveHeap()
		tests := make([]test, c.Metrics)
		for i := range tests {
			tests[i] = candidates[name](setting{lines: c.Lines, length: windowLength, bad: detect.Both})
		}
		var busy time.Duration
		for range c.Windows {
			window, samples := f.next(f.fair, 0)
			start := time.Now()
			for _, t := range tests {
				t.window(window, samples)
			}
			busy += time.Since(start)
		}
		fmt.Printf("| %s | %.3f%% | %.1f MiB |\n", name, 100*float64(busy)/float64(windowLength)/float64(c.Windows), (liveHeap()-before)/(1<<20))
		runtime.KeepAlive(tests)
		runtime.KeepAlive(f)
	}
	return nil
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
