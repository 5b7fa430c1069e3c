package window

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Just a majority have data on a line, and one of those reaches only an aggregator that is not its owner.
func TestALineWithFewVerdictsIsNotBlindIfOneGoesToAnotherAggregator(t *testing.T) {
	t.Parallel()
	for name, said := range map[string][]fdr.Report{
		"too few verdicts": {normal, normal, normal, {NoData: []uint32{7}}, {NoData: []uint32{7}}, {NoData: []uint32{7}}},
		"contested":        {normal, normal, normal, strong(7), strong(7), {NoData: []uint32{7}}},
	} {
		scenario(t, func(t *testing.T, r *rig) {
			r.prompt(1, normal)
			for seat, report := range said {
				r.send(0, seat, 0, report)
			}
			r.post(0, seats-1, 0, normal, r.Head().Owners(0)[wire.Owners])
			if got := r.result(); got.BlindLines > 0 || got.took > 250*ms {
				t.Errorf("%s: %v", name, got)
			}
		})
	}
}

// No seat has data on a line, so the report that has gone elsewhere can change nothing.
func TestASetFetchesNoStrayReportThatCannotMatter(t *testing.T) {
	t.Parallel()
	scenario(t, func(t *testing.T, r *rig) {
		r.locked(func() {
			r.lose = func(_, _ uint64, n note) bool {
				if n.Request != nil {
					t.Errorf("the leader asks for %+v", n.Request.Wants)
				}
				return false
			}
		})
		r.prompt(1, normal)
		for seat := range seats - 1 {
			r.send(0, seat, 0, fdr.Report{NoData: []uint32{7}})
		}
		r.post(0, seats-1, 0, normal, r.Head().Owners(0)[wire.Owners])
		if got := r.result(); got.BlindLines != 1 {
			t.Error(got)
		}
	})
}

// Each committee's weak fault alerts only with every report. One of those goes to an aggregator that owns another committee.
// Whether that one tells of it before the committee's view or after, the set has the fault.
func TestAWeakFaultIsNotLostWhileAnAggregatorHasItsLastReport(t *testing.T) {
	t.Parallel()
	// sent is when that report is, and others when those of committee 1 are.
	for name, scene := range map[string]struct{ sent, others time.Duration }{
		"before the first view": {}, "after it": {sent: 110 * ms, others: 130 * ms},
	} {
		scenario(t, func(t *testing.T, r *rig) {
			weak := reportOf(1e-4)
			r.prompt(2, weak)
			for seat := range seats {
				r.send(1, seat, scene.others, weak)
			}
			for seat := range seats - 1 {
				r.send(0, seat, 0, weak)
			}
			r.post(0, seats-1, scene.sent, weak, r.strayHolder())
			if got := r.result(); len(got.Alerts) != committees || len(got.undecided) > 0 || got.late.Status != wire.Published {
				t.Errorf("%s: %v", name, got)
			}
		})
	}
}

// strayHolder returns a follower that is no owner of committee 0.
func (r *rig) strayHolder() uint64 {
	others := r.Head().Owners(0)[wire.Owners:]
	if others[0] == 1 {
		return others[1]
	}
	return others[0]
}

// A new leader has the nearest holders' views at once, and hears later of a report that has gone to a distant one.
func TestANewLeaderLosesNoWeakFaultWhoseLastReportIsAtADistantAggregator(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		scenario(t, func(t *testing.T, r *rig) {
			random, weak, far := rand.New(rand.NewPCG(seed, 0)), reportOf(1e-4), r.strayHolder()
			r.locked(func() { r.slow[far] = time.Duration(20+random.IntN(100)) * ms })
			for committee := range committees {
				holder := r.owners(committee)[0]
				if holder == far {
					holder = r.owners(committee)[1]
				}
				for seat := range seats {
					if committee == 0 && seat == seats-1 {
						holder = far
					}
					r.post(committee, seat, -time.Second, weak, holder)
				}
			}
			r.at(-20*ms, func() { r.elect(0) })
			r.at(time.Duration(150+random.IntN(200))*ms, func() { r.elect(1) })
			if got := r.result(); len(got.found()) != committees {
				t.Errorf("seed %d: %v", seed, got)
			}
		})
	}
}
