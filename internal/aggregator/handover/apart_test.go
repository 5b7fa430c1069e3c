package handover

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// atDistances answers for members that each have their own delay. The last has a far noisier path.
func atDistances(delays ...float64) member {
	return func(seat int, question *wire.Handover) *wire.Handover {
		answer, noise := question.Reply(), 0.25
		if seat == 4 {
			noise = 3
		}
		for _, position := range question.Asked {
			answer.Answers[position] = wire.Expected{Complete: true, Baselines: []wire.Baseline{{Metric: "rtt", Usual: delays[seat], Noise: noise}}}
		}
		return answer
	}
}

// toldDelays returns the level of a healthy line's reserve that each seat is given, or 0 if it is given none.
func (r *rig) toldDelays() (delays []float64) {
	head := r.replica.Head()
	for _, id := range r.members {
		got, delay := r.Take(head, id, wire.Handover{Revision: head.Revision, Epoch: 1, Reserve: true, Asked: []uint32{1}}).Answers[1], 0.0
		if b := got.Baselines[0]; got.Complete == b.Unknown || got.Complete && (b.Noise != 0.25 || !got.Own) {
			r.t.Errorf("a member is told %+v", got)
		} else if got.Complete {
			delay = b.Usual
		}
		delays = append(delays, delay)
	}
	return delays
}

// The first member lies in the second round.
func TestEachMemberIsGivenOnlyItsOwnLevel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for _, delays := range [][]float64{{10, 20, 30, 40, 50}, {9000, 20, 30, 40, 50}, {9000, 20, 30, 45, 50}} {
			r.renew(nil, atDistances(delays...))
			if got := r.toldDelays(); !slices.Equal(got, append(delays[:4:4], 0)) {
				t.Errorf("members that measure %v are told %v", delays, got)
			}
		}
	})
}

func TestAHandOverIsNarrowedOnlyByTheAskersOwnLevels(t *testing.T) {
	wide, own := wire.Baseline{Metric: "rtt", Usual: 30, Now: 70, Noise: 10, Alerting: true}, wire.Baseline{Metric: "rtt", Usual: 10, Now: 10, Noise: 0.25}
	moved, later := wire.Baseline{Metric: "rtt", Usual: 10, Now: 50, Noise: 0.25, Alerting: true}, wire.Baseline{Metric: "snr", Noise: 9}
	for name, c := range map[string]struct {
		handed, want  []wire.Baseline
		own, complete bool
	}{
		"its own":                         {[]wire.Baseline{wide}, []wire.Baseline{moved}, true, true},
		"another's":                       {[]wire.Baseline{wide}, []wire.Baseline{wide}, false, false},
		"a metric that the reserve lacks": {[]wire.Baseline{wide, later}, []wire.Baseline{moved, later}, true, false},
	} {
		got := narrowed(wire.Expected{Baselines: c.handed}, wire.Expected{Complete: true, Own: c.own, Baselines: []wire.Baseline{own}})
		if got.Complete != c.complete || !slices.Equal(got.Baselines, c.want) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
