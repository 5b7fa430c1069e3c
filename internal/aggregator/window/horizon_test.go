package window

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/must"
)

// oneCommittee is a cluster that has had one committee of so many seats for three horizons.
func oneCommittee(t *testing.T, size int, now time.Time) *statetest.Replica {
	first := tenSeconds.LastClosed(now) - 3*tenSeconds.Horizon()
	replica := statetest.New(t, tenSeconds, must.Get(placement.Synthetic(10, size, size, placement.Key{})), first)
	replica.Must(t, &state.Defer{Through: tenSeconds.LastClosed(now), NowMS: now.UnixMilli()})
	return replica
}

// Steps of the clocks move the end of the last outage, and elections come between them.
func TestNoStepOfTheClocksEndsTheWaitForASilentCommittee(t *testing.T) {
	now := time.Now()
	head := oneCommittee(t, 3, now).Head()
	for seed := range uint64(200) {
		random, at, b := rand.New(rand.NewPCG(seed, 0)), now, &backlog{}
		resumed := head.Schedule.Close(head.First + random.Int64N(20) - 10)
		b.resume(head, resumed)
		b.Last = now
		for range 5 {
			step := time.Duration(random.Int64N(int64(12*time.Second))) - 9*time.Second
			at, resumed = at.Add(step), resumed.Add(step)
			if random.IntN(2) == 0 {
				n := &Node{Config: Config{Leader: func() (uint64, uint64) { return 1, 1 }}, silences: b.silences}
				b.begin(at, n.takeOver(at))
			}
			if b.resume(head, resumed); b.pastHorizon(head, head.First+30, at) {
				t.Fatalf("seed %d: the wait has ended after a step of %v", seed, step)
			}
		}
	}
}

func TestTheHorizonRestartsWheneverTooFewSeatsReportToAlert(t *testing.T) {
	now := time.Now()
	for quarantined := range 4 {
		replica := oneCommittee(t, seats, now)
		if quarantined > 0 {
			replica.Must(t, &state.Quarantine{Collectors: replica.Head().Current.Committees[0].Members[seats-quarantined:]})
		}
		head := replica.Head()
		for reported := 1 + (seats-quarantined)/2; reported <= seats-quarantined; reported++ {
			live, b := newTally(head, keyOf(head, head.Decided()), 1), &backlog{}
			live.phase, live.committees[0].merged = gathered, 1<<reported-1
			if b.noteAway(live, moment{now: now, closed: now}); b.Last.Equal(now) != (reported < need) {
				t.Errorf("with %d seats quarantined and %d reports, the last silence was at %v", quarantined, reported, b.Last)
			}
		}
	}
}

// Seat 0 has said that it has no report. Seat 1 has lost its own, which a holder still has. Seat 2 is cut off.
func TestAMissedWindowWaitsForASeatThatWouldJoinAReportAtHand(t *testing.T) {
	now := time.Now()
	head, b := oneCommittee(t, 3, now).Head(), &backlog{}
	for held, want := range map[uint64]bool{0b010: true, 0: false} {
		missed := newTally(head, keyOf(head, head.Decided()-12), 1)
		missed.reopenUnranked()
		missed.phase, missed.turnAt = resting, now
		missed.committees[0].none, missed.committees[0].known = 0b011, held
		if got := b.mayGrow(missed, moment{now: now, closed: head.Schedule.Close(missed.key.Window)}); got != want {
			t.Errorf("with the seats %b at hand, it waits: %v", held, got)
		}
	}
}
