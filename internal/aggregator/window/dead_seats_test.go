//go:build integration

package window

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Committee 0 has died in the outage. A live window has a late alert in another.
func TestACommitteeThatDiesInAnOutageDefersNoLiveList(t *testing.T) {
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
		if got.took > time.Second || len(got.late.Alerts) != 1 || r.alerted[r.line(1, 3)].Sub(r.closed()) > wire.Cutoff {
			t.Error(got)
		}
		if got.late.Status != wire.Published || got.final > wire.Cutoff+time.Second {
			t.Errorf("its list did not end at the cutoff: %v", got)
		}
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
func TestASeatThatReturnsAsItsCommitteeFallsSilentDefersNoList(t *testing.T) {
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
			if got.took > time.Second || got.final > wire.Cutoff+time.Second || got.late.Status != wire.Published {
				t.Error(got)
			}
		})
	}
}

// Two liars report too late for each set after an outage, and just in time for its cutoff, until one window that they skip.
// A line of that window hangs on them.
func TestLiarsThatAreLateAfterAnOutageDeferNoLiveList(t *testing.T) {
	t.Parallel()
	scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
		skipped := r.schedule.At(time.Now()) + 3
		for ; r.window <= skipped+5; r.window++ {
			r.prompt(1, normal)
			for seat := range seats {
				switch {
				case seat >= 2:
					r.send(0, seat, 0, map[bool]fdr.Report{true: strong(7), false: normal}[seat < 5])
				case r.window == skipped:
					r.send(0, seat, 24*time.Second, strong(7))
				default:
					r.send(0, seat, 8*time.Second, normal)
				}
			}
		}
		r.window = skipped
		if got := r.result(); got.late.Status != wire.Published || got.final > wire.Cutoff+time.Second || got.late.Complete {
			t.Errorf("the list: %v", got)
		}
		if got := r.amended(); len(got.found()) != 1 || !got.late.Complete {
			t.Errorf("with the addendum: %v", got)
		}
	})
}

// One seat of each committee is back only 55 s after an outage. Their weak faults alert only together, and with every report.
func TestAWeakFaultThatNeedsASeatWhichIsStillAwayIsInTheAddendum(t *testing.T) {
	t.Parallel()
	scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
		live, back := r.schedule.At(time.Now())+3, time.Now().Add(55*time.Second)
		for ; r.window <= live+12; r.window++ {
			for i := range seats * committees {
				r.send(i/seats, i%seats, map[bool]time.Duration{true: max(0, back.Sub(r.closed()))}[i%seats == 0], reportOf(1e-4))
			}
		}
		defer time.AfterFunc(15*time.Second, func() { r.elect(2) }).Stop()
		r.window = live
		if got := r.result(); got.late.Status != wire.Published || len(got.found()) > 0 {
			t.Errorf("the list: %v", got)
		}
		if got := r.amended(); len(got.found()) != committees || !got.late.Complete {
			t.Errorf("with the addendum: %v", got)
		}
	})
}

// One seat of each committee dies in an outage, and each committee has a borderline line.
func TestADeadSeatKeepsBorderlineLinesUndecidedForOnlyAMinute(t *testing.T) {
	t.Parallel()
	scenarioOn(t, tenSeconds, time.Minute, func(t *testing.T, r *rig) {
		live := r.schedule.At(time.Now()) + 8
		for ; r.window <= live; r.window++ {
			for i := range seats * committees {
				if i%seats > 0 {
					r.send(i/seats, i%seats, 0, reportOf(1e-4))
				}
			}
		}
		r.window = live
		if got := r.result(); len(got.undecided) > 0 {
			t.Error(got)
		}
	})
}
