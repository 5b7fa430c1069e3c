//go:build integration

package simulate

import (
	"testing"
	"time"
)

// Each run plays one act that costs reports, and that the short runs lack.
func TestRareActsKeepThePromises(t *testing.T) {
	once := func(seed uint64, act string) Config {
		return Config{Seed: seed, Duration: 10 * time.Second, Work: "incidents", Acts: []string{act}}
	}
	keepThePromises(t, map[string]Config{
		"a majority that is cut off beyond the horizon": once(1, "outage"),
		"one that is frozen for as long":                once(5, "outage"),
		"collectors that are kept from their owners":    once(1, "split"),
		"a majority that reaches no collector":          once(6, "strand"),
		"a committee that is cut off":                   once(1, "committee"),
		"one that is slow to come back":                 {Seed: 1, Duration: 10 * time.Second, Work: "none", Acts: []string{"slow-return"}},
	})
}

func TestRegionsSitesAndEditsKeepThePromises(t *testing.T) {
	keepThePromises(t, map[string]Config{
		"a region goes dark":                  {Seed: 1, Duration: 10 * time.Second, Work: "incidents", Acts: []string{"region"}},
		"a site is lost, then a voter":        {Seed: 1, Duration: 10 * time.Second, Work: "incidents", Acts: []string{"site"}},
		"edits amid a rotation and an outage": {Seed: 1, Duration: time.Minute, Work: "rotate", Acts: []string{"majority"}, With: []string{withEdits}},
	})
}

func TestMergersKeepThePromises(t *testing.T) {
	keepThePromises(t, map[string]Config{"some fail": {Seed: 1, Duration: 10 * time.Second, Work: "incidents", Acts: []string{"mergers"}}})
}
