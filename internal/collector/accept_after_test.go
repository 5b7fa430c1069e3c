package collector

import "testing"

// L3 has fallen by 12 dB, and is being checked against its anchor when its time is up.
func TestAcceptAfterHoldsForALineThatIsBeingChecked(t *testing.T) {
	const config = "accept_after: 5m"
	eachCase(t, map[string]bool{"the config is new": false, "the line has moved": true}, func(t *testing.T, _ string, moves bool) {
		b := newBenchKeeping(t, "", gauge("snr_margin_db", 20.5, 0.02))
		b.feedLevels(40, margin(20.5), margin(20.5))
		wantStory(t, b.feedLevels(40, margin(20.5), margin(8.5)), 3, `.?A+`)
		if moves {
			b = heirOf(t, b, nil)
		}
		b.takeMetricConfig(config)
		wantStory(t, b.feedLevels(120, margin(20.5), margin(8.5)), 3, `\?{0,3}A{0,31}\?{0,45}\.+`)
		wantStory(t, b.feedLevels(10, margin(20.5), margin(1.5)), 3, `.?A+`)
	})
}
