package collector

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Where a line has several series under one metric, each collector numbers them in
// the order of its own feed. So an heir pairs their baselines by level, not by name.

// clearlyNearer is how many times further than its own level another series' must lie.
const clearlyNearer = 3

// pairSiblings gives the offered baselines of such series this collector's names. It leaves out those
// that it cannot pair, and says whether any of them was needed, and whether warming up could still help.
func pairSiblings(offered []wire.Baseline, own []detect.Baseline) (paired []wire.Baseline, lost, cold bool) {
	for _, b := range offered {
		family := detect.Family(b.Metric)
		theirs := slices.DeleteFunc(slices.Clone(offered), func(o wire.Baseline) bool { return detect.Family(o.Metric) != family })
		ours := slices.DeleteFunc(slices.Clone(own), func(o detect.Baseline) bool { return detect.Family(o.Metric) != family })
		if len(theirs) == 1 && len(ours) <= 1 && b.Metric == family {
			paired = append(paired, b)
			continue
		}
		warm := len(ours) >= max(2, len(theirs))
		i := slices.IndexFunc(ours, func(o detect.Baseline) bool {
			near := clearlyNearer * distance(o, b)
			return !slices.ContainsFunc(ours, func(other detect.Baseline) bool { return other.Metric != o.Metric && distance(other, b) <= near }) &&
				!slices.ContainsFunc(theirs, func(other wire.Baseline) bool { return other.Metric != b.Metric && distance(o, other) <= near })
		})
		if warm && i >= 0 {
			b.Metric = ours[i].Metric
			paired = append(paired, b)
		} else if !b.Spare {
			lost, cold = true, cold || !warm
		}
	}
	return paired, lost, cold
}

// distance allows for a repair since the baseline was offered.
func distance(own detect.Baseline, offered wire.Baseline) float64 {
	return min(math.Abs(own.Now-offered.Now), math.Abs(own.Now-offered.Usual))
}
