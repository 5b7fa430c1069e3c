package collector

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

func TestKnownIssueADarkLightThatIsRepairedAsItsCollectorsReturnIsNotHealthy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		own := levels{"link_up": 0, "tx_power_dbm": 0}
		model := func(line string, _ int64) levels {
			return pick(line == "L3", own, levels{"link_up": 1, "tx_power_dbm": 0})
		}
		old := newBenchOn(t, "", nil)
		old.feedModel(100, model)
		old.stop()
		b := newBenchKeeping(t, "", old.offered(0)...)
		b.feedModel(13, model)
		own = levels{"link_up": 1, "tx_power_dbm": -20}
		got := story(b.feedModel(100, model), 3)
		knownbug.Shows(t, !strings.HasSuffix(got, "."), "the repaired line reads %s", got)
	})
}
