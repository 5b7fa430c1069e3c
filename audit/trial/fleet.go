package main

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/quorvet/quorvet/audit/trial/story"
)

// A fleet is one repeat of a case: its lines, their faults and their samples.
// It keeps no samples, but gives the same ones whenever it is asked.
type fleet struct {
	testCase
	seed    uint64
	repeat  int
	start   int // second of the day
	windows int
	faults  [][]fault // of each line
}

func newFleet(c testCase, seed uint64, repeat int) *fleet {
	f := &fleet{testCase: c, seed: seed, repeat: repeat, faults: make([][]fault, c.lines)}
	f.windows = (c.history + c.plan.steps) * c.step() / c.window
	dice := f.dice("plan", 0)
	f.start = 300 * dice.IntN(24*12)
	if c.plan.lay == nil {
		return f
	}
	shared, step := dice.Float64(), float64(c.step())
	for line := range f.faults {
		for _, laid := range c.plan.lay(line, dice, shared) {
			laid.from, laid.length = (float64(c.history)+laid.from)*step, laid.length*step
			f.faults[line] = append(f.faults[line], laid)
		}
	}
	return f
}

func (f *fleet) dice(purpose string, line int) story.Dice {
	stream := fnv.New64a()
	fmt.Fprintln(stream, f.name(), f.repeat, purpose, line)
	return story.Dice{Rand: rand.New(rand.NewPCG(f.seed, stream.Sum64()))}
}

func (f *fleet) line(purpose string, index int) story.Line {
	return story.Line{Dice: f.dice(purpose, index), Index: index, Poll: float64(f.poll)}
}

func (f *fleet) sensor(metric story.Metric, line int) story.Sensor {
	return metric.Model(f.line(metric.Name, line))
}

// A reading is one poll of all a line's metrics.
type reading struct {
	millis int // from the start
	values []float64
}

func (f *fleet) windowOf(r reading) int { return r.millis / 1000 / f.window }

// readings yields a line's polls as the feed delivers them.
func (f *fleet) readings(line int) iter.Seq[reading] {
	return func(yield func(reading) bool) {
		poller := f.line("feed", line)
		phase := poller.IntN(f.poll)
		deliver, read := f.feed.courier(poller, f.setting), f.reader(line)
		var overtaken []reading
		for second := phase; second < f.windows*f.window; second += f.poll {
			fate := deliver(second)
			r := reading{1000*second + fate.lateMillis, read(second)}
			switch {
			case fate.lost:
			case fate.overtaken:
				overtaken = append(overtaken, r)
			case !yield(r), fate.repeated && !yield(r):
				return
			}
		}
		slices.Values(overtaken)(yield)
	}
}

// reader returns what gives a line's values at each poll in turn.
func (f *fleet) reader(line int) func(second int) []float64 {
	var sensors []story.Sensor
	for _, metric := range f.story.Metrics {
		sensors = append(sensors, f.sensor(metric, line))
	}
	sigma := 0.0
	if f.plan.jolts && f.faults[line] != nil {
		sigma = f.robustSigma(line)
	}
	return func(second int) []float64 {
		faulty, shift := false, 0.0
		for _, fault := range f.faults[line] {
			if t := float64(second); t >= fault.from && t < fault.end() {
				faulty, shift = fault.sigmas == 0, fault.sigmas*sigma
			}
		}
		values := make([]float64, len(sensors))
		for i, sense := range sensors {
			values[i] = sense(float64(f.start+second), faulty)
		}
		values[0] += shift
		return values
	}
}

// robustSigma measures a line's first metric over 100 steps. It is 1 for a
// metric that seldom moves, and signed so that adding it moves the metric as the story's fault does.
func (f *fleet) robustSigma(line int) float64 {
	sense := f.sensor(f.story.Metrics[0], line)
	var values []float64
	for second := 0; second < 100*f.step(); second += f.poll {
		values = append(values, sense(float64(f.start+second), false))
	}
	slices.Sort(values)
	low, high := values[len(values)/4], values[len(values)*3/4]
	sigma := cmp.Or((high-low)/1.349, 1)
	if sense(float64(f.start+100*f.step()), true) < low {
		return -sigma
	}
	return sigma
}
