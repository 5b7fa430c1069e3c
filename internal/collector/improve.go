package collector

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

// A level has moved when it differs by so many times its noise, and by such a share of its size.
const (
	movedNoises = 5
	movedShare  = 0.1
)

// A levelJudge tells a repair from any other change, by the collector's own data.
type levelJudge struct {
	// typical gives a metric's level on the collector's other lines, or NaN.
	typical func(metric string) float64
	asked   map[string]float64 // its answers so far
}

func now(l detect.Baseline) float64   { return l.Now }
func usual(l detect.Baseline) float64 { return l.Usual }

// improved reports whether some metric has moved from its old baseline for the better, and none for the worse.
func (j *levelJudge) improved(before, after []detect.Baseline, value func(detect.Baseline) float64) (better bool) {
	for _, old := range before {
		level, ok := levelOf(after, old.Metric)
		from, to := old.Usual, value(level)
		if !ok || math.Abs(to-from) <= max(movedNoises*max(old.Noise, level.Noise), movedShare*max(math.Abs(from), math.Abs(to))) {
			continue
		}
		if better = j.better(level, from, to); !better {
			return false
		}
	}
	return better
}

// better takes a metric that is bad in both directions to have improved if it
// has gone at least half of the way to the other lines.
func (j *levelJudge) better(level detect.Baseline, from, to float64) bool {
	switch level.Bad {
	case detect.High:
		return to < from
	case detect.Low:
		return to > from
	}
	typical, asked := j.asked[level.Metric]
	if !asked {
		typical = j.typical(level.Metric)
		j.asked[level.Metric] = typical
	}
	return math.Abs(to-typical) <= math.Abs(from-typical)/2
}

func levelOf(levels []detect.Baseline, metric string) (detect.Baseline, bool) {
	i := slices.IndexFunc(levels, func(l detect.Baseline) bool { return l.Metric == metric })
	if i < 0 {
		return detect.Baseline{}, false
	}
	return levels[i], true
}

// overflowed reports whether absurd samples have left a level that can be neither compared nor saved.
func overflowed(l detect.Baseline) bool {
	return !(math.Abs(l.Now)+math.Abs(l.Usual)+l.Noise <= math.MaxFloat64)
}
