package handover

import (
	"maps"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// variationRatio is how far the members' estimates of a metric's variation may differ and still agree.
	variationRatio = 4
	// fewStrays is a share of stray samples under which they need not agree. One more stray in a young baseline makes that much.
	fewStrays = 0.04
	// levelShare is the share of a level by which they may differ on it, however small the noise.
	levelShare = 0.001
	// spreadsApart is how many times their difference on a delay its fault must be. A young test sees nothing under about half of that.
	spreadsApart = 32
	// rateShare is the share of a rate of errors, or of a beat, by which they may differ on it.
	rateShare = 0.25
)

// agree returns what a majority of a committee expects of a line. answers has
// the complete ones, and majority is how many members make one.
//
// Any majority holds an honest member. So a level that a majority lie close to
// is close to an honest one, and a metric that a majority leave out is one that
// an honest member needs no baseline for. The result is complete only if each
// metric is settled in one of those ways, and a majority agree on whether it is faulty.
// A spare baseline counts as left out, and is passed on if they agree on it.
func agree(answers []wire.Expected, majority int) wire.Expected {
	offered, worked, failing := make([][]wire.Baseline, len(answers)), map[string]int{}, map[string]int{}
	warm := 0
	for i, answer := range answers {
		if offered[i] = answer.Baselines; !answer.Early {
			warm++
		}
		vote(worked, answer.Worked)
		vote(failing, answer.Failing)
	}
	baselines := fdr.ByName(offered, func(b wire.Baseline) string { return b.Metric })
	result := wire.Expected{Complete: len(answers) >= majority, Early: warm < majority}
	carried := func(votes int) bool {
		result.Complete = result.Complete && max(votes, len(answers)-votes) >= majority
		return votes >= majority
	}
	for _, metric := range slices.Sorted(maps.Keys(worked)) {
		if carried(worked[metric]) {
			result.Worked = append(result.Worked, metric)
		}
	}
	for _, metric := range slices.Sorted(maps.Keys(failing)) {
		if carried(failing[metric]) {
			result.Failing = append(result.Failing, metric)
		}
	}
	for _, metric := range slices.Sorted(maps.Keys(baselines)) {
		all := baselines[metric]
		needed := carried(count(all, func(b wire.Baseline) bool { return !b.Spare }))
		carried(count(all, func(b wire.Baseline) bool { return b.Alerting }))
		if len(all) < majority {
			continue
		}
		baseline, agreed := middle(all, majority)
		result.Complete, baseline.Spare = result.Complete && (agreed || !needed), !needed
		if baseline.Valid() && (agreed || needed) {
			result.Baselines = append(result.Baselines, baseline)
		}
	}
	return result
}

// vote counts each name once, however often one member gives it.
func vote(votes map[string]int, names []string) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		votes[name]++
	}
}

// middle returns the median of one metric's baselines, and whether a majority is
// close to it. Members differ when the level depends on where it is measured
// from, as a round trip does. The noise then grows to cover that.
func middle(offered []wire.Baseline, majority int) (_ wire.Baseline, agreed bool) {
	agreed = true
	// variation returns a bound on some honest member's estimate. It agrees if another's is not much under that, or under floor.
	variation := func(floor float64, value func(wire.Baseline) float64) (most, least float64) {
		values := fdr.Ascending(offered, value)
		most, least = values[majority-1], max(values[len(values)-majority], floor)
		agreed = agreed && most <= variationRatio*least
		return most, least
	}
	usual, spread := fdr.Median(offered, majority, func(b wire.Baseline) float64 { return b.Usual })
	now, nowSpread := fdr.Median(offered, majority, func(b wire.Baseline) float64 { return b.Now })
	m := wire.Baseline{Metric: offered[0].Metric, Usual: usual, Now: now}
	noise, near := variation(levelShare*math.Abs(m.Usual), func(b wire.Baseline) float64 { return b.Noise })
	wander, _ := variation(near, func(b wire.Baseline) float64 { return b.Wander })
	m.Step, _ = variation(near, func(b wire.Baseline) float64 { return b.Step })
	m.Strays, _ = variation(fewStrays, func(b wire.Baseline) float64 { return b.Strays })
	m.Noise, m.Wander = max(noise, spread), max(wander, spread)
	evidence := fdr.Ascending(offered, func(b wire.Baseline) float64 { return b.Evidence })
	m.Evidence = evidence[len(offered)-majority]
	rate, rated := commonRate(offered, majority, func(b wire.Baseline) float64 { return b.Rate })
	m.Rate = rate
	m.Beat, _ = commonRate(offered, majority, func(b wire.Baseline) float64 { return b.Beat })
	m.Leap, _ = fdr.Median(offered, majority, func(b wire.Baseline) float64 { return b.Leap })
	alerting, stopped, readings := 0, 0, map[string]int{}
	for _, b := range offered {
		if b.Alerting {
			alerting++
		}
		if b.Stopped {
			stopped++
		}
		if readings[b.Reading]++; readings[b.Reading] == majority {
			m.Reading = b.Reading
		}
	}
	m.Alerting, m.Stopped = 2*alerting > len(offered), stopped >= majority
	// They need not agree on a delay whose fault is clear in spite of that noise.
	if m.Alerting && count(offered, func(b wire.Baseline) bool { return b.Delay }) >= majority && now-usual >= spreadsApart*max(spread, nowSpread) {
		near = max(near, spread)
	}
	// Only its rate may show a fault in rare errors.
	return m, agreed && spread <= near && (rated || !m.Alerting && evidence[majority-1] == 0)
}

// commonRate returns the median of a rate if a majority is within rateShare of it, or else 0.
func commonRate(offered []wire.Baseline, majority int, value func(wire.Baseline) float64) (_ float64, agreed bool) {
	rate, _ := fdr.Median(offered, majority, value)
	near := 0
	for _, b := range offered {
		if math.Abs(value(b)-rate) <= rateShare*rate {
			near++
		}
	}
	if near < majority {
		return 0, false
	}
	return rate, true
}
