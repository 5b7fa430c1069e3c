package fleet

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The leader asks that of a blind incident, which can open before the fleet has played three windows.
func TestAMemberThatRunsNoTestGivesNoReasonForABlindLine(t *testing.T) {
	s := scenario.Default()
	s.Source = scenario.PValues
	epoch := must.Get(placement.Synthetic(1000, 5, 5, placement.Key{}))
	f := &fleet{Config: Config{Scenario: s}, stage: must.Get(s.On(epoch, wire.Schedule{Window: time.Second}, false))}
	if reasons := f.why(&member{id: 0}, wire.Now, "line-1"); reasons != nil {
		t.Error(reasons)
	}
}
