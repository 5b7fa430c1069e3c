//go:build integration

package anchors_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

// While one committee is cut off, the other loses members and lines are added. On odd seeds, its collectors restart before they return.
func TestACommitteeThatIsCutOffLosesNoFaultToChangesThatItMissed(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onCarrier(t, simcluster.Config{Lines: 40, Collectors: 8, PerLine: 3}, oneMetric, 8, 0, func(c *carrier) {
				ours, theirs, random := c.members(0), c.members(1), rand.New(rand.NewPCG(seed, 0))
				c.data = map[string]string{}
				for _, name := range ours {
					c.data[name] = c.t.TempDir()
				}
				c.restart(ours...)
				c.skip(40)
				c.expect(1, c.faulty, nil, nil)
				time.Sleep(time.Second)
				heal := c.Network.Cut(func(f simnet.Flow) bool { return slices.Contains(ours, f.Dialer) })
				for _, act := range random.Perm(4)[:3] {
					if act < 2 {
						c.begin(client.ChangeRequest{Remove: theirs[act : act+1], Force: true, Trust: true})
					} else {
						var edit client.InventoryEdit
						for _, line := range lineNames(100*act, 100*act+8) {
							edit.Put = append(edit.Put, client.LinePut{Line: line})
						}
						must.Get(c.operator.EditInventory(c.t.Context(), edit))
					}
					for done := false; !done; done = must.Get(c.operator.Progress(c.t.Context())).Done {
						time.Sleep(3 * c.Schedule.Window)
					}
				}
				windows := c.Schedule.LastClosed(time.Now().Add(-time.Second)) - c.window
				if seed%2 == 1 {
					c.restart(ours...)
				}
				heal()
				time.Sleep(3 * time.Minute)
				alerts := c.alertsIn(windows, "late/addendum")
				for _, line := range c.faulty {
					if alerts[line] != windows {
						c.t.Errorf("%s alerts in %d of %d windows", line, alerts[line], windows)
					}
				}
			})
		})
	}
}
