package window

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// Most of a committee has moved to the standby. Two collectors report to the first owner, and one line needs their verdicts.
func TestAStandbyHasTheReportsThatGoToASilentOrReturnedOwner(t *testing.T) {
	for name, back := range map[string]time.Duration{"silent": never, "returned": -3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, r *rig) {
				first, standby := r.owners(0)[0], r.owners(0)[1]
				r.elect(r.owners(0)[2])
				r.window++
				r.freeze(-15*time.Second, first)
				r.at(back, func() { r.locked(func() { clear(r.frozen) }) })
				for committee := range committees {
					for seat := range seats {
						switch {
						case committee > 0:
							r.post(committee, seat, 0, normal, r.owners(committee)...)
						case seat < 2:
							r.send(0, seat, 0, normal)
						default:
							r.post(0, seat, 0, fdr.Report{NoData: []uint32{uint32(seat / 2)}}, standby)
						}
					}
				}
				r.window--
				r.prompt(0, normal)
				r.window++
				if got := r.result(); len(got.Blind) > 0 || got.took > 150*ms {
					t.Errorf("%d blind lines after %v", len(got.Blind), got.took)
				}
			})
		})
	}
}

// It has missed everybody's heartbeats, so the trouble is its own.
func TestAnAggregatorThatWasCutOffAsksForNothingAhead(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.freeze(-8*time.Second, 5)
		r.at(-4*time.Second, func() { r.locked(func() { clear(r.frozen) }) })
		time.Sleep(time.Until(r.closed()) - ms)
		r.locked(func() {
			for s, askers := range r.asked {
				if committee, _, _ := r.activeEpoch.Seat(s.collector); r.owners(committee)[0] != 5 || len(askers) > 1 {
					t.Fatalf("%v asked for a report of committee %d, whose owners are %v", askers, committee, r.owners(committee))
				}
			}
		})
	})
}
