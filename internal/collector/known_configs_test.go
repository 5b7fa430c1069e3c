package collector

import (
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// In each story L3 is faulty, and the config that hid that has been undone.
func TestKnownIssueUndoingAConfigDoesNotBringBackEveryFault(t *testing.T) {
	const tolerant = "metrics: {snr_margin_db: {tolerance: 15}}"
	eachCase(t, map[string]func(*bench) levels{
		"a dead link that was ignored has moved": func(b *bench) levels {
			b.answering(worked("link_up"), gauge("snr_margin_db", 20.5, 0.02))
			b.takeMetricConfig("metrics: {link_up: {ignore: true}}")
			b.feedLevels(80, margin(20.5), margin(20.5))
			return margin(20.5)
		},
		"a fall that was tolerated has moved": func(b *bench) levels {
			b.takeMetricConfig(tolerant)
			b.feedLevels(80, margin(20.5), margin(8.5))
			return margin(8.5)
		},
		"two configs tolerated a fall": func(b *bench) levels {
			b.feedLevels(40, margin(20.5), margin(20.5))
			b.takeMetricConfig(tolerant)
			b.feedLevels(80, margin(20.5), margin(8.5))
			b.takeMetricConfig("metrics: {snr_margin_db: {tolerance: 16}}")
			b.feedLevels(10, margin(20.5), margin(8.5))
			return margin(8.5)
		},
	}, func(t *testing.T, _ string, play func(*bench) levels) {
		b := newBenchKeeping(t, "", gauge("snr_margin_db", 20.5, 0.02))
		own := play(b)
		b.takeMetricConfig("metrics: {link_up: {on_change: true}}")
		got := story(b.feedLevels(40, margin(20.5), own), 3)
		knownbug.Shows(t, strings.HasSuffix(got, "."), "the faulty line reads %s", got)
	})
}
