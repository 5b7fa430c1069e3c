package window

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// The last honest report comes just before the cutoff, and its holder's connection to the leader breaks for a moment.
func TestAnAnswerDoesNotVouchForALostNote(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		for seat := range need {
			r.post(0, seat, time.Duration(seat/(need-1))*(wire.Cutoff-2*hop), strong(5), 2)
		}
		r.locked(func() {
			r.lose = func(from, _ uint64, _ note) bool {
				return from == 2 && time.Since(r.closed().Add(wire.Cutoff)).Abs() < 100*ms
			}
		})
		if got := r.result(); !slices.Equal(got.found(), []uint32{r.line(0, 5)}) || !got.late.Complete || got.late.Status != wire.Published {
			t.Errorf("%+v", got.late)
		}
	})
}

// It hears the leader, and cannot reach it. The leader takes it for one that refuses reports, so it must.
func TestAnAggregatorThatTheLeaderCannotHearIsCutOff(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		time.Sleep(5 * time.Second)
		r.locked(func() { r.lose = func(from, to uint64, _ note) bool { return from == 5 && to == 1 } })
		if time.Sleep(2*Outage - idleBeat); !r.nodes[5].CutOff() || r.nodes[4].CutOff() || r.nodes[1].CutOff() {
			t.Errorf("cut off: %v; the others %v and %v", r.nodes[5].CutOff(), r.nodes[4].CutOff(), r.nodes[1].CutOff())
		}
		r.locked(func() { r.lose = nil })
		if time.Sleep(2*idleBeat + 2*hop + 1); r.nodes[5].CutOff() {
			t.Error("still cut off")
		}
	})
}

// A lost packet makes a follower doubt its leader, just as it would answer the last call or send on reports.
func TestAMomentWithoutALeaderLosesNoAnswer(t *testing.T) {
	for from := 100 * ms; from < 400*ms; from += 50 * ms {
		scenario(t, func(t *testing.T, r *rig) {
			r.doubt.Store(&[2]time.Time{r.closed().Add(from), r.closed().Add(from + 60*ms)})
			r.prompt(2, normal)
			for seat := range need {
				r.post(1, seat, 0, strong(5), uint64(2+seat%2))
			}
			if got := r.result(); got.took > 800*ms || len(got.Alerts) != 1 {
				t.Errorf("from %v: %d alerts after %v", from, len(got.Alerts), got.took)
			}
		})
	}
}

// outlastTheHorizon has no leader from a second after the close, until every holder has swept its store beyond the horizon.
func (r *rig) outlastTheHorizon(then func()) {
	r.at(time.Second, func() { r.elect(0) })
	r.at(370*time.Second, func() {
		for _, node := range r.nodes {
			node.Reports.Sweep()
		}
		then()
		r.elect(3)
	})
}

// The last honest report comes while there is no leader. Its holder keeps it, since the window has its set.
func TestAReportOnAnOpenListOutlastsAnyOutage(t *testing.T) {
	lengthy.Test(t)
	scenarioOn(t, wire.Schedule{Window: 4 * time.Second}, 0, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		for seat := range need {
			r.post(0, seat, time.Duration(seat/(need-1))*2*time.Second, strong(5), 2)
		}
		r.outlastTheHorizon(func() {})
		if got := r.result(); !slices.Equal(got.found(), []uint32{r.line(0, 5)}) {
			t.Errorf("%+v", got.late)
		}
	})
}

// The same, but the holder had not heard of the set, and has dropped the reports.
func TestAListWhoseReportsWereDroppedSaysSo(t *testing.T) {
	lengthy.Test(t)
	scenarioOn(t, wire.Schedule{Window: 4 * time.Second}, 0, func(t *testing.T, r *rig) {
		r.stale[2].Store(r.Head())
		r.prompt(1, normal)
		for seat := range need {
			r.post(0, seat, time.Duration(seat/(need-1))*2*time.Second, strong(5), 2)
		}
		older := *r.Head()
		older.Schedule.Lag -= time.Duration(r.schedule.ReportLife()) * r.schedule.Window // To the holder, the outage is that much longer.
		r.at(time.Minute, func() { r.stale[2].Store(&older) })
		r.outlastTheHorizon(func() { r.stale[2].Store(nil) })
		if got := r.result(); got.late.Complete || len(got.found()) > 0 {
			t.Errorf("%+v", got.late)
		}
	})
}

// The owner freezes once it has delivered its view. The last honest report needs the others again, to be merged with them.
func TestReportsInADeadOwnersViewAreAskedForAgain(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		r.elect(r.owners(0)[1])
		r.prompt(1, normal)
		for seat := range need {
			r.send(0, seat, 0, strong([]uint32{5}[:min(seat, 1)]...))
		}
		r.freeze(time.Second, r.owners(0)[0])
		r.send(0, need, 7*time.Second, strong(5))
		if got := r.result(); len(got.late.Alerts) != 1 {
			t.Errorf("%+v", got.late)
		}
	})
}
