//go:build integration

package window

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Committee 0 has died in the outage. A live window has a late alert in another.
func TestKnownIssueACommitteeThatDiesInAnOutageDefersLiveLists(t *testing.T) {
	t.Parallel()
	scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
		live := r.schedule.At(time.Now()) + 1
		for ; r.window <= live+30; r.window++ {
			r.prompt(2, normal)
			for seat := range seats {
				r.send(1, seat, map[bool]time.Duration{true: 3 * time.Second}[r.window == live], strong(3))
			}
		}
		r.window = live
		got := r.result()
		if got.took > time.Second || len(got.late.Alerts) != 1 || r.alerted[r.line(1, 3)].Sub(r.closed()) > wire.Cutoff || got.final > 5*time.Minute {
			t.Error(got)
		}
		knownbug.Shows(t, got.late.Status != wire.Published, "%v", got)
	})
}

func TestADeadMinorityKeepsAnOutagesListOpenForOnlyAMinute(t *testing.T) {
	t.Parallel()
	scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
		outage := time.Since(r.closed())
		r.holdToCutoff()
		if waited := r.result().final - outage; waited > backlogPatience+wire.Cutoff {
			t.Errorf("it ends %v after the outage", waited)
		}
	})
}

// All of a committee but one seat come back from an outage. Three windows later, only that seat reports.
func TestKnownIssueASeatThatReturnsAsItsCommitteeFallsSilentDefersAList(t *testing.T) {
	t.Parallel()
	for _, wasAway := range []bool{false, true} {
		scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
			silent := r.schedule.At(time.Now()) + 3
			for ; r.window <= silent+30; r.window++ {
				r.prompt(1, normal)
				for seat := range seats {
					if seat > 0 && r.window != silent || seat == 0 && (!wasAway || r.window >= silent) {
						r.send(0, seat, 0, normal)
					}
				}
			}
			r.window = silent
			got := r.result()
			if got.took > time.Second || got.final > 5*time.Minute || !wasAway && got.late.Status != wire.Published {
				t.Error(got)
			}
			if wasAway {
				knownbug.Shows(t, got.late.Status != wire.Published, "%v", got)
			}
		})
	}
}
