package detect

import "math"

// lightCeilings returns curves that a tail lies under, if its top is about exponential.
//
// On the scale of energy such a tail looks like a power law, which is far too
// heavy a long way out. These are fitted to the scores themselves, by moments,
// which a single far score is enough to spoil.
func lightCeilings(h *histogram, above *[bins]float64, total float64) []curve {
	var curves []curve
	for top := 256.0; top <= total/32; top *= 4 {
		// Starting above a bin keeps the scores of a count from piling up at the start.
		from := min(startOfTop(above, top)+1, bins-1)
		count := above[from]
		if count < top/4 {
			continue
		}
		c := byMoments(h, from, count, total)
		if c.shape > 0.2 || c.outgrown(h, above, total) {
			continue
		}
		// A power law's shape is still growing where it can be seen, hence the half as much again.
		// The last term is for rare, heavier noise that a young pool has not met.
		c.shape = 1.5*c.shape + 3*(1+3*c.shape)/math.Sqrt(count) + 0.01 + 0.15*seasoned/total
		c.spread *= 1 + 2/math.Sqrt(count)
		curves = append(curves, c)
	}
	return curves
}

// byMoments fits a curve that is no lighter than exponential to the count scores from a bin on.
func byMoments(h *histogram, from int, count, total float64) curve {
	c := curve{from: from, logShare: math.Log(count / total), plain: true}
	mean, square := 0.0, 0.0
	for bin := from; bin < bins; bin++ {
		if share := h.Counts[bin] / count; share > 0 {
			excess := c.excess(middleOf(bin))
			mean, square = mean+share*excess, square+share*excess*excess
		}
	}
	c.shape = max((1-mean*mean/max(square-mean*mean, 1e-9))/2, 1e-3)
	c.spread = mean * (1 - c.shape)
	return c
}

// outgrown reports whether any part of the top of the scores is heavier than c, by two standard errors.
func (c curve) outgrown(h *histogram, above *[bins]float64, total float64) bool {
	for top := above[c.from] / 4; top >= 0.5; top /= 4 {
		if from := startOfTop(above, top); from > c.from {
			if further, more := c.misfit(h, from, above[from], total); further > 2 || more > 3 {
				return true
			}
		}
	}
	return false
}
