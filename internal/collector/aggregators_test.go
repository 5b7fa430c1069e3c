package collector

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestACrashForgetsNoAggregatorThatTheCollectorHadHeardOf(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		start := func(want ...string) *Collector {
			c, config := must.Get(New(Config{Data: data, Window: window})), uplink.Config{Seeds: []string{"listed:1"}}
			if must.Do(c.restore(&config)); !slices.Equal(config.Seeds, want) {
				t.Errorf("the seeds are %v, want %v", config.Seeds, want)
			}
			return c
		}
		must.Do(disk(data).write(memoFile, []byte(`{"version":1,"aggregators":["old:1"]}`))) // As 0.5.0 left it.
		c := start("listed:1", "old:1")
		go c.keepAggregators(t.Context())
		c.noteAggregators([]string{"old:1", "new:1"})
		c.noteAggregators([]string{"new:1"})
		synctest.Wait()
		start("listed:1", "new:1")
	})
}
