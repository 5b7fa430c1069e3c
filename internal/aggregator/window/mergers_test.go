package window

import (
	"context"
	"testing"
	"time"
)

// The leader fails just before a heartbeat, and the next one's first comes a beat later. Its second is a moment late.
func TestAMergerKeepsItsCollectorsThroughAnElection(t *testing.T) {
	t.Parallel()
	scenario(t, func(t *testing.T, r *rig) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		merger := r.newNode(ctx, 5)
		merger.Leader = merger.Claimant
		go merger.beat(ctx)
		for !merger.CutOff() {
			time.Sleep(ms)
		}
		merger.receive(1, note{Leads: 1}) // It is now in step with the merger's own beats.
		time.Sleep(2 * idleBeat)
		merger.receive(2, note{Leads: 2})
		if time.Sleep(idleBeat + hop); merger.CutOff() {
			t.Error("it is cut off a second after it heard the new leader")
		}
	})
}

// Heartbeats are a second apart between windows, which must not make an election look like an outage.
func TestAnElectionOfUnderTwoSecondsCutsNobodyOff(t *testing.T) {
	t.Parallel()
	for lost := time.Second; lost < 2*time.Second; lost += 100 * ms {
		scenario(t, func(t *testing.T, r *rig) {
			time.Sleep(lost)
			r.elect(0)
			time.AfterFunc(1900*ms, func() { r.elect(2) })
			for range 400 {
				if time.Sleep(10 * ms); r.nodes[3].CutOff() {
					t.Errorf("a voter is cut off if the leader is lost after %v", lost)
					return
				}
			}
		})
	}
}
