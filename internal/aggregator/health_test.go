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
