package window

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// The report that ends the last doubt comes when the leader can no longer commit. What it proposes then commits 25 s later.
func TestALateListThatCommitsLateIsDeferred(t *testing.T) {
	for _, last := range []fdr.Report{strong(5), normal} {
		scenario(t, func(t *testing.T, r *rig) {
			r.prompt(1, normal)
			for seat := range need - 1 {
				r.send(0, seat, 0, strong(5))
				r.send(0, need+seat, 0, normal)
			}
			r.at(time.Second, func() { r.trip.Store(uint64(25 * time.Second)) })
			r.send(0, need-1, 1100*ms, last)
			r.at(2*time.Second, func() { r.trip.Store(uint64(2 * hop)) })
			if got := r.result(); got.late.Status != wire.Deferred || len(got.late.Alerts) != len(last.Lines) {
				t.Errorf("after %v: %+v", got.final, got.late)
			}
		})
	}
}

// The commit of a batch tells only of its last command. Here an earlier one has no effect.
func TestALateAlertThatWasRefusedIsInTheFinalList(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		for seat := range need {
			r.send(0, seat, time.Duration(seat/(need-1))*3*time.Second, strong(5))
		}
		r.locked(func() {
			r.drop = func(c state.Command) bool {
				late, ok := c.(*state.Extend)
				return ok && !late.Final
			}
		})
		if got := r.result(); !slices.Equal(got.found(), []uint32{r.line(0, 5)}) {
			t.Errorf("%+v", got.late)
		}
	})
}

// The label is part of the answer, so it is chosen before its commit. Until then the leader sees the same, whether that commit will be quick or held up.
func TestLimitALabelCanBeReadLongAfterTheAlertsThatItCallsPublished(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(0, strong(3))
		r.at(3*hop, func() { r.trip.Store(uint64(40 * time.Second)) })
		r.at(time.Second, func() { r.trip.Store(uint64(2 * hop)) })
		got := r.result()
		if got.took > time.Second {
			t.Fatalf("the set took %v", got.took)
		}
		if got.late.Status != wire.Published || got.final <= wire.Deadline {
			t.Errorf("%v", got)
		}
	})
}

// Some commits in a row are slow, from the set's or from the cutoff on, and then the disks are well again.
func TestNothingThatWasReadableInTimeIsDeferred(t *testing.T) {
	for _, scene := range []struct{ from, trip, until time.Duration }{
		{0, 8 * time.Second, time.Second},
		{0, 14 * time.Second, time.Second},
		{0, 6 * time.Second, 7 * time.Second},
		{wire.Cutoff, 3 * time.Second, wire.Cutoff + time.Second},
	} {
		scenario(t, func(t *testing.T, r *rig) {
			r.at(scene.from, func() { r.trip.Store(uint64(scene.trip)) })
			r.at(scene.until, func() { r.trip.Store(uint64(2 * hop)) })
			r.prompt(min(1, int(scene.from)), normal) // A silent committee keeps the list open until the cutoff.
			r.window++
			r.prompt(0, normal)
			r.window--
			if got := r.result(); got.Status != wire.Published || got.late.Status != wire.Published || got.final > wire.Deadline {
				t.Errorf("%+v: the window is %v and its list %v, after %v", scene, got.Status, got.late.Status, got.final)
			}
		})
	}
}

// Each freezes before it can commit anything. A voter cannot tell that from being cut off from a majority that decides otherwise,
// so it may show nothing by the deadline, and "deferred" is the true label.
func TestLimitLeadersThatLastAMomentEachDeferALateList(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		for turn, at := uint64(1), wire.Cutoff; at < wire.Deadline; turn, at = turn+1, at+500*ms {
			r.at(at, func() {
				r.elect(0)
				r.locked(func() { r.frozen = map[uint64]bool{(turn-1)%5 + 1: true} })
			})
			r.at(at+480*ms, func() { r.elect(turn%5 + 1) })
		}
		got := r.result()
		if got.late.Status != wire.Deferred {
			t.Errorf("%v", got)
		}
	})
}
