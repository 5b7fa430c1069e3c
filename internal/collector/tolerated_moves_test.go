package collector

import (
	"testing"
	"testing/synctest"
)

// afterToleratedMove has L3 fail under a mistaken tolerance, and move. It returns L3's story once the config is undone.
func afterToleratedMove(t *testing.T, metric string, value func(faulty bool) float64) string {
	mistake, failed := "metrics: {"+metric+": {tolerance: 2000}}", false
	model := func(line string, _ int64) levels { return levels{metric: value(failed && line == "L3")} }
	old := newBenchOn(t, "", nil)
	old.feedModel(40, model)
	old.takeMetricConfig(mistake)
	failed = true
	old.feedModel(50, model)
	old.stop()
	b := newBenchKeeping(t, "", old.offered(0)...)
	b.answering(old.offered(3)...)
	b.takeMetricConfig(mistake)
	wantStory(t, b.feedModel(200, model), 3, `\?*\.+`)
	b.takeMetricConfig("")
	undone := story(b.feedModel(40, model), 3)
	failed = false
	wantStory(t, b.feedModel(40, model), 3, `A?\?*\.+`)
	return undone
}

func TestAMoveKeepsAToleratedFloodOfErrors(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		total := 0.0
		wantLetters(t, afterToleratedMove(t, "crc_errors_total", func(faulty bool) float64 {
			if !faulty {
				return 0
			}
			total += 900
			return total
		}), `.?A+`)
	})
}

// A delay's anchor is from another place. The errors are a gauge that had only been zero.
func TestAMoveKeepsAToleratedRiseOfADelayOrOfAGaugeOfErrors(t *testing.T) {
	type rise struct {
		metric string
		levels map[bool]float64
	}
	eachCase(t, map[string]rise{
		"delay":  {"rtt_ms", map[bool]float64{false: 20.5, true: 140.5}},
		"errors": {"crc_errors", map[bool]float64{false: 0, true: 900.5}},
	}, func(t *testing.T, _ string, c rise) {
		got := afterToleratedMove(t, c.metric, func(faulty bool) float64 { return c.levels[faulty] })
		wantLetters(t, got, `.?A+`)
	})
}

func TestUndoingAToleranceBlamesNoLineForItsNewCollectorsDistance(t *testing.T) {
	eachCase(t, map[string]float64{"near": 0, "further": 30, "far": 200}, func(t *testing.T, _ string, distance float64) {
		moved, own := false, map[string]float64{}
		model := func(line string, _ int64) levels { return levels{"rtt_ms": 20.5 + pick(moved, distance+own[line], 0)} }
		old := newBenchOn(t, "", nil)
		old.feedModel(40, model)
		old.stop()
		for _, line := range names(0, 20) {
			own[line] = 40 * old.random.Float64()
		}
		moved = true
		b := newBenchKeeping(t, "", old.offered(0)...)
		b.takeMetricConfig("metrics: {rtt_ms: {tolerance: 2000}}")
		b.feedModel(200, model)
		b.takeMetricConfig("")
		sent := b.feedModel(40, model)
		for line := range uint32(20) {
			wantStory(t, sent, line, `\.+`)
		}
	})
}
