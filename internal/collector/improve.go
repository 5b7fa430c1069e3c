package collector

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A level has moved when it differs by so many times its noise, and by such a share of its size.
const (
	movedNoises = 5
	movedShare  = 0.1
)

// A levelJudge tells a repair from any other change, by the collector's own data.
type levelJudge struct {
	// others gives a metric's levels on the collector's other lines, in order.
	others func(metric string) []float64
	asked  map[string][]float64 // its answers so far
}

// usual returns the least, the median and the greatest level of a metric on the other lines. They are NaN if there is none.
func (j *levelJudge) usual(metric string) (least, median, most float64) {
	all, asked := j.asked[metric]
	if !asked {
		all = j.others(metric)
		j.asked[metric] = all
	}
	if len(all) == 0 {
		return math.NaN(), math.NaN(), math.NaN()
	}
	return all[0], all[len(all)/2], all[len(all)-1]
}

// departed reports whether a handed-over metric was away from its baseline. A faint fault can alert in the cluster and
// in no one collector's test, so one that was not alerting counts too. It must then pass both marks, and be for the worse.
func departed(b wire.Baseline, bad detect.Direction) bool {
	move, share := b.Now-b.Usual, movedShare*math.Abs(b.Usual)
	if b.Alerting {
		return math.Abs(move) > min(b.Noise, share)
	}
	return max(move-b.Above, -move-b.Below) > max(b.Noise, share) && (bad != detect.High || move > 0) && (bad != detect.Low || move < 0)
}

// nearerTheFault reports whether a level is nearer to where a handed-over metric was than to its baseline.
func nearerTheFault(level float64, b wire.Baseline) bool {
	return math.Abs(level-b.Now) < math.Abs(level-b.Usual)
}

func now(l detect.Baseline) float64   { return l.Now }
func usual(l detect.Baseline) float64 { return l.Usual }

// improved reports whether the metric of an unsure line's fault has moved from its old baseline for the better, and none for the worse.
// None may have stayed far worse than all other lines either. If nobody has said which of several metrics that is, it must have been worse than on all of those.
func (j *levelJudge) improved(d *doubt, after []detect.Baseline, value func(detect.Baseline) float64) (better bool) {
	for _, old := range d.baselines {
		blamed := slices.ContainsFunc(d.blamed, func(b wire.Baseline) bool { return b.Metric == old.Metric })
		level, ok := levelOf(after, old.Metric)
		from, to := old.Usual, value(level)
		switch {
		case !ok || !sameUnits(old, level):
		case !ceased(old, level.Bad, to) && math.Abs(to-from) <= max(movedNoises*max(old.Noise, level.Noise), movedShare*max(math.Abs(from), math.Abs(to))):
			if old.Bad = level.Bad; j.looksFaulty(d, old) {
				return false
			}
		case j.better(level, from, to):
			least, _, most := j.usual(old.Metric)
			worst := to > from && from < least-old.Noise || to < from && from > most+old.Noise
			better = better || blamed || len(d.blamed) == 0 && (len(d.baselines) == 1 || worst)
		default:
			return false
		}
	}
	return better
}

// ceased reports whether something that is bad when high has all but stopped. Errors can vary too much for any fall to stand out from their noise.
func ceased(old detect.Baseline, bad detect.Direction, to float64) bool {
	return bad == detect.High && old.Usual > old.Noise/2 && math.Abs(to) < movedShare*old.Usual
}

// looksFaulty reports whether a baseline is far worse than all other lines', or is blamed and nearer to its faulty level than
// to its usual one. That part of the fault may have ended before this collector met the line.
func (j *levelJudge) looksFaulty(d *doubt, level detect.Baseline) bool {
	below, above := j.beyond(level)
	return below && level.Bad != detect.High || above && level.Bad != detect.Low || slices.ContainsFunc(d.blamed, func(b wire.Baseline) bool {
		return b.Metric == level.Metric && nearerTheFault(level.Usual, b)
	})
}

// better takes a metric that is bad in both directions to have improved if it
// has gone at least half of the way to the other lines, or has come to lie among them.
func (j *levelJudge) better(level detect.Baseline, from, to float64) bool {
	switch level.Bad {
	case detect.High:
		return to < from
	case detect.Low:
		return to > from
	}
	least, median, most := j.usual(level.Metric)
	among := func(v float64) bool { return least-movedNoises*level.Noise <= v && v <= most+movedNoises*level.Noise }
	return math.Abs(to-median) <= math.Abs(from-median)/2 || among(to) && !among(from)
}

// mayBeRepair reports whether all the causes of an outlier may be a return to a healthy level that nobody here has seen.
// For a metric that is bad both ways any move may, unless the line was far beyond all others and has gone further.
func (j *levelJudge) mayBeRepair(before, after, causes []detect.Baseline) bool {
	return len(causes) > 0 && !slices.ContainsFunc(causes, func(cause detect.Baseline) bool {
		old, had := levelOf(before, cause.Metric)
		level, has := levelOf(after, cause.Metric)
		if !had || !has || level.Bad == detect.High || level.Bad == detect.Low {
			return true
		}
		below, above := j.beyond(old)
		return below && level.Now < old.Usual || above && level.Now > old.Usual
	})
}

// beyond reports whether a baseline is further from all the other lines' than those are from each other.
func (j *levelJudge) beyond(level detect.Baseline) (below, above bool) {
	least, _, most := j.usual(level.Metric)
	far := max(most-least, movedShare*math.Abs(level.Usual), movedNoises*level.Noise)
	return level.Usual < least-far, level.Usual > most+far
}

// sameUnits is false once the config has given a metric another kind.
func sameUnits(a, b detect.Baseline) bool {
	return a.Reading == "" || b.Reading == "" || (a.Reading == "gauge") == (b.Reading == "gauge")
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
