package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

// A test turns each line's samples for a window into a p-value, or NaN.
type test interface {
	window(number int64, samples [][]point) []float64
	clone() test
}

// A setting is what a candidate is told about its lines.
type setting struct {
	lines  int
	length time.Duration
	bad    detect.Direction
	// cumulative is told to the losers only. The shipped test has to notice.
	cumulative  bool
	intolerant  bool
	acceptAfter time.Duration
	// metric and named are told to the shipped test only.
	metric string
	named  map[string]detect.MetricConfig
}

var candidates = map[string]func(setting) test{
	"shipped":     newShipped,
	"robust-z":    func(s setting) test { return newPerLine(s, func() scorer { return &robustZ{} }) },
	"plain-count": func(s setting) test { return newPerLine(s, func() scorer { return &plainCount{} }) },
	"pooled-mean": newPooledMean,
}

// shipped is the collector's test.
type shipped struct {
	detector *detect.Detector
	metric   detect.MetricID
}

func newShipped(s setting) test {
	metrics := detect.MetricConfig{Bad: s.bad, Tolerance: detect.Tolerance{Stated: s.intolerant}}
	if s.metric != "" {
		metrics = detect.MetricConfig{}
	}
	d := detect.New(detect.Config{Metrics: s.named, Others: metrics, AcceptAfter: s.acceptAfter}, s.length)
	for i := range s.lines {
		d.AddLine(fmt.Sprint(i))
	}
	metric, _ := d.Metric(cmp.Or(s.metric, "value"))
	return shipped{d, metric}
}

func (s shipped) window(number int64, samples [][]point) []float64 {
	for line, points := range samples {
		for _, p := range points {
			s.detector.Observe(line, s.metric, p.at, p.value)
		}
	}
	return s.detector.Close(number)
}

func (s shipped) clone() test { return shipped{s.detector.Clone(), s.metric} }

// A scorer tests one line's window for a rise.
type scorer interface {
	score(values []float64) float64
	clone() scorer
}

// perLine runs a scorer for each line and bad direction.
type perLine struct {
	setting
	signs   []float64
	scorers []scorer
	last    []point
	values  []float64
}

func newPerLine(s setting, fresh func() scorer) *perLine {
	t := &perLine{setting: s, last: make([]point, s.lines), signs: []float64{1, -1}}
	switch s.bad {
	case detect.High:
		t.signs = t.signs[:1]
	case detect.Low:
		t.signs = t.signs[1:]
	}
	for range s.lines * len(t.signs) {
		t.scorers = append(t.scorers, fresh())
	}
	return t
}

func (t *perLine) window(_ int64, samples [][]point) []float64 {
	p := make([]float64, len(samples))
	for line, points := range samples {
		p[line] = 1
		for i, sign := range t.signs {
			if t.read(line, points, sign); len(t.values) == 0 {
				p[line] = math.NaN()
				break
			}
			p[line] = min(p[line], float64(len(t.signs))*t.scorers[line*len(t.signs)+i].score(t.values))
		}
		if len(points) > 0 {
			t.last[line] = points[len(points)-1]
		}
	}
	return p
}

func (t *perLine) read(line int, points []point, sign float64) {
	t.values = t.values[:0]
	last := t.last[line]
	for _, p := range points {
		if !t.cumulative {
			t.values = append(t.values, sign*p.value)
		} else if p.value >= last.value && p.at.After(last.at) && !last.at.IsZero() {
			t.values = append(t.values, sign*(p.value-last.value)/p.at.Sub(last.at).Seconds())
		}
		last = p
	}
}

func (t *perLine) clone() test {
	twin := &perLine{setting: t.setting, signs: t.signs, last: slices.Clone(t.last)}
	for _, s := range t.scorers {
		twin.scorers = append(twin.scorers, s.clone())
	}
	return twin
}

func median(values []float64) float64 {
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

func mean(values []float64) float64 {
	sum := 0.0
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}
