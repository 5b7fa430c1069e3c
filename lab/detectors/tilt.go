package main

import (
	"fmt"
	"math"
	"math/rand/v2"
)

// A tilt draws the noise behind two windows so that rare events are common, and
// says how much each outcome must be weighted down to make up for it.
//
// It is an even mixture of leans. Each raises a share of the first draws by a,
// and all of the second by b, from one sample on. The mixture includes fair
// draws, so no weight exceeds the number of leans.
type tilt struct {
	samples int // in two windows
	leans   []lean
}

type lean struct {
	a, b, share float64
	from        int
}

func newTilt(n *noise) tilt {
	t := tilt{samples: 2 * n.samples, leans: []lean{{share: 1}}}
	now := n.samples
	for _, a := range []float64{4, 5.5, 7} { // One large draw.
		for _, b := range []float64{0, 1} {
			t.leans = append(t.leans, lean{a, b, 1 / float64(now), now}, lean{a, b, 1 / float64(t.samples), 0})
		}
	}
	for _, a := range []float64{0, 0.7, 1.4, 2, 2.6, 3.3} { // Many together.
		for _, b := range []float64{0, 1, 2} {
			t.leans = append(t.leans, lean{a, b, 1, now}, lean{a, b, 0.75, now}, lean{a, b, 1, now * 6 / 10}, lean{a, b, 1, 0})
		}
	}
	return t
}

// draw fills in the draws, and returns their weight.
func (t tilt) draw(random *rand.Rand, a, b []float64) float64 {
	chosen := t.leans[random.IntN(len(t.leans))]
	for i := range t.samples {
		a[i], b[i] = random.NormFloat64(), random.NormFloat64()
		if i >= chosen.from {
			if b[i] += chosen.b; random.Float64() < chosen.share {
				a[i] += chosen.a
			}
		}
	}
	sum := 0.0
	for _, l := range t.leans {
		ratio, exponent := 1.0, 0.0
		for i := l.from; i < t.samples; i++ {
			exponent += l.b * (b[i] - l.b/2)
			if l.share == 1 {
				exponent += l.a * (a[i] - l.a/2)
			} else {
				ratio *= 1 - l.share + l.share*math.Exp(l.a*(a[i]-l.a/2))
			}
		}
		sum += ratio * math.Exp(exponent)
	}
	return float64(len(t.leans)) / sum
}

type tailsCommand struct {
	population
	Rounds int `default:"60" help:"Tilted futures of each line."`
}

// Run estimates the chance of a small p-value, far below what counting can reach,
// in a collector that has run for Windows.
func (c *tailsCommand) Run() error {
	kinds, err := c.kinds()
	if err != nil {
		return err
	}
	thresholdHeader("noise")
	printRows(kinds, func(n *noise) string {
		total := c.estimate(n)
		return fmt.Sprintf("| %s | %s |", n.name, total.ratios())
	})
	return nil
}

func (c *tailsCommand) estimate(n *noise) (total tally) {
	f, t := c.start(0, n)
	f.run(t, c.Windows, nil)
	for range c.Rounds {
		f.run(t, 3, nil)
		tiltedFuture(f.fork(), t.clone(), n, &total)
	}
	return total
}

func tiltedFuture(f *fleet, t test, n *noise, total *tally) {
	tilted := newTilt(n)
	a, b := make([]float64, len(f.lines)*tilted.samples), make([]float64, len(f.lines)*tilted.samples)
	weights := make([]float64, len(f.lines))
	for line := range weights {
		weights[line] = tilted.draw(f.random, a[line*tilted.samples:], b[line*tilted.samples:])
	}
	var p []float64
	for window := range 2 {
		p = t.window(f.next(func(line, sample int) (float64, float64) {
			at := line*tilted.samples + window*n.samples + sample
			return a[at], b[at]
		}, 0))
	}
	for line, weight := range weights {
		total.add(p[line], weight)
	}
}
