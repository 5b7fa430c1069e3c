package main

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mathext"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

// robustZ compares a window's median with the median and MAD of the last 256, under a Gaussian tail.
type robustZ struct {
	history       [256]float64
	seen          int
	centre, sigma float64
}

func (r *robustZ) score(values []float64) float64 {
	x, p := median(values), math.NaN()
	if r.seen >= detect.WarmUp {
		p = above((x - r.centre) / max(r.sigma, 1e-9*math.Abs(r.centre), 1e-30))
	}
	r.history[r.seen%len(r.history)] = x
	if r.seen++; r.seen%detect.WarmUp == 0 {
		past := slices.Clone(r.history[:min(r.seen, len(r.history))])
		r.centre = median(past)
		for i, v := range past {
			past[i] = math.Abs(v - r.centre)
		}
		r.sigma = 1.4826 * median(past)
	}
	return p
}

func (r *robustZ) clone() scorer { twin := *r; return &twin }

// plainCount is the stated null alone, with no law for bursts: it takes the binomial tail, at 1%,
// of the samples over four robust deviations from the line's median in the last 1, 2, 4, ... 32 windows.
type plainCount struct {
	baseline     robustZ
	outside, all [32]float64 // newest first
}

func (c *plainCount) score(values []float64) float64 {
	copy(c.outside[1:], c.outside[:])
	copy(c.all[1:], c.all[:])
	c.outside[0], c.all[0] = 0, 0
	if c.baseline.seen < detect.WarmUp {
		return c.baseline.score(values[:1])
	}
	for _, v := range values {
		if c.all[0]++; v > c.baseline.centre+4*c.baseline.sigma {
			c.outside[0]++
		}
	}
	p := 1.0
	for windows := 1; windows <= len(c.all); windows *= 2 {
		if outside := floats.Sum(c.outside[:windows]); outside > 0 {
			p = min(p, 6*mathext.RegIncBeta(outside, floats.Sum(c.all[:windows])-outside+1, 0.01))
		}
	}
	if p > 1e-4 {
		c.baseline.score(values[:1])
	}
	return p
}

func (c *plainCount) clone() scorer { twin := *c; return &twin }

// pooledMean is the learned design in its smallest form. It scores a window's mean against the line's moving mean and deviation,
// and takes a Pareto tail, by Hill's estimate, from the top 1,000 scores of all lines.
type pooledMean struct {
	*perLine
	pool *hillPool
}

type hillPool struct {
	top         []float64
	seen, index float64
	threshold   float64
}

const hillTop = 1000

func newPooledMean(s setting) test {
	pool := &hillPool{threshold: 1, index: 2}
	return pooledMean{newPerLine(s, func() scorer { return &meanScorer{pool: pool} }), pool}
}

func (t pooledMean) window(number int64, samples [][]point) []float64 {
	if pool := t.pool; len(pool.top) >= 2*hillTop || len(pool.top) >= 20 && number%16 == 0 {
		slices.Sort(pool.top)
		pool.top = slices.Clone(pool.top[max(0, len(pool.top)-hillTop):])
		pool.threshold = pool.top[0]
		sum := 0.0
		for _, z := range pool.top {
			sum += math.Log(z / pool.threshold)
		}
		pool.index = float64(len(pool.top)) / sum
	}
	return t.perLine.window(number, samples)
}

func (t pooledMean) clone() test {
	pool := *t.pool
	pool.top = slices.Clone(pool.top)
	twin := t.perLine.clone().(*perLine)
	for _, s := range twin.scorers {
		s.(*meanScorer).pool = &pool
	}
	return pooledMean{twin, &pool}
}

type meanScorer struct {
	pool               *hillPool
	level, spread, age float64
}

func (m *meanScorer) score(values []float64) float64 {
	residual, p := mean(values)-m.level, math.NaN()
	if m.age >= detect.WarmUp {
		pool, z := m.pool, residual/max(m.spread, 1e-9*math.Abs(m.level), 1e-30)
		pool.seen++
		if p = 1; z > pool.threshold {
			p = min(1, 2*float64(len(pool.top)+1)/pool.seen*math.Pow(z/pool.threshold, -pool.index))
			pool.top = append(pool.top, z)
		}
	}
	m.age++
	m.level += residual / min(m.age, 24)
	if m.age > 1 {
		m.spread += (math.Abs(residual) - m.spread) / min(m.age-1, 256)
	}
	return p
}

func (m *meanScorer) clone() scorer { twin := *m; return &twin }
