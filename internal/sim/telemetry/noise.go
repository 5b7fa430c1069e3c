package telemetry

import (
	"math"

	"gonum.org/v1/gonum/mathext"
)

// dice is a SplitMix64 stream. It costs nothing to seed, so each line, window and purpose has its own.
type dice uint64

func mix(a, b uint64) uint64 {
	d := dice(a*0xd1342543de82ef95 + b*0xaf251af3b0f025b5)
	return d.next()
}

func (d *dice) next() uint64 {
	*d += 0x9e3779b97f4a7c15
	z := uint64(*d)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// uniform is never 0 or 1.
func (d *dice) uniform() float64 { return (float64(int64(d.next()>>12)) + 0.5) / (1 << 52) }

func (d *dice) chance(p float64) bool             { return d.uniform() < p }
func (d *dice) below(n int) int                   { return int(d.next() >> 32 * uint64(n) >> 32) }
func (d *dice) between(low, high float64) float64 { return low + (high-low)*d.uniform() }
func (d *dice) exponential() float64              { return -math.Log(d.uniform()) }

// spread draws evenly on a log scale.
func (d *dice) spread(low, high float64) float64 {
	return low * math.Exp(d.uniform()*math.Log(high/low))
}

// pareto is at least 1, with a tail of the given index.
func (d *dice) pareto(index float64) float64 { return math.Exp(d.exponential() / index) }

// normal draws by the inverse of the distribution: from a table, and exactly in the tails.
func (d *dice) normal() float64 {
	u := d.uniform()
	cell := int(u * normalCells)
	if cell < 16 || cell >= normalCells-16 {
		return mathext.NormalQuantile(u)
	}
	return quantiles[cell] + (quantiles[cell+1]-quantiles[cell])*(u*normalCells-float64(cell))
}

const normalCells = 2048

var quantiles = func() (table [normalCells]float64) {
	for cell := range table {
		table[cell] = mathext.NormalQuantile(float64(cell) / normalCells)
	}
	return table
}()

// A scene is one metric of one line in one window.
type scene struct {
	key    uint64
	poller uint64
	window int64
	fault  Fault
}

// traits draws what is fixed about the line.
func (s scene) traits() dice { return dice(s.key) }

// at returns the stream of one purpose at one step of its own clock.
func (s scene) at(purpose uint64, step int64) dice { return dice(mix(s.key+purpose, uint64(step))) }

// noise returns the stream of what the poller alone meets in the window.
func (s scene) noise() dice { return s.at(1+s.poller<<32, s.window) }

// day returns a daily cycle between -1 and 1, where phase is a share of a day.
func (s scene) day(phase float64) float64 {
	return math.Sin(2 * math.Pi * (float64(s.window%(daySeconds/windowSeconds))*windowSeconds/daySeconds + phase))
}

// wander adds a Gaussian process that takes a new direction every period seconds.
func (s scene) wander(values *seconds, purpose uint64, period int64, size float64) {
	second := s.window*windowSeconds + int64(s.key>>40)
	knot, into := second/period, second%period
	from, to := s.knot(purpose, knot), s.knot(purpose, knot+1)
	step := 1 / float64(period)
	for i := range values {
		values[i] += size * (from + (to-from)*float64(into)*step)
		if into++; into == period {
			knot, into = knot+1, 0
			from, to = to, s.knot(purpose, knot+1)
		}
	}
}

func (s scene) knot(purpose uint64, step int64) float64 {
	d := s.at(purpose, step)
	return d.normal()
}

// bursts calls hit for each second of the window that lies in a burst, with the burst's
// strength and a draw of the second's own, both between 0 and 1. A burst starts
// in a window with the given chance and lasts a geometric time, of at most 20 s.
func (s scene) bursts(purpose uint64, chance, meanSeconds float64, hit func(second int, strength, luck float64)) {
	for back := range 3 {
		burst := s.at(purpose, s.window-int64(back))
		if !burst.chance(chance) {
			continue
		}
		start := burst.below(windowSeconds) - back*windowSeconds
		end := start + min(20, 1+int(burst.exponential()*(meanSeconds-0.5)))
		strength := burst.uniform()
		for second := start; second < min(end, windowSeconds); second++ {
			if luck := burst.uniform(); second >= 0 {
				hit(second, strength, luck)
			}
		}
	}
}
