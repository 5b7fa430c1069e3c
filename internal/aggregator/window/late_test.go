package window

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// Each leader freezes before it has stopped waiting for the one before, which then comes back.
func TestLeadersThatFailInTurnDeferNoList(t *testing.T) {
	for reign := 500 * ms; reign <= 2500*ms; reign += 200 * ms {
		scenario(t, func(t *testing.T, r *rig) {
			const election = 300 * ms
			r.prompt(1, normal)
			for seat := range need {
				r.send(0, seat, time.Duration(seat/(need-1))*(wire.Cutoff-time.Second), strong([]uint32{5, 6}[:min(seat+1, 2)]...))
			}
			for turn, at := uint64(1), wire.Cutoff+50*ms; at < wire.Deadline; turn, at = turn+1, at+election+reign {
				r.at(at, func() {
					r.elect(0)
					r.locked(func() { r.frozen = map[uint64]bool{(turn-1)%5 + 1: true} })
				})
				r.at(at+election, func() { r.elect(turn%5 + 1) })
			}
			if got := r.result(); got.late.Status != wire.Published || got.late.Complete || !slices.Equal(got.found(), []uint32{r.line(0, 5)}) {
				t.Errorf("with leaders of %v: after %v, %+v", reign, got.final, got.late)
			}
		})
	}
}

// They are slow as well as late, and the new leader is in a hurry. It must not go on without most aggregators.
func TestANewLeaderWaitsForMostHolders(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		for seat := range need {
			r.post(0, seat, time.Duration(seat/(need-1))*(wire.Cutoff-time.Second), strong(5), 3)
		}
		r.at(8*time.Second, func() {
			r.elect(0)
			r.locked(func() { r.slow = map[uint64]time.Duration{3: time.Second, 4: time.Second, 5: time.Second} })
		})
		r.at(wire.Cutoff+500*ms, func() { r.elect(1) })
		r.at(wire.Cutoff+510*ms, func() { r.elect(0) })
		r.at(wire.Cutoff+lastWait, func() { r.elect(2) })
		if got := r.result(); !got.late.Complete || len(got.late.Alerts) != 1 {
			t.Errorf("%+v", got.late)
		}
	})
}

// The owner freezes too late to be missed by the last call, which therefore asks nobody for its reports.
func TestReportsOfAnOwnerThatMissesTheLastCallAreAskedForAgain(t *testing.T) {
	for at := 7 * time.Second; at < wire.Cutoff; at += 500 * ms {
		scenario(t, func(t *testing.T, r *rig) {
			r.elect(r.owners(0)[1])
			r.prompt(1, normal)
			for seat := range need {
				r.send(0, seat, 0, strong([]uint32{5}[:min(seat, 1)]...))
			}
			r.freeze(at, r.owners(0)[0])
			r.send(0, need, at+100*ms, strong(5))
			if got := r.result(); len(got.late.Alerts) != 1 || got.late.Status != wire.Published {
				t.Errorf("frozen at %v: %+v", at, got.late)
			}
		})
	}
}
