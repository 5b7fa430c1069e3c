package story

import (
	"math"
	"math/rand/v2"
)

// Dice draw from the distributions that the stories need.
type Dice struct{ *rand.Rand }

// Uniform draws between low and high.
func (d Dice) Uniform(low, high float64) float64 { return low + (high-low)*d.Float64() }

// Chance is true with probability p.
func (d Dice) Chance(p float64) bool { return d.Float64() < p }

func (d Dice) logUniform(low, high float64) float64 {
	return math.Exp(d.Uniform(math.Log(low), math.Log(high)))
}

func (d Dice) normal() float64 { return d.NormFloat64() }

// logNormal has a median of 1.
func (d Dice) logNormal(sigma float64) float64 { return math.Exp(sigma * d.normal()) }

// pareto is at least 1. The lower its index, the heavier its tail.
func (d Dice) pareto(index float64) float64 { return math.Pow(1-d.Float64(), -1/index) }

// poisson turns to the normal approximation above a mean of 40.
func (d Dice) poisson(mean float64) (count float64) {
	if mean > 40 {
		return max(0, math.Round(mean+math.Sqrt(mean)*d.normal()))
	}
	for waited := d.ExpFloat64(); waited < mean; waited += d.ExpFloat64() {
		count++
	}
	return count
}

func (d Dice) binomial(tries int, p float64) (count float64) {
	for range tries {
		if d.Chance(p) {
			count++
		}
	}
	return count
}

// A Line is what a model knows of the line that it plays.
type Line struct {
	Dice
	Index int
	Poll  float64 // seconds between samples
}

// every is true about once in so many seconds.
func (l Line) every(seconds float64) bool { return l.Chance(l.Poll / seconds) }

// wander returns a process with a standard deviation of 1 that forgets its past
// over so many seconds. Each call moves it on by one poll.
func (l Line) wander(seconds float64) func() float64 {
	kept, x := math.Exp(-l.Poll/seconds), l.normal()
	fresh := math.Sqrt(1 - kept*kept)
	return func() float64 {
		x = kept*x + fresh*l.normal()
		return x
	}
}

// Spells returns a switch that stays off, and on, for so many seconds on
// average. Each call moves it on by one poll.
func (l Line) Spells(off, on float64) func() bool {
	share, forget := on/(on+off), 1-math.Exp(-l.Poll*(1/on+1/off))
	state := l.Chance(share)
	return func() bool {
		if l.Chance(forget) {
			state = l.Chance(share)
		}
		return state
	}
}

const hour = 3600

// daily is 1 at the given hour of the day, and -1 twelve hours later.
func daily(t, peakHour float64) float64 { return math.Cos(2 * math.Pi * (t/hour - peakHour) / 24) }

// evening peaks with a residential network's load.
func evening(t float64) float64 { return daily(t, 21) }

// peak runs from 0 to 1 over the day. The sharper it is, the shorter it stays near 1.
func peak(t, peakHour, sharpness float64) float64 {
	return math.Pow((1+daily(t, peakHour))/2, sharpness)
}

func quantise(x, step float64) float64 { return math.Round(x/step) * step }
