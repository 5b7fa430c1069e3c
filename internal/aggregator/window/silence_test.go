package window

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// An outage's lists stay open, since nobody has their reports. The whole fleet comes back. Then the leader
// changes, and a seventh of the seats withhold their reports, which leaves a line in doubt.
func TestANewLeaderKnowsThatTheFleetIsBack(t *testing.T) {
	t.Parallel()
	scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
		first, back := r.window, r.schedule.At(time.Now())
		for r.window = back; r.window < back+6; r.window++ {
			for i := range seats * committees {
				if seat := i % seats; r.window < back+3 || seat > 0 {
					r.send(i/seats, seat, 0, map[bool]fdr.Report{true: strong(7), false: normal}[i < need])
				}
			}
		}
		r.window = back + 3
		r.at(-time.Second, func() { r.elect(2) })
		r.at(8*time.Second, func() { r.elect(3) })
		if got := r.result(); len(got.undecided) != 1 || got.late.Status != wire.Published || r.Head().LateFinal(first) {
			t.Errorf("%v, with %+v", got, r.Head().Missed)
		}
	})
}

// A line of a missed window hangs on one collector, which says that it has no report.
func TestElectionsDoNotProlongAListThatNobodyCanAddTo(t *testing.T) {
	t.Parallel()
	scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
		first, outage := r.window, time.Since(r.closed())
		time.AfterFunc(time.Second, func() { r.nodes[r.owners(0)[0]].Reports.TakeNone(r.activeEpoch.Committees[0].Members[0], first) })
		for ; r.window < first+30; r.window++ {
			for i := 1; i < seats*committees; i++ {
				r.send(i/seats, i%seats, 0, map[bool]fdr.Report{true: strong(7), false: normal}[r.window == first && i < need])
			}
		}
		for i := range 7 {
			defer time.AfterFunc(time.Duration(i+1)*25*time.Second, func() { r.elect(uint64(2 + i%4)) }).Stop()
		}
		r.window = first
		if got := r.result(); got.final-outage < backlogPatience || got.final-outage > backlogPatience+2*wire.Cutoff {
			t.Errorf("%v, of which the outage took %v", got, outage)
		}
	})
}

// After an outage, a seventh of the seats withhold their reports for good, which leaves a line in doubt.
func TestElectionsDoNotKeepWithholdersStrandedAfterAnOutage(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, every := range []time.Duration{13 * time.Second, 37 * time.Second, 55 * time.Second} {
		scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
			back := r.schedule.At(time.Now())
			for r.window = back; r.window < back+60; r.window++ {
				for i := range seats * committees {
					if seat := i % seats; seat > 0 {
						r.send(i/seats, seat, 0, map[bool]fdr.Report{true: strong(7), false: normal}[i < need])
					}
				}
			}
			for i := range int(200 * time.Second / every) {
				defer time.AfterFunc(time.Duration(i+1)*every, func() { r.elect(uint64(2 + i%4)) }).Stop()
			}
			r.window = back + 16
			if got := r.result(); len(got.undecided) != 1 || got.late.Status != wire.Published {
				t.Errorf("with an election every %v: %v", every, got)
			}
		})
	}
}
