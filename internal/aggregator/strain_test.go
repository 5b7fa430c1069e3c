package aggregator

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAStormCountsForAMinuteOfSetsWhateverOutageComesBetween(t *testing.T) {
	head := *statetest.New(t, wire.Schedule{Window: 10 * time.Second}, must.Get(placement.Synthetic(100, 6, 3, placement.Key{})), 1000).Head()
	head.Latest = 2000
	// Newest first: a storm, a calm set, or a window of an outage.
	for story, want := range map[string]strain{
		"": calm, "...": calm, "S..": inStorm, ".S": afterStorm, "......S": afterStorm, ".......S": calm,
		"oS": afterStorm, "..oooooooooooo..S": afterStorm, "....oo...S": calm,
	} {
		got := strainOfSets(&head, func(yield func(wire.Summary) bool) {
			for age, kind := range story {
				record := wire.Summary{Window: head.Latest - int64(age), AllBlind: kind == 'o', AlertLines: map[rune]int{'S': 11, '.': 10}[kind]}
				if !yield(record) {
					return
				}
			}
		})
		if got != want {
			t.Errorf("after %q the strain is %d, want %d", story, got, want)
		}
	}
}
