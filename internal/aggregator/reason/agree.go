package reason

import (
	"maps"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// digits is how many a reason keeps. More would show only the rounding in a collector's arithmetic.
const digits = 6

// agree returns the reason that a majority of a committee give, or none. Of several
// metrics it takes the one that most name, and then the one that most name first.
func agree(answers Answers, majority int) (best wire.Reason) {
	said := slices.Collect(maps.Values(answers))
	first := map[string]int{}
	for _, reasons := range said {
		if len(reasons) > 0 {
			first[reasons[0].Metric]++
		}
	}
	named := fdr.ByName(said, func(r wire.Reason) string { return r.Metric })
	for _, metric := range slices.Sorted(maps.Keys(named)) {
		votes, most := len(named[metric]), len(named[best.Metric])
		if votes < majority || votes < most || votes == most && first[metric] <= first[best.Metric] {
			continue
		}
		if reason, sound := middle(named[metric], majority); sound {
			best = reason.Rounded(digits)
		}
	}
	return best
}

// middle returns the medians of one metric's reasons, and whether they are sound. They are if
// there are too many for a minority to hold the middle, or else if a majority lie near them.
func middle(reasons []wire.Reason, majority int) (_ wire.Reason, sound bool) {
	value, valueSpread := fdr.Median(reasons, majority, func(r wire.Reason) float64 { return r.Value })
	expected, expectedSpread := fdr.Median(reasons, majority, func(r wire.Reason) float64 { return r.Expected })
	near := max(valueSpread, expectedSpread) <= scale(value, expected)/3
	return wire.Reason{Metric: reasons[0].Metric, Value: value, Expected: expected, Cause: commonCause(reasons, majority)}, near || len(reasons) >= 2*majority-1
}

// agreeOnCause returns the cause that a majority give. Those that have heard of a loss of power count with those that
// await the cause, since each has its own poller.
func agreeOnCause(answers Answers, majority int) wire.Cause {
	var first []wire.Reason
	hungUp := 0
	for _, reasons := range answers {
		if len(reasons) == 0 {
			continue
		}
		reason := reasons[0]
		if reason.Metric == wire.SessionEnded {
			hungUp++
		}
		if reason.Cause == wire.PowerLost {
			reason.Cause = wire.CauseAwaited
		}
		first = append(first, reason)
	}
	if hungUp >= majority {
		return wire.HungUp
	}
	return commonCause(first, majority)
}

// commonCause returns the cause that a majority give, or none.
func commonCause(reasons []wire.Reason, majority int) wire.Cause {
	votes := map[wire.Cause]int{}
	for _, r := range reasons {
		votes[r.Cause]++
		if votes[r.Cause] >= majority {
			return r.Cause
		}
	}
	return ""
}

// scale is how far a value has left what was expected. Its own size says nothing, since a level in dBm has an arbitrary zero.
// A share of probes rests on so few at each collector that only its whole range will do.
func scale(value, expected float64) float64 {
	if isShare := (expected == 0 || expected == 1) && value >= 0 && value <= 1; isShare {
		return max(value, expected)
	}
	return math.Abs(value - expected)
}
