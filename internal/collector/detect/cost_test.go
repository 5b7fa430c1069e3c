package detect

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

// A plant is a Detector that is sent five metrics of each line once in so many seconds, as a fed collector's is.
type plant struct {
	*bench
	streams []Stream
	noise   []float64
	faulty  bool
	every   int
	unsaved Unsaved
}

var plantMetrics = [...]string{"dsl_snr", "dsl_loss_db", "dsl_rtt", "dsl_errors", "dsl_bytes"}

func newPlant(t testing.TB, lines int) *plant {
	p := &plant{bench: newBench(t, lines, Config{}), every: 1, streams: make([]Stream, lines*len(plantMetrics)), noise: make([]float64, 1<<12)}
	for i := range p.streams {
		p.streams[i] = Stream{Metric: plantMetrics[i%len(plantMetrics)]}
	}
	for i := range p.noise {
		p.noise[i] = math.Round(100*p.random.ExpFloat64()) / 100
	}
	return p
}

// poll sends one second's samples.
func (p *plant) poll(second int) {
	now := timeOf(second)
	for line := second % p.every; line < len(p.lines); line += p.every {
		r := p.random.Uint64()
		values := [...]float64{30 + float64(r&0xff%11)/10, 12 + float64(r>>8&0xff%11)/10, 9 + p.noise[r>>16&0xfff], oneIf(r>>28&0xff < 5), float64(1000*second) + float64(r>>36&0xff)}
		if p.faulty {
			values = [...]float64{values[0] - 15, values[1] + 15, values[2] + 200, values[3] + 500, 0}
		}
		for i, v := range values {
			p.Take(line, &p.streams[line*len(values)+i], Sample{Time: now, Value: v, Arrived: time.Duration(second) * time.Second})
		}
	}
}

// run does what a collector does in each of some windows, and returns how many lines alert in the last.
func (p *plant) run(windows int) (alerts int) {
	for range windows {
		window := int64(firstTest + p.window)
		for second := range 10 {
			if p.poll(10*p.window + second); second == 1 {
				p.chores()
			}
		}
		alerts = 0
		for _, value := range p.Seal(window) {
			alerts += int(oneIf(value <= alertAt))
		}
		p.window++
	}
	return alerts
}

// chores are those of a window, and a window's share of the graphs.
func (p *plant) chores() {
	p.Learn()
	p.Interval()
	p.NoteStops(&p.unsaved)
	var points [len(plantMetrics)]Point
	for line := range p.lines {
		if p.WarmingUp(line); p.window%6 == 0 {
			p.TakePoints(points[:0], line)
		}
	}
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // It takes two to drop the free pages.
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

type byteCount int

func (c *byteCount) Write(data []byte) (int, error) {
	*c += byteCount(len(data))
	return len(data), nil
}

// BenchmarkPlant times a window of 3,500 lines, from intake to learning. Its memory includes the streams and the waiting samples.
func BenchmarkPlant(b *testing.B) {
	const lines = 3500
	for _, c := range []struct {
		every int
		storm bool
	}{{1, false}, {1, true}, {10, false}, {60, false}} {
		storm := c.storm
		b.Run(fmt.Sprintf("poll=%ds/storm=%v", c.every, storm), func(b *testing.B) {
			before := liveHeap()
			p := newPlant(b, lines)
			p.every = c.every
			p.run(400)
			p.faulty = storm
			p.run(8)
			b.ReportAllocs()
			for b.Loop() {
				if alerts := p.run(1); alerts != lines*int(oneIf(storm)) {
					b.Fatalf("%d lines alert", alerts)
				}
			}
			var saved byteCount
			must.Do(p.Save(&saved))
			b.ReportMetric((liveHeap()-before)/float64(p.total), "B/series")
			b.ReportMetric(float64(saved)/float64(p.total), "saved-B/series")
		})
	}
}

func BenchmarkSave(b *testing.B) {
	p := newPlant(b, 3500)
	p.run(100)
	b.ReportAllocs()
	for b.Loop() {
		var saved byteCount
		must.Do(p.Save(&saved))
		b.ReportMetric(float64(saved)/float64(p.total), "saved-B/series")
	}
}
