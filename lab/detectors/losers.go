package main

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/detect"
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

// dspot follows DSPOT (Siffer, Fouque, Termier and Largouët, KDD 2017): it takes
// a moving average from each window's mean, and fits a generalised Pareto law to
// the line's own peaks over the 98th percentile of a first batch. Anomalies are
// kept out of both. It fits by moments, where the paper uses maximum likelihood.
type dspot struct {
	recent              [10]float64
	batch               []float64
	seen                int
	threshold           float64
	peaks, sum, squares float64
}

const (
	dspotBatch = 500
	dspotRisk  = 1e-5
)

func (d *dspot) score(values []float64) float64 {
	x := mean(values)
	residual, p := x-mean(d.recent[:]), math.NaN()
	switch {
	case d.seen >= dspotBatch:
		if p = d.chance(residual - d.threshold); p < dspotRisk {
			return p
		}
		d.add(residual)
	case d.seen >= len(d.recent):
		if d.batch = append(d.batch, residual); d.seen == dspotBatch-1 {
			slices.Sort(d.batch)
			d.threshold = d.batch[len(d.batch)*98/100]
			for _, past := range d.batch {
				d.add(past)
			}
			d.batch = nil
		}
	}
	d.recent[d.seen%len(d.recent)] = x
	d.seen++
	return p
}

func (d *dspot) add(residual float64) {
	if excess := residual - d.threshold; excess > 0 {
		d.peaks, d.sum, d.squares = d.peaks+1, d.sum+excess, d.squares+excess*excess
	}
}

func (d *dspot) chance(excess float64) float64 {
	if excess <= 0 || d.peaks < 2 {
		return 1
	}
	average := d.sum / d.peaks
	ratio := average * average / max(d.squares/d.peaks-average*average, 1e-6*average*average)
	shape, scale := (1-ratio)/2, average*(1+ratio)/2
	return d.peaks / float64(d.seen) * math.Pow(max(0, 1+shape*excess/scale), -1/shape)
}

func (d *dspot) clone() scorer {
	twin := *d
	twin.batch = slices.Clone(d.batch)
	return &twin
}

// pooledMean scores a window's mean against the line's moving mean and deviation,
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
