package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Only one of the late view's lines is in doubt, so the others can neither alert nor lower its threshold.
func TestAStormInALateViewCostsNoWeakLineItsLateAlert(t *testing.T) {
	t.Parallel()
	epoch := must.Get(placement.Synthetic(4000, 10, 5, placement.Key{}))
	rule := must.Get(fdr.NewRule(epoch.Rule))
	head := &state.Head{Setup: state.Setup{Schedule: wire.Schedule{Window: 10 * time.Second}}, Current: &state.ActiveEpoch{Epoch: epoch, Merger: rule}}
	all, random := allSeats(head.Current), rand.New(rand.NewPCG(80, 4))
	lateAlerts := func(alerts []wire.Alert, candidates []fdr.Candidate) []wire.Alert {
		leader := newTally(head, reports.Key{}, 1)
		leader.reopen(&wire.AlertList{}, epoch.Committees[0].Lines[:1])
		leader.settle(alerts)
		must.Do(leader.takeView(pack(rule, reports.Pick{Seats: all}, all, fdr.View{Candidates: candidates})))
		leader.rankWeak()
		return slices.Concat(leader.late, leader.admitted)
	}
	weakOnes := 0
	for range 300 {
		var alerts []wire.Alert
		for _, line := range epoch.Committees[1].Lines[:random.IntN(20)] {
			alerts = append(alerts, wire.Alert{Line: line, E: wire.StrengthOf(rule.Clear().Float()) + 1})
		}
		level := rule.Ample(len(alerts)+1).LogE() + 20 - fdr.LogE(random.IntN(100))
		storm := make([]fdr.Candidate, 1000)
		for i := range storm {
			storm[i] = fdr.Candidate{Line: uint32(i), E: level.E()}
		}
		alone := lateAlerts(alerts, storm[:1])
		if got := lateAlerts(alerts, storm); !slices.Equal(got, alone) {
			t.Fatalf("beside %d alerts, level %d gives %v in a storm, and %v alone", len(alerts), level, got, alone)
		}
		if len(alone) > 0 && level < rule.Clear().LogE() {
			weakOnes++
		}
	}
	if weakOnes < 30 || weakOnes > 270 {
		t.Errorf("%d weak lines alerted", weakOnes)
	}
}
