package gather

import (
	"net/http"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/peer"
)

// Line 7 has just enough verdicts. One reaches only shard 5, soon after that is cut off from the leader.
func TestAHolderThatIsBrieflyCutOffBlindsNoLine(t *testing.T) {
	const healed = 1430 * time.Millisecond
	for _, cut := range []time.Duration{-time.Millisecond, 3 * time.Millisecond, 300 * time.Millisecond, 480 * time.Millisecond} {
		scenario(t, func(t *testing.T, r *rig) {
			closed, mesh := r.closed(), peer.NewMesh(5, nil)
			r.shards[5].Serve(mesh)
			hold := func() {
				if time.Since(closed) >= cut {
					time.Sleep(time.Until(closed.Add(healed)))
				}
			}
			r.astray = http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				hold()
				mesh.ServeHTTP(w, request)
				hold()
			})
			r.prompt(1)
			r.oneVerdictShort()
			r.send(0, 0, cut+8*time.Millisecond, []uint64{5})
			if set, took := r.gather(); len(set.Blind) > 0 || took > healed+Grace+stall {
				t.Errorf("cut at %v: %d blind, on %d reports, after %v", cut, len(set.Blind), set.Reports, took)
			}
		})
	}
}
