package detect

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A plant is a Detector that is sent five metrics of each line once in so many seconds, as a fed collector's is.
type plant struct {
	*bench
	streams []Stream
	states  []plantLine
	polled  [][len(plantMetrics)]float64
	faulty  bool
	every   int
	unsaved Unsaved
	// sweep, if set, is read between the steps, since a real collector finds its caches cold when it wakes.
	sweep                       []byte
	taking, closing, doingOther time.Duration
}

var plantMetrics = [...]string{"dsl_snr", "dsl_loss_db", "dsl_rtt", "dsl_errors", "dsl_bytes"}

// Lines are uneven: a few have most of the traffic, and most of the errors.
type plantLine struct {
	margin, hiss, wander, loss, delay, jitter  float32
	errorsASecond, bytesASecond, errors, bytes float64
}

func newPlant(t testing.TB, lines int) *plant {
	p := &plant{bench: newBench(t, lines, Config{}), every: 1, streams: make([]Stream, lines*len(plantMetrics))}
	for i := range p.streams {
		p.streams[i] = Stream{Metric: plantMetrics[i%len(plantMetrics)]}
	}
	for range lines {
		p.states = append(p.states, plantLine{
			margin: 14 + 20*p.random.Float32(), hiss: float32(min(p.logNormal(0.15, 0.6), 0.6)), loss: 5 + 40*p.random.Float32(),
			delay: float32(p.logNormal(12, 0.5)), jitter: float32(p.logNormal(0.5, 0.5)),
			errorsASecond: min(p.logNormal(0.002, 1.5), 0.5), bytesASecond: p.logNormal(2e4, 2),
		})
	}
	return p
}

func (p *plant) logNormal(median, sigma float64) float64 {
	return median * math.Exp(sigma*p.random.NormFloat64())
}

func (p *plant) measure(l *plantLine) [len(plantMetrics)]float64 {
	const wanderLasts, spikes = 300, 0.002
	r, seconds := p.random, float64(p.every)
	kept := math.Exp(-seconds / wanderLasts)
	l.wander = float32(kept*float64(l.wander) + math.Sqrt(1-kept*kept)*float64(l.hiss)*r.NormFloat64())
	l.bytes += seconds * p.logNormal(l.bytesASecond, 0.3)
	margin, delay := float64(l.margin+l.wander)+float64(l.hiss)*r.NormFloat64(), float64(l.delay)+float64(l.jitter)*r.ExpFloat64()
	if r.Float64() < spikes {
		delay += 40 * r.ExpFloat64()
	}
	for waited := r.ExpFloat64(); waited < seconds*l.errorsASecond; waited += r.ExpFloat64() {
		l.errors++
	}
	if p.faulty {
		margin, delay, l.errors = margin-12, 4*delay+50, l.errors+200*seconds
	}
	round := func(value, steps float64) float64 { return math.Round(value*steps) / steps }
	return [...]float64{round(margin, 10), round(float64(l.loss)+0.05*r.NormFloat64(), 10), round(delay, 100), l.errors, round(l.bytes, 1)}
}

// timed adds what a step takes to some total.
func (p *plant) timed(total *time.Duration, step func()) {
	for at := 0; at < len(p.sweep); at += 64 {
		p.sweep[at]++
	}
	began := time.Now()
	step()
	*total += time.Since(began)
}

// poll sends one second's samples.
func (p *plant) poll(second int) {
	p.polled = p.polled[:0]
	for line := second % p.every; line < len(p.lines); line += p.every {
		p.polled = append(p.polled, p.measure(&p.states[line]))
	}
	p.timed(&p.taking, func() { p.send(second) })
}

func (p *plant) send(second int) {
	now := timeOf(second)
	for turn, values := range p.polled {
		line := second%p.every + turn*p.every
		for i, v := range values {
			p.Take(line, &p.streams[line*len(values)+i], Sample{Time: now, Value: v, Arrived: time.Duration(second) * time.Second})
		}
	}
}

// run does what a collector does in each of some windows, and returns how many lines alert in the last.
func (p *plant) run(windows int) (alerts int) {
	for range windows {
		for second := range 10 {
			if p.poll(10*p.window + second); second == 1 {
				p.timed(&p.doingOther, p.chores)
			}
		}
		var values []float64
		p.timed(&p.closing, func() { values = p.Seal(int64(firstTest + p.window)) })
		alerts = 0
		for _, value := range values {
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
	for range p.Warming {
	}
	for line := 0; line < len(p.lines) && p.window%6 == 0; line++ {
		p.TakePoints(points[:0], line)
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
			p.run(400 * max(p.every/10, 1))
			p.faulty = storm
			p.run(8)
			p.sweep, p.taking, p.closing, p.doingOther = make([]byte, 64<<20), 0, 0, 0
			b.ReportAllocs()
			for b.Loop() {
				if alerts := p.run(1); alerts != lines*int(oneIf(storm)) {
					b.Fatalf("%d lines alert", alerts)
				}
			}
			for name, spent := range map[string]time.Duration{"take-ms": p.taking, "close-ms": p.closing, "other-ms": p.doingOther} {
				b.ReportMetric(1000*spent.Seconds()/float64(b.N), name)
			}
			b.ReportMetric(float64(p.taking+p.closing+p.doingOther)/float64(b.N), "ns/op")
			p.sweep, p.states, p.polled = nil, nil, nil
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

// BenchmarkChannels times a window of 500 cable modems, each of which has 32 channels and is polled once a minute.
func BenchmarkChannels(b *testing.B) {
	const lines, channels = 500, 32
	p := newBench(b, lines, Config{})
	streams := make([]Stream, lines*channels)
	for i := range streams {
		streams[i] = Stream{Metric: "docsIfSigQSignalNoise", Labels: stream.Labels(fmt.Sprint("ifName=ds", i%channels))}
	}
	window := func() {
		for line := p.window % 6; line < lines; line += 6 {
			for i := line * channels; i < (line+1)*channels; i++ {
				p.Take(line, &streams[i], Sample{Time: timeOf(10 * p.window), Value: math.Round(380 + 2*p.random.NormFloat64())})
			}
		}
		if values := p.Close(int64(firstTest + p.window)); p.window > 6*2*WarmUp && !(values[0] > alertAt) {
			b.Fatalf("a healthy line has p = %g", values[0])
		}
		p.window++
	}
	for range 600 {
		window()
	}
	for b.Loop() {
		window()
	}
}
