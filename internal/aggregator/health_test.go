package aggregator

import (
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/ledger"
	"github.com/quorvet/quorvet/internal/state"
)

func TestAStalledUpgradeNamesTheVotersToUpgrade(t *testing.T) {
	stalled, led := ledger.Status{Phase: ledger.PhaseCatchingUp}, ledger.Status{Phase: ledger.PhaseCatchingUp, Leader: 1}
	for _, c := range []struct {
		own   ledger.Status
		level int
		warns bool
	}{{stalled, 1, true}, {stalled, state.KnownLevel, false}, {led, 1, false}} {
		h := health{Level: c.level, Expires: time.Time{}.AddDate(1, 0, 0)}
		warnings := strings.Join(h.describe(&client.AggregatorStatus{Index: 2, Voter: true}, c.own), "")
		if strings.Contains(warnings, "Aggregator 2 runs an older build") != c.warns {
			t.Errorf("%+v: %q", c, warnings)
		}
	}
}

func TestAnAbsentMemberIsNamedWhileItHoldsBackNewCommands(t *testing.T) {
	head := &state.Head{Setup: state.Setup{Aggregators: []state.Aggregator{{ID: 1, Level: state.KnownLevel}, {ID: 6, Level: 1}}}}
	if warnings := holdsBack(head, 1); warnings != nil {
		t.Errorf("one that is only down: %q", warnings)
	}
	if warnings := holdsBack(head, 6); len(warnings) != 1 || !strings.HasPrefix(warnings[0], "Aggregator 5 ") {
		t.Errorf("one that was never started: %q", warnings)
	}
}
