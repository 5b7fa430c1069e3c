package window

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// A committee is cut off for good. Its reports on some windows then come unasked, as JSON ones do: to one aggregator, or
// split between three. The oldest of those windows are beyond the horizon.
func TestAnAddendumTakesAnAlertAsSoonAsTheReportsAtHandProveIt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	scenario(t, func(t *testing.T, r *rig) {
		const windows = 100
		first := r.window
		for ; r.window < first+windows+10; r.window++ {
			r.prompt(1, normal)
		}
		for i, age := range []int64{windows - 2, windows - 5, 60, 50, 30, 9} {
			holders := uint64(1 + i%2*2)
			sent := r.schedule.Close(first + windows + int64(i)).Add(time.Duration(3500+900*i) * ms)
			r.window = first + windows - age
			for seat := range seats {
				r.post(0, seat, sent.Sub(r.closed()), strong(uint32(i)), 2+uint64(seat)%holders)
			}
			time.Sleep(time.Until(sent.Add(time.Second)))
			r.locked(func() {
				if r.alerted[r.line(0, uint32(i))].IsZero() {
					t.Errorf("a second after %d aggregators took its reports, a window that is %d old has no alert", holders, age)
				}
			})
		}
	})
}

// After an outage, one committee posts its backlog slowly, newest first. Each of those turns waits for another committee, which is
// alive and has no reports. The rest of the fleet has been slow to link, and waits to be asked.
func TestReportsThatKeepComingUnaskedHoldUpNoOtherWindowsTurn(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const windows = 60
	scenarioOn(t, tenSeconds, (windows+2)*tenSeconds.Window, func(t *testing.T, r *rig) {
		first, resumed := r.window, time.Now()
		for ; r.window < first+windows; r.window++ {
			sent := resumed.Add(15*time.Second + time.Duration(first+windows-r.window)*time.Second)
			for seat := range seats {
				r.post(0, seat, sent.Sub(r.closed()), normal, r.owners(0)...)
			}
		}
		for ; r.window < first+windows+12; r.window++ {
			r.prompt(0, normal)
		}
		time.Sleep(25 * time.Second)
		r.locked(func() {
			for _, collector := range r.activeEpoch.Committees[2].Members {
				r.reports[sent{first, collector}] = wire.AppendFindings(nil, new(strong(3)))
				delete(r.asked, sent{first, collector})
			}
		})
		time.Sleep(2 * wire.Cutoff)
		r.locked(func() {
			if r.alerted[r.line(2, 3)].IsZero() {
				t.Error("the oldest window has had no turn")
			}
		})
	})
}
