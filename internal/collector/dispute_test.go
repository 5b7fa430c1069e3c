package collector

import (
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// disputing has the cluster call L3 disputed in so many answers, and know no baselines.
func (b *bench) disputing(answers int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ask = func(question wire.Handover) {
		if answer := question.Reply(); question.Disputes {
			if answer.Disputes, answers = true, answers-1; answers >= 0 {
				answer.Disputed = l3
			}
			go b.onHandover(*answer)
		}
	}
}

func TestALearnerAbstainsOnADisputedLineUntilItIsSeenWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchOn(t, "", nil)
		b.tell(troubleOf(nil, l3))
		b.disputing(lastingDispute) // The liars may then fall silent for a while.
		b.neverPasses(100, -15)
		if b.offered(3).Complete {
			t.Error("it offers the level that it learnt")
		}
		b.tell(troubleOf(nil, nil))
		b.poll(2 * window)
		b.wantLast(nil, nil)
	})
}

// Liars who call a new line faulty dispute it as soon as one honest collector is warm.
func TestADisputeThatEndsWhenTheLearnersAbstainBlindsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchOn(t, "", nil)
		b.tell(troubleOf(nil, l3))
		b.disputing(lastingDispute - 1)
		b.poll(warmUp / 2)
		b.wantLast(nil, nil)
	})
}
