package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	windowLength  = 10 * time.Second
	windowsPerDay = 8640
	firstWindow   = 180_000_000
)

// A point is one sample.
type point struct {
	at    time.Time
	value float64
}

// A line is one synthetic line's traits and state.
type line struct {
	noise                *noise
	offset, scale, phase float64
	state                [3]float64
	total                float64
}

// A fleet is one collector's healthy lines.
type fleet struct {
	lines  []line
	window int64
	random *rand.Rand
	points [][]point
}

// newFleet deals the noises to the lines in turn. The lines' scales span six decades.
func newFleet(seed uint64, count int, kinds ...*noise) *fleet {
	f := &fleet{window: firstWindow, random: rand.New(rand.NewPCG(seed, 5)), points: make([][]point, count)}
	for i := range count {
		l := line{noise: kinds[i%len(kinds)], scale: 1, phase: f.random.Float64()}
		if !l.noise.counts {
			l.offset, l.scale = 500+1000*f.random.Float64(), math.Pow(10, 6*f.random.Float64()-3)
		}
		for range 300 {
			l.noise.next(&l.state, f.random.NormFloat64(), f.random.NormFloat64())
		}
		f.lines = append(f.lines, l)
	}
	return f
}

// fork returns a fleet with the same past and a future of its own.
func (f *fleet) fork() *fleet {
	return &fleet{slices.Clone(f.lines), f.window, f.random, f.points}
}

// A draws supplies the two normal draws behind one of a line's samples.
type draws func(line, sample int) (a, b float64)

func (f *fleet) fair(int, int) (a, b float64) { return f.random.NormFloat64(), f.random.NormFloat64() }

// next generates a window in which every line is raised by fault, and returns its number and samples.
func (f *fleet) next(draw draws, fault float64) (int64, [][]point) {
	window := f.window
	f.window++
	days := float64(window-firstWindow) / windowsPerDay
	for i := range f.lines {
		l, points := &f.lines[i], f.points[i][:0]
		n, level := l.noise, l.offset+fault
		if n.daily > 0 {
			level += n.daily*math.Sin(2*math.Pi*(days+l.phase)) + n.drift*days
		}
		delivered := n.samples
		if n.ragged && f.random.Float64() < 0.1 {
			delivered = f.random.IntN(n.samples)
		}
		for j := range n.samples {
			a, b := draw(i, j)
			value := l.report(level+n.next(&l.state, a, b), f.random)
			if j < delivered && (!n.ragged || f.random.Float64() > 0.1) {
				at := window*int64(windowLength) + int64(j)*int64(windowLength)/int64(n.samples)
				points = append(points, point{time.Unix(0, at), value})
			}
		}
		f.points[i] = points
	}
	return window, f.points
}

// report returns a value as the line's equipment would give it.
func (l *line) report(value float64, random *rand.Rand) float64 {
	value = l.noise.round(value)
	if !l.noise.cumulative {
		return value * l.scale
	}
	if l.total += value; l.total >= 1<<16 {
		l.total -= 1 << 16
	}
	if random.IntN(20_000) == 0 {
		l.total = 0
	}
	return l.total
}

func (n *noise) round(value float64) float64 {
	if n.quantum == 0 {
		return value
	}
	return n.quantum * math.RoundToEven(value/n.quantum)
}

// run tests the fleet's next windows, and passes each one's p-values to see, if that is not nil.
func (f *fleet) run(t test, windows int, see func(p []float64)) {
	for range windows {
		if p := t.window(f.next(f.fair, 0)); see != nil {
			see(p)
		}
	}
}
