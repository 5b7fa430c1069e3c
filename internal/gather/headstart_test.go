package gather

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

// stand begins a head start some time after the close, and lets the election last so long.
func (r *rig) stand(after, election time.Duration) {
	time.Sleep(time.Until(r.closed().Add(after)))
	r.gatherer.HeadStart = new(HeadStart)
	r.gatherer.Anticipate(r.replica.Head())
	time.Sleep(election)
}

func TestACandidateHasTheSetByItsElection(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.slow.Store(int64(30 * time.Millisecond))
		r.stalled.Store(uint64(2), time.Now())
		r.prompt(0)
		r.stand(Grace, 100*time.Millisecond)
		if set, took := r.gather(); took != Grace+100*time.Millisecond || set.Reports != seats*committees {
			t.Fatalf("%+v after %v", set, took)
		}
	})
}

// The window is long overdue, and its collectors send again only once there is a leader.
func TestACandidateKnowsNoCutoff(t *testing.T) {
	for _, election := range []time.Duration{candidacy - tick, candidacy + tick} {
		scenario(t, func(t *testing.T, r *rig) {
			r.prompt(1)
			for seat := range need {
				r.send(0, seat, time.Minute+election+wire.LinkTimeout, r.owners(0), 5)
			}
			r.stand(time.Minute, election)
			r.gatherer.Since = time.Now()
			set, err := r.gatherer.Gather(t.Context(), r.replica.Head(), r.window)
			if err != nil || len(set.Alerts) != 1 || len(set.Blind) > 0 {
				t.Fatalf("an election of %v: %+v, %v", election, set, err)
			}
		})
	}
}

func TestAHeadStartOnAnOlderStateIsNotUsed(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(0)
		r.stand(Grace, 100*time.Millisecond)
		r.replica.Must(t, &state.Quarantine{Collectors: r.term.Committees[0].Members[:1]})
		if set, _ := r.gather(); set.Reports != seats*committees-1 {
			t.Fatalf("%d reports were merged", set.Reports)
		}
	})
}
