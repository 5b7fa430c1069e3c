package window

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// A window closes shortly before an outage ends. The whole fleet reports the next one on time, and this one only afterwards.
func TestAWindowThatClosedJustBeforeAnOutageEndedIsNotDeferredForALaterOne(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for ends := 2 * time.Second; ends < 8*time.Second; ends += time.Second {
		for _, behind := range []time.Duration{time.Second, 30 * time.Second} {
			scenario(t, func(t *testing.T, r *rig) {
				r.at(-4*time.Second, func() { r.elect(0) })
				r.at(ends, func() { r.elect(2) })
				for i := range seats * committees {
					r.send(i/seats, i%seats, r.schedule.Window+behind, twoFaults())
				}
				r.window++
				r.prompt(0, twoFaults())
				if got := r.result(); got.took > 3*time.Second || len(got.Alerts) != 2*committees {
					t.Errorf("if it ends after %v, the live window is %v", ends, got)
				}
				r.window--
				got := r.result()
				if got.Status != wire.Published || len(got.found()) != 2*committees || behind == time.Second && 5*len(got.Alerts) < 4*2*committees {
					t.Errorf("if it ends after %v, with reports %v behind: %v", ends, behind, got)
				}
			})
		}
	}
}

// Most collectors have no report on the first window after an outage, and report on all later ones.
func TestAThinWindowJustAfterAnOutageHoldsNoLaterOneThatIsReady(t *testing.T) {
	t.Parallel()
	scenarioOn(t, wire.Schedule{Window: time.Second}, 0, func(t *testing.T, r *rig) {
		r.at(-time.Second/2, func() { r.elect(0) })
		r.at(4500*time.Millisecond, func() { r.elect(2) })
		thin := r.window + 5
		for ; r.window <= thin+4; r.window++ {
			for i := range seats * committees {
				if r.window != thin || i%seats < need-1 {
					r.send(i/seats, i%seats, 0, normal)
				}
			}
		}
		r.window = thin + 1
		if got := r.result(); got.took > 3*time.Second {
			t.Errorf("the next window is %v", got)
		}
	})
}
