package collector

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// In each story L3 is faulty, and the config that hid that has been undone.
func TestUndoingAConfigBringsBackWhatItHid(t *testing.T) {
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
		reports := b.feedLevels(40, margin(20.5), own)
		wantStory(t, reports, 3, map[bool]string{true: `.?A+`, false: `.?\?+`}[own["snr_margin_db"] < 20])
		wantStory(t, reports, 2, `\.+`)
	})
}

func TestAStateThatWasIgnoredInAMoveIsUnknownUntilItIsSent(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		const held = "metrics: {link_up: {on_change: true}}"
		start := func() *bench { return newBenchKeeping(t, data, worked("link_up"), gauge("snr_margin_db", 20.5, 0.02)) }
		b := start()
		b.takeMetricConfig("metrics: {link_up: {ignore: true}}")
		b.feedLevels(40, margin(20.5), margin(20.5))
		b.stop()
		b = start()
		wantStory(t, b.feedLevels(10, margin(20.5), margin(20.5)), 3, `\??\.+`)
		b.takeMetricConfig(held)
		wantStory(t, b.feedLevels(10, margin(20.5), margin(20.5)), 3, `.?\?+`)
		b.stop()
		b = start()
		wantStory(t, b.feedLevels(10, margin(20.5), margin(20.5)), 3, `.?\?+`)
		b.write("link_up,line=L3 value=1")
		wantStory(t, b.feedLevels(10, margin(20.5), margin(20.5)), 3, `\?{0,2}\.+`)
	})
}

// L3 falls under the first of some mistaken configs. Then come more of those, restarts, and moves with freshly stored anchors, in any order.
func TestAToleratedFaultAlertsOnceItsConfigIsStrictAgain(t *testing.T) {
	lengthy.Test(t)
	seeds := map[string]uint64{}
	for seed := range uint64(8) {
		seeds[fmt.Sprint(seed)] = seed
	}
	eachCase(t, seeds, func(t *testing.T, data string, seed uint64) {
		random, b, mistake := rand.New(rand.NewPCG(seed, 0)), newBenchOn(t, data, nil), ""
		misconfigure := func() {
			mistake = fmt.Sprintf("metrics: {snr_margin_db: {tolerance: %d}}", 14+random.IntN(9))
			b.takeMetricConfig(mistake)
		}
		b.feedLevels(40, margin(20.5), margin(20.5))
		misconfigure()
		for range 3 {
			wantStory(t, b.feedLevels(50, margin(20.5), margin(8.5)), 3, `\?*\.+`)
			switch old := b; random.IntN(3) {
			case 0:
				misconfigure()
			case 1:
				data = t.TempDir()
				fallthrough
			default:
				old.stop()
				b = newBenchKeeping(t, data, old.offered(0)...)
				b.answering(old.offered(3)...)
				b.takeMetricConfig(mistake)
			}
		}
		b.feedLevels(50, margin(20.5), margin(8.5))
		b.takeMetricConfig([]string{"", "metrics: {snr_margin_db: {tolerance: 1.5}}"}[seed%2])
		reports := b.feedLevels(20, margin(20.5), margin(8.5))
		wantStory(t, reports, 3, `.?A+`)
		wantStory(t, reports, 2, `\.+`)
		wantStory(t, b.feedLevels(20, margin(20.5), margin(20.5)), 3, `.{2}\.+`)
	})
}
