package window

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// postJSON has a seat of the first committee report at the close to all three owners, as docs/api.md asks.
func (r *rig) postJSON(seat int, report fdr.Report) {
	r.at(hop, func() {
		for _, id := range r.owners(0) {
			_ = r.nodes[id].Reports.TakePosted(r.activeEpoch.Committees[0].Members[seat], reports.Key{Window: r.window, Epoch: 1}, wire.AppendFindings(nil, &report))
		}
	})
}

// A bare majority reports in JSON, so each owner has a view. In those alone, line 7 is blind.
func TestAViewOfJSONReportsDoesNotStandForTheLinkedCollectors(t *testing.T) {
	for name, linked := range map[string]func(r *rig, seat int){
		"the first owner's view is slow": func(r *rig, seat int) {
			r.locked(func() { r.slow[r.owners(0)[0]] = 90 * ms })
			r.send(0, seat, 0, normal)
		},
		"the first owner is frozen": func(r *rig, seat int) {
			r.freeze(0, r.owners(0)[0])
			r.send(0, seat, 0, normal)
		},
		"they are still at the fourth owner, which is slow": func(r *rig, seat int) {
			r.locked(func() { r.slow[r.Head().Owners(0)[3]] = 90 * ms })
			r.post(0, seat, 0, normal, r.Head().Owners(0)[3])
		},
	} {
		scenario(t, func(t *testing.T, r *rig) {
			r.elect(r.owners(0)[1])
			for committee := 1; committee < committees; committee++ {
				for seat := range seats {
					r.post(committee, seat, 0, normal, r.owners(0)[1])
				}
			}
			for seat := range need {
				r.postJSON(seat, fdr.Report{NoData: []uint32{7}[:min(seat, 1)]})
			}
			for seat := need; seat < seats; seat++ {
				linked(r, seat)
			}
			if got := r.result(); got.BlindLines > 0 || got.took > 750*ms {
				t.Errorf("%s: %d blind lines after %v", name, got.BlindLines, got.took)
			}
		})
	}
}

func TestSilentSeatsBesideJSONReportsCostALastCallAtMost(t *testing.T) {
	for linked, limit := range map[int]time.Duration{0: 450 * ms, 2: 150 * ms} {
		scenario(t, func(t *testing.T, r *rig) {
			r.prompt(1, normal)
			for seat := range need {
				r.postJSON(seat, normal)
			}
			for seat := range linked {
				r.send(0, need+seat, 0, normal)
			}
			if got := r.result(); got.BlindLines > 0 || got.took > limit {
				t.Errorf("with %d linked collectors: %d blind lines after %v", linked, got.BlindLines, got.took)
			}
		})
	}
}

// Each committee has a line that stays in doubt. Its liars report around the cutoff, each to a holder of its choice.
func TestLiarsAtTheCutoffDeferNoList(t *testing.T) {
	lengthy.Test(t)
	for seed := range uint64(20) {
		scenario(t, func(t *testing.T, r *rig) {
			random := rand.New(rand.NewPCG(seed, 0))
			for committee := range committees {
				for seat := range seats {
					if seat < need {
						r.send(committee, seat, 0, strong([]uint32{5}[:min(seat, 1)]...))
					} else {
						r.post(committee, seat, wire.Cutoff+time.Duration(random.IntN(500)-100)*ms, normal, uint64(1+random.IntN(5)))
					}
				}
			}
			if got := r.result(); got.late.Status != wire.Published || got.final > wire.Cutoff+time.Second {
				t.Errorf("seed %d: %+v after %v", seed, got.late, got.final)
			}
			if got := r.amended(); !got.late.Complete || got.final > wire.Deadline {
				t.Errorf("seed %d, with the addendum: %v", seed, got)
			}
		})
	}
}
