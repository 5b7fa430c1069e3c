package handover

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Collectors in different places agree on no level of a delay. If they agree on all else about it, the reserve keeps each
// member's own level, and gives it back only to that member. So a liar's level misleads nobody else.

// levelsApart returns such levels for the metrics that a reserve only names. answers is by seat.
func levelsApart(reserve wire.Expected, answers []wire.Expected, majority int) (apart state.Apart) {
	// They are agreed on as if every member had measured the same level.
	var centred []wire.Expected
	for _, answer := range answers {
		if !answer.Complete {
			continue
		}
		answer.Baselines = slices.Clone(answer.Baselines)
		for i, own := range answer.Baselines {
			if named, ok := find(reserve.Baselines, own.Metric); ok && named.Unknown {
				answer.Baselines[i].Usual, answer.Baselines[i].Now = named.Usual, named.Usual
			}
		}
		centred = append(centred, answer)
	}
	shared := agreeOnReserve(centred, majority, true, nil)
	for _, named := range reserve.Baselines {
		b, ok := find(shared.Baselines, named.Metric)
		if !named.Unknown || !ok || b.Unknown {
			continue
		}
		b.Stopped = named.Stopped
		metric := state.SeatLevels{Baseline: b, Levels: make([]float32, len(answers))}
		for seat, answer := range answers {
			own, ok := find(answer.Baselines, b.Metric)
			if answer.Complete && ok && !own.Unknown && own.Reading == b.Reading && max(own.Noise, own.Wander) <= near(b)+2*b.Wander {
				metric.Seats, metric.Levels[seat] = metric.Seats|1<<seat, float32(own.Usual)
			}
		}
		apart.Metrics, apart.Complete = append(apart.Metrics, metric), shared.Complete
	}
	return apart
}

// sameApart reports whether fresh levels add too little to the kept ones to be worth a commit.
func sameApart(kept, fresh state.Apart) bool {
	return kept.Complete == fresh.Complete && slices.EqualFunc(kept.Metrics, fresh.Metrics, func(a, b state.SeatLevels) bool {
		for seat := range b.Levels {
			was, had := a.Of(seat)
			if is, has := b.Of(seat); has && (!had || !sameLevel(was, is)) {
				return false
			}
		}
		return true
	})
}

// ownLevels returns a reserve with the levels that one seat measured itself.
func ownLevels(reserve state.Reserve, seat int) wire.Expected {
	own, complete := reserve.Expected, reserve.Apart.Complete
	for _, metric := range reserve.Apart.Metrics {
		level, ok := metric.Of(seat)
		if i := slices.IndexFunc(own.Baselines, func(b wire.Baseline) bool { return b.Metric == metric.Metric }); ok && i >= 0 {
			own.Baselines[i] = level
		} else {
			complete = false
		}
	}
	own.Complete = own.Complete || complete
	return own
}

// narrowed mends a hand-over whose noise has grown to cover the members' differences, if the reserve has the asker's own levels.
func narrowed(expected, reserve wire.Expected) wire.Expected {
	if !reserve.Own {
		return expected
	}
	replaced := false
	for i, b := range expected.Baselines {
		own, ok := find(reserve.Baselines, b.Metric)
		if !ok || own.Unknown || own.Reading != b.Reading {
			reserve.Complete = false
		} else if b.Noise > near(own) {
			own.Now, own.Alerting, own.Spare, own.Stopped = own.Usual+b.Now-b.Usual, b.Alerting, b.Spare, b.Stopped
			if own.Valid() {
				expected.Baselines[i], replaced = own, true
			}
		}
	}
	if !replaced {
		return expected
	}
	return withReserve(expected, reserve)
}

func find(baselines []wire.Baseline, metric string) (wire.Baseline, bool) {
	i := slices.IndexFunc(baselines, func(b wire.Baseline) bool { return b.Metric == metric })
	if i < 0 {
		return wire.Baseline{}, false
	}
	return baselines[i], true
}
