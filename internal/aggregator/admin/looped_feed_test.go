//go:build integration

package admin_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
)

// A drill runs by the real clock, so each run meets its moves and restarts in other windows. With noise that never repeats,
// a healthy line would look odd in some runs, and be rightly blind beside members that warm up. So the feed's noise
// is bounded, and repeats after so many windows. The simulated clusters in audit meet real noise.
const loopWindows = 13

// mostLines is the size of the largest drill.
const mostLines = 2100

// feedLoop gives a detector one window's samples of some lines, in the order of its positions.
// Each line has the metric, level and polls that package telemetry gives it, and values up to about 1% from that level.
func feedLoop(d *detect.Detector, lines []uint32, number int64, fault func(line uint32) telemetry.Fault) {
	source, start := telemetry.Source{Seed: 1, Window: window, OneMetric: true}, time.Duration(number)*window
	var samples []telemetry.Sample
	for position, line := range lines {
		samples = source.Append(samples[:0], line, 0, fault(line))
		if len(samples) == 0 {
			continue
		}
		metric, _ := d.Metric(telemetry.Stories[samples[0].Metric].Name)
		steps := rand.New(rand.NewPCG(uint64(line), uint64(number%loopWindows))).Perm(len(samples))
		for i, sample := range samples {
			d.Observe(position, metric, sample.Time.Add(start), samples[0].Value*(1+float64(steps[i])/1000))
		}
	}
}

func TestNoHealthyLineOfTheLoopLooksOddWheneverItsCollectorBegan(t *testing.T) {
	t.Parallel()
	takeCores(t)
	const first, windows, oddAt = 9_000_000_000, 100, 0.003
	for start := range int64(loopWindows) {
		d, lines := detect.New(telemetry.Config(), window), make([]uint32, mostLines)
		for id := range lines {
			lines[id] = uint32(d.AddLine(fmt.Sprint("line-", id)))
		}
		for age := range int64(windows) {
			feedLoop(d, lines, first+start+age, func(uint32) telemetry.Fault { return telemetry.Fault{} })
			for line, p := range d.Close(first + start + age) {
				if passes := p > oddAt; !passes && age > detect.WarmUp {
					t.Fatalf("from window %d of the loop, line-%d has p = %g after %d windows", start, line, p, age)
				}
			}
		}
	}
}
