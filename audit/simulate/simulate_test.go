package simulate

import (
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/check"
	"github.com/quorvet/quorvet/audit/keep"
	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestShortRunsKeepThePromises(t *testing.T) {
	lengthy.Test(t)
	keepThePromises(t, map[string]Config{
		"failures":   {Seed: 1, Duration: 3 * time.Minute, Work: "both", Acts: []string{"minority", "chase", "ambush", "majority"}},
		"a restore":  {Seed: 2, Duration: 2 * time.Minute, Work: "settings", Acts: []string{"restore", "clocks", "slow-disks"}},
		"households": {Seed: 4, Duration: 2 * time.Minute, Work: "settings", Acts: []string{"minority", "restore"}, With: []string{WithHouseholds, WithPorts}},
		"a rotation": {Seed: 3, Duration: 3 * time.Minute, Work: "rotate", Acts: []string{"inventory", "two", "vouch"}},
	})
}

func keepThePromises(t *testing.T, runs map[string]Config) {
	for name, config := range runs {
		t.Run(name, func(t *testing.T) {
			config.Dir = keep.OnFailure(t)
			Run(t, simcluster.Run, config, func(t *testing.T, result check.Result) {
				var report strings.Builder
				result.Print(&report, 3)
				if t.Log("\n" + report.String()); len(result.Violations) > 0 || result.ClearFaults == 0 || result.TotalFaults() == 0 {
					t.Error("a promise was broken, or was not put to the test")
				}
			})
		})
	}
}
