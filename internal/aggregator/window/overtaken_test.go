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
