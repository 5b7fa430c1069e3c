package window

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAStormsGradesChangeNoDecision(t *testing.T) {
	lengthy.Test(t)
	epoch := must.Get(placement.Synthetic(2_000_000, 2100, 21, placement.Key{}))
	rule := must.Get(fdr.NewRule(epoch.Rule))
	for name, c := range map[string]struct {
		share, weakest, strongest float64
		window                    time.Duration
		mostBits                  float64 // of strength, for each alert
	}{
		"dead lines":          {1, 5e10, 5e10, 10 * time.Second, 0},
		"varied":              {1, 300, 5e10, 10 * time.Second, 2},
		"a weak half":         {0.5, 20, 5e10, 10 * time.Second, 2},
		"only just admitted":  {0.3, 20, 1000, 10 * time.Second, 4},
		"in windows of 1 min": {0.7, 100, 5e10, time.Minute, 3},
	} {
		random := rand.New(rand.NewPCG(6, 2))
		head := &state.Head{Setup: state.Setup{Schedule: wire.Schedule{Window: c.window}}, Current: &state.ActiveEpoch{Epoch: epoch, Merger: rule}}
		var all delivery
		var candidates []fdr.Candidate
		for i, committee := range epoch.Committees {
			var view fdr.View
			for position, line := range committee.Lines {
				if random.Float64() < c.share {
					e := fdr.E(c.weakest * math.Pow(c.strongest/c.weakest, random.Float64()) * float64(fdr.One)).LogE().E()
					view.Candidates, candidates = append(view.Candidates, fdr.Candidate{Line: uint32(position), E: e}), append(candidates, fdr.Candidate{Line: line, E: e})
				}
			}
			all.Views = append(all.Views, pack(rule, reports.Pick{Committee: i, Seats: 1<<21 - 1}, 1<<21-1, view))
		}
		leader := newTally(head, reports.Key{}, 1)
		must.Do(leader.take(1, time.Time{}, &all))
		packed, want := leader.rank().Packed, rule.Rank(candidates)
		got, _, err := wire.DecodeAlerts(packed, epoch.Inventory.Len())
		if err != nil || len(got) != len(want) || !wire.Graded(packed) {
			t.Fatalf("%s: %d alerts and not %d, or they are not graded: %v", name, len(got), len(want), err)
		}
		if bitsEach := 8 - 8*float64(len(wire.AppendAlerts(nil, got))-len(packed))/float64(len(got)); bitsEach > c.mostBits+0.01 {
			t.Errorf("%s: a strength takes %.2f bits", name, bitsEach)
		}

		clear, fewBackers := placement.BarelyClear(rule)
		thresholds := []wire.Strength{incident.DefaultPolicy().Decisive(rule, c.window), wire.StrengthOf(clear.Float()), wire.StrengthOf(fewBackers.Float()) + 1}
		var shown fdr.Histogram
		for i, alert := range got {
			exact := wire.StrengthOf(want[i].E.Float())
			crossed := slices.ContainsFunc(thresholds, func(least wire.Strength) bool { return alert.E < least && least <= exact })
			if alert.Line != want[i].Line || alert.E > exact || crossed {
				t.Fatalf("%s: line %d of strength %d reads as %v", name, want[i].Line, exact, alert)
			}
			shown[levelOf(alert.E+1)-1]++ // Any strength is rounded down by so much.
		}
		if _, admitted := rule.Threshold(&shown); admitted != len(got) {
			t.Errorf("%s: a reader who repeats the ranking admits %d of %d", name, admitted, len(got))
		}
	}
}
