package detect

import "math"

// leastShape is the lightest tail that is ever assumed. It puts 1e-12 at 9 sigmas, not 7.
const leastShape = 0.03

// The limits on a tail's shape. A shape of 2/a is a power law of index a in the scores.
const (
	// levelShape is for levels that many values reached, whose tails are light unless
	// the values move together. The check on bursts covers that case.
	levelShape = 0.25
	// burstShape is for that check, while a pool has seen too few bursts to fit them.
	burstShape = 0.5
	// spikeShape is the least for single values among spikes. A rarer kind, with a
	// power law of index 3, cannot be seen until it has overtaken the common kind.
	spikeShape = 2.0 / 3
	// blipShape is the least beyond the largest blip.
	blipShape = 1
	anyShape  = math.MaxFloat64
)

// eventShape is the least beyond the largest of a histogram's rare events. The first few say little of the next one's size.
func eventShape(h *histogram) float64 { return 2 / (1 + h.events()/32) }

// shapes are the limits on one tail, beyond its data.
type shapes struct {
	least float64 // holds only if the top scores are too far to be Gaussian; 0 is no limit
	most  float64
	past  float64 // the least from the highest scores on, however few they are; 0 is no limit
}

// shapePenalty is a prior against heavy tails, which a handful of scores cannot overrule.
const shapePenalty = 6

// energy is a scale on which a Gaussian score is very nearly exponential, with
// mean gaussianSpread, and a Student's t score very nearly Pareto. One
// generalised Pareto curve on this scale therefore covers both. On the scores
// themselves it would have to treat Gaussian noise as exponential or worse.
func energy(z float64) float64 { return z * (z + 1.5) }

const gaussianSpread = 2.24

// A curve is a generalised Pareto tail of energy, from one bin upward.
type curve struct {
	from          int
	logShare      float64 // of the chance of reaching from
	shape, spread float64
	plain         bool // it is a tail of the scores themselves
}

func (c curve) excess(z float64) float64 {
	if c.plain {
		return z - edgeOf(c.from)
	}
	return energy(z) - energy(edgeOf(c.from))
}

// hazard is minus the log of the chance of reaching z, having reached the curve's first bin.
func (c curve) hazard(z float64) float64 {
	return math.Log1p(c.shape*c.excess(z)/c.spread) / c.shape
}

// logChance returns the log of the chance of reaching a bin, from the curve's first on.
func (c curve) logChance(bin int) float64 { return c.logShare - c.hazard(edgeOf(bin)) }

func middleOf(bin int) float64 { return (edgeOf(bin) + edgeOf(bin+1)) / 2 }

// fitCurves returns the pieces of a tail, each of which holds until the next starts.
//
// The first is fitted to the top of the scores. If the top quarter of those
// contradicts it, as when rare bursts sit on top of mild noise, a new piece is
// fitted to them, and so on up.
func fitCurves(h *histogram, above *[bins]float64, total float64) []curve {
	var curves []curve
	for top := max(min(total/2, 2000), math.Pow(total, 0.6)); top >= 4; {
		from := startOfTop(above, top)
		if len(curves) == 0 || curves[len(curves)-1].contradicted(h, from, above[from], total) {
			curves = append(curves, fitCurve(h, from, above[from], total))
		}
		top = min(top, above[from]) / 4
	}
	return curves
}

// ceilings returns power laws that the tail lies under, from Hill's estimate on
// the very top scores, taken three standard errors high. A fit that straddles two
// kinds of noise takes the gap between them for a very heavy tail; these undo that.
func ceilings(h *histogram, above *[bins]float64, total float64) []curve {
	var curves []curve
	for _, top := range []float64{6, 12, 24, 48, 96} {
		from := startOfTop(above, top)
		count, start, sum := above[from], energy(edgeOf(from)), 0.0
		for bin := from; bin < bins; bin++ {
			if h.Counts[bin] > 0 {
				sum += h.Counts[bin] * math.Log(energy(middleOf(bin))/start)
			}
		}
		shape := max(sum/count/math.Pow(1-1/(9*count)-1/math.Sqrt(count), 3), 0.1)
		curves = append(curves, powerLaw(from, cautious(shape), above, total))
	}
	return curves
}

func powerLaw(from int, shape float64, above *[bins]float64, total float64) curve {
	return curve{from: from, logShare: math.Log(above[from] / total), shape: shape, spread: shape * energy(edgeOf(from))}
}

// startOfTop returns the highest bin, after the first, with count scores in or above it.
func startOfTop(above *[bins]float64, count float64) int {
	bin := 1
	for bin+1 < bins && above[bin+1] >= count {
		bin++
	}
	return bin
}

// anchored returns the lightest curve allowed from a bin: a Gaussian tail as wide as it takes to get there.
func anchored(from int, above *[bins]float64, total float64) curve {
	share := above[from] / total
	return curve{from: from, logShare: math.Log(share), shape: leastShape, spread: leastSpread(from, share)}
}

func leastSpread(from int, share float64) float64 {
	return energy(edgeOf(from)) / max(1, -math.Log(2*share))
}

// contradicted reports whether the count scores from a bin on are more, or go
// further or less far, than c expects, by three standard errors.
func (c curve) contradicted(h *histogram, from int, count, total float64) bool {
	if from == c.from {
		return false
	}
	further, more := c.misfit(h, from, count, total)
	return math.Abs(further) > 3 || more > 3
}

// misfit returns how much further the count scores from a bin on go than c
// expects, and how many more they are, both in standard errors.
func (c curve) misfit(h *histogram, from int, count, total float64) (further, more float64) {
	sum, start := 0.0, c.hazard(edgeOf(from))
	for bin := from; bin < bins; bin++ {
		if h.Counts[bin] > 0 {
			sum += h.Counts[bin] * (c.hazard(middleOf(bin)) - start)
		}
	}
	// The sum is gamma distributed, and its cube root nearly normal.
	further = 3 * math.Sqrt(count) * (math.Cbrt(sum/count) - 1 + 1/(9*count))
	return further, 2 * (math.Sqrt(count) - math.Sqrt(total*math.Exp(c.logChance(from))))
}

// fitCurve returns the heaviest curve that the count scores from a bin on make plausible.
func fitCurve(h *histogram, from int, count, total float64) curve {
	c := curve{from: from, logShare: math.Log(count / total)}
	var weights, excesses []float64
	for bin := from; bin < bins; bin++ {
		if h.Counts[bin] > 0 {
			weights, excesses = append(weights, h.Counts[bin]/count), append(excesses, c.excess(middleOf(bin)))
		}
	}
	// Given the log of shape/spread, the best shape has a closed form, which leaves one dimension to search.
	shapeAt := func(logRatio float64) float64 {
		shape, ratio := 0.0, math.Exp(logRatio)
		for i, excess := range excesses {
			shape += weights[i] * math.Log1p(ratio*excess)
		}
		return shape
	}
	likelihood := func(logRatio float64) float64 {
		shape := shapeAt(logRatio)
		return count*(logRatio-math.Log(shape)-shape) - shapePenalty*shape
	}
	const most = 8
	least := crossing(-48, most, func(x float64) bool { return shapeAt(x) >= leastShape })
	best := crossing(least, most, func(x float64) bool { return likelihood(x+0.01) < likelihood(x) })
	// Two units of log-likelihood are two standard errors. A small pool gets less, or it would hear nothing.
	enough := likelihood(best) - min(2, 0.5+count/400)
	heaviest := crossing(best, most, func(x float64) bool { return likelihood(x) < enough })
	c.shape = max(shapeAt(heaviest), leastShape)
	c.spread = max(c.shape/math.Exp(heaviest), leastSpread(from, count/total))
	c.shape = cautious(c.shape)
	return c
}

// cautious adds to the shape of a power law, which looks lighter near the data than it is far out.
func cautious(shape float64) float64 { return shape + 0.15*min(max(shape-0.3, 0), 0.2) }

// crossing returns, by bisection, about the least x between low and high at which past is true.
func crossing(low, high float64, past func(float64) bool) float64 {
	for high-low > 0.01 {
		if middle := (low + high) / 2; past(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}
