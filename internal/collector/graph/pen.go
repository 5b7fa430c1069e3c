package graph

import (
	"math"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A series' margin is the distance from its usual value to its nearest healthy bound. It is kept to one
// part in marginSteps of that, or one in faultSteps of its distance from the usual if that is coarser.
// It is always kept to one part in ownSteps of itself, so that a small delay never reads as 0.
const marginSteps, faultSteps, ownSteps = 8, 32, 4

// A grid stands for a round step: 0 for 1, then 2, 5, 10 and so on, and -1 for 0.5. So 0, 1 and -19.4 stay as they are.
type grid int8

var steps = func() (all [256]float64) {
	for i := range all {
		n := int(int8(i)) + 3*50
		all[i] = [...]float64{1, 2, 5}[n%3] * math.Pow10(n/3-50)
	}
	return all
}()

func (g grid) step() float64 { return steps[uint8(g)] }

// within returns a grid whose step is at most so large, and not far less. That is g if it will do, since a change costs bits.
func (g grid) within(size float64) grid {
	const finest, coarsest = -110, 110 // about the range of a float32
	if !(size > 0) || math.IsInf(size, 0) || g.step() <= size && size < (g+2).step() {
		return g
	}
	for g > finest && g.step() > size {
		g--
	}
	for g < coarsest && (g+1).step() <= size {
		g++
	}
	return g
}

// move returns the number that is so many steps from another. NaN and infinities stay.
func (g grid) move(from float32, steps int) float32 {
	return float32((math.Round(float64(from)/g.step()) + float64(steps)) * g.step())
}

// whole is written in place of so many steps or more. The number itself follows.
const whole = 255

// put writes a number as the steps from another, and returns what a reader will make of that.
func (g grid) put(w *bitWriter, from float32, to float64) float32 {
	steps := math.Round(to/g.step()) - math.Round(float64(from)/g.step())
	if near(from, to, 0) {
		steps = 0
	}
	if math.Abs(steps) < whole {
		w.putInt(int(steps))
		return g.move(from, int(steps))
	}
	rounded := g.move(float32(to), 0)
	w.putInt(whole)
	w.put(uint64(math.Float32bits(rounded)), 32)
	return rounded
}

func (g grid) take(r *bitReader, from float32) float32 {
	if steps := r.takeInt(); steps != whole {
		return g.move(from, steps)
	}
	return math.Float32frombits(uint32(r.take(32)))
}

func near(kept float32, x, within float64) bool {
	y := float64(kept)
	return x == y || math.Abs(x-y) <= within || math.IsNaN(x) && math.IsNaN(y)
}

// A pen is a series' last point, as it was written. The next is written as its difference from that:
// a bit that says whether new grids and bounds follow, and then the value. A writer's pen and a reader's always agree.
type pen struct {
	wire.Point
	band, value grid
}

func (p *pen) put(w *bitWriter, next detect.Point) {
	margin := min(next.High-next.Usual, next.Usual-next.Low)
	size := max(margin/marginSteps, math.Abs(next.Value-next.Usual)/faultSteps)
	if !(margin > 0) || math.IsInf(margin, 0) { // Nothing says yet what matters, so keep about three digits.
		size = math.Abs(next.Value) / 200
		margin = marginSteps * min(math.Abs(next.Low), math.Abs(next.High)) / 200
	}
	band, value := p.band.within(margin/marginSteps), p.value.within(min(size, math.Abs(next.Value)/ownSteps))
	if band == p.band && value == p.value && near(p.Low, next.Low, 1.5*band.step()) && near(p.High, next.High, 1.5*band.step()) {
		w.put(0, 1)
	} else {
		w.put(1, 1)
		w.putInt(int(band) - int(p.band))
		w.putInt(int(value) - int(band))
		p.band, p.value = band, value
		p.Low, p.High = band.put(w, p.Low, next.Low), band.put(w, p.High, next.High)
	}
	p.Value = p.value.put(w, p.Value, next.Value)
}

func (p *pen) take(r *bitReader) {
	if r.take(1) == 1 {
		p.band += grid(r.takeInt())
		p.value = p.band + grid(r.takeInt())
		p.Low, p.High = p.band.take(r, p.Low), p.band.take(r, p.High)
	}
	p.Value = p.value.take(r, p.Value)
}
