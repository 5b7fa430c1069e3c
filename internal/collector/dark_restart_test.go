package collector

import "testing"

// Its collectors are replaced while its link is down, and it comes up with other light than it read while it was dead.
func TestADarkLightThatIsRepairedAsItsCollectorsReturn(t *testing.T) {
	type past struct {
		link float64
		want string
	}
	eachCase(t, map[string]past{
		"is healthy if it had never worked":     {0, `\?{0,40}\.+`},
		"is not if it had worked at that level": {1, `[?A]+`},
	}, func(t *testing.T, _ string, c past) {
		own := levels{"link_up": c.link, "tx_power_dbm": 0}
		model := func(line string, _ int64) levels {
			return pick(line == "L3", own, levels{"link_up": 1, "tx_power_dbm": 0})
		}
		old := newBenchOn(t, "", nil)
		old.feedModel(100, model)
		old.stop()
		b := newBenchKeeping(t, "", old.offered(0)...)
		b.answering(old.offered(3)...)
		own = levels{"link_up": 0, "tx_power_dbm": 0}
		b.feedModel(13, model)
		own = levels{"link_up": 1, "tx_power_dbm": -20}
		wantStory(t, b.feedModel(100, model), 3, c.want)
	})
}
