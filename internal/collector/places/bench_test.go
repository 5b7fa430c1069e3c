package places

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/fdr"
)

// BenchmarkGauges polls and saves the light of a committee's 3,504 lines.
func BenchmarkGauges(b *testing.B) {
	const ports, perPort = 73, 48
	var light detect.DirectedGauge
	p := newPort()
	p.detector.WatchGauges(func(_ int64, of detect.DirectedGauge, _ iter.Seq[detect.GaugeReading]) { light = of })
	p.poll(1, 0)
	names, pools := make([]string, ports*perPort), make([]Pool, ports)
	for line := range names {
		pool := &pools[line/perPort]
		names[line], pool.Key, pool.Lines = fmt.Sprint("L", line), fdr.PlaceKey(line/perPort), append(pool.Lines, line)
	}
	g, random, window := NewGauges(10*time.Second), rand.New(rand.NewPCG(1, 1)), p.window
	g.SetPools(names, pools)
	poll := func() {
		window++
		g.Take(window, light, func(yield func(detect.GaugeReading) bool) {
			for line := range names {
				if !yield(detect.GaugeReading{Line: line, Value: -20 + 0.2*random.Float64()}) {
					return
				}
			}
		})
	}
	for range 2 * warmPolls {
		poll()
	}
	b.Run("poll", func(b *testing.B) {
		for b.Loop() {
			poll()
		}
	})
	b.Run("save", func(b *testing.B) {
		for b.Loop() {
			g.Save()
		}
	})
}
