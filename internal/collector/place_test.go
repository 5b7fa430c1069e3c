package collector

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// delays gives L0 and L3 their own, and the rest a third.
func delays(first, own, rest levels) func(string, int64) levels {
	return func(line string, _ int64) levels {
		if odd := map[string]levels{"L0": first, "L3": own}[line]; odd != nil {
			return odd
		}
		return rest
	}
}

func rtt(ms float64) levels { return levels{"rtt_ms": ms + 0.5} }

// The old collectors were 40 ms from every line. The other lines' delays are those of L0, and of the rest.
func TestAFaultInADelayIsMeasuredFromWhereItsHeirIs(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const alerts, recovers = `\?{0,6}A+`, `.{5}\?*\.+`
	for name, c := range map[string]struct {
		was         float32 // the fault, as they saw it
		first, rest float64
		delays      []float64
		want        []string
	}{
		"further":                  {230, 90, 90, []float64{280, 90, 280}, []string{alerts, recovers, `.{3}A+`}},
		"a small fault, further":   {85, 140, 140, []float64{185, 140}, []string{alerts, recovers}},
		"nearer":                   {85, 5, 5, []float64{50, 5}, []string{alerts, recovers}},
		"hidden by the nearness":   {70, 5, 5, []float64{35, 5}, []string{alerts, recovers}},
		"at mixed distances":       {85, 20, 190, []float64{145, 100}, []string{`\?+`, recovers}},
		"on every line":            {85, 85, 85, []float64{85, 130, 40}, []string{`\?+`, alerts, recovers}},
		"milder than it was":       {440, 50, 100, []float64{400, 100}, []string{alerts, recovers}},
		"worse, and half repaired": {230, 90, 90, []float64{900, 280, 90}, []string{alerts, `\??A+`, recovers}},
		"repaired unseen":          {230, 90, 90, []float64{90}, []string{`.{10}\?*\.+`}},
		"repaired, far away":       {100, 80, 80, []float64{80}, []string{`.{10}\?*\.+`}},
		"in a good spell":          {40, 90, 95, []float64{280, 90}, []string{alerts, recovers}},
		"in the same place":        {230, 40, 40, []float64{230, 120, 40}, []string{alerts, `\??A+`, recovers}},
	} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				stored := gauge("rtt_ms", 40.5, 0.02)
				for i, delay := range c.delays { // Each follows a restart.
					b := newBenchKeeping(t, data, stored)
					b.tell(troubleOf(l3, l3))
					b.answering(blamed(stored, c.was-40))
					wantStory(t, b.feedModel(60, delays(rtt(c.first), rtt(delay), rtt(c.rest))), 3, c.want[i])
					b.stop()
				}
			})
		})
	}
}

// The old collectors were 40 ms from every line, and L3 moved while it was dead.
func TestADeadLineThatComesBackSlowerAlertsAtAnotherDistance(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const alerts, well = `\?{0,25}A+`, `[.?]{25}\.+`
	for name, c := range map[string]struct {
		first, rest, back, repaired float64
		want                        string
	}{
		"further":                   {90, 90, 290, 90, alerts},
		"nearer":                    {10, 10, 210, 10, alerts},
		"at mixed distances":        {60, 90, 490, 105, alerts},
		"in the same place":         {40, 40, 240, 40, alerts},
		"well, further":             {90, 90, 90, 90, well},
		"well, and the furthest":    {60, 90, 115, 115, well},
		"well, and alone not moved": {10, 10, 40, 40, well},
	} {
		for _, restart := range []int{0, 2, 20, 42, 47} {
			t.Run(fmt.Sprint(name, "/", restart), func(t *testing.T) {
				data := t.TempDir()
				synctest.Test(t, func(t *testing.T) {
					start := func() *bench {
						probe, delay := worked("probe_success"), gauge("rtt_ms", 40.5, 0.02)
						b := newBenchKeeping(t, data, probe, delay)
						b.tell(troubleOf(l3, nil))
						b.answering(marked(probe, anchor.Blamed), delay)
						return b
					}
					b, window := start(), 0
					want := func(windows int, own levels, pattern string) {
						t.Helper()
						var got strings.Builder
						for range windows {
							if window++; window == restart {
								b.stop()
								b = start()
							}
							got.WriteString(story(b.feedModel(1, delays(answeringIn(c.first), own, answeringIn(c.rest))), 3))
						}
						wantLetters(t, got.String(), pattern)
					}
					want(40, levels{"probe_success": 0}, `[?A]+A`)
					want(50, answeringIn(c.back), c.want)
					want(40, answeringIn(c.repaired), `.{5}\?*\.+`)
				})
			})
		}
	}
}

// The old collectors were 20 ms from every line, and nobody is left to judge L3.
func storyOfAnUnseenRise(t *testing.T, metric string, others, own float64) (got string) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchKeeping(t, "", gauge(metric, 20.5, 0.1))
		b.tell(troubleOf(nil, l3))
		got = story(b.feedLevels(80, levels{metric: others}, levels{metric: own}), 3)
	})
	return got
}

func TestADelayThatRoseUnseenAlertsIfOtherLinesDidNot(t *testing.T) {
	t.Parallel()
	for others, own := range map[float64]float64{20.5: 80.5, 30.5: 90.5, 5.5: 80.5, 120.5: 200.5} {
		wantLetters(t, storyOfAnUnseenRise(t, "rtt_ms", others, own), `\?{0,24}A+`)
	}
}

func TestACollectorThatHasOnlyLostItsDiskGetsNoAllowanceForDistance(t *testing.T) {
	wantLetters(t, storyOfAnUnseenRise(t, "rtt_ms", 20.5, 35.5), `\?{0,24}A+`)
	wantLetters(t, storyOfAnUnseenRise(t, "rtt_ms", 20.5, 22), `\?{0,25}\.+`)
	wantLetters(t, storyOfAnUnseenRise(t, "rtt_ms", 30.5, 45.5), `\?{0,25}\.+`)
}

// Sets wait for a committee that has fallen silent, so the cluster's first word is from before the loss, and calls the line well.
func TestADelayThatRisesWithTheLossOfADiskNeverReadsHealthy(t *testing.T) {
	onePort := func(line string, _ int64) levels {
		if slices.Contains(names(0, 4), line) {
			return rtt(90)
		}
		return rtt(20)
	}
	for stale := range 8 {
		synctest.Test(t, func(t *testing.T) {
			b := newBenchKeeping(t, "", gauge("rtt_ms", 20.5, 0.1))
			before := b.currentLineTable().assignment.Schedule().LastClosed(b.now()) - 2
			b.mu.Lock()
			b.faults = func() (wire.ActiveFaults, int64) { return troubleOf(nil, nil), before }
			b.mu.Unlock()
			b.feedModel(stale, onePort)
			b.tell(troubleOf(nil, []uint32{0, 1, 2, 3}))
			b.feedModel(60, onePort)
			wantStory(t, b.sent(), 3, `\?{0,24}A+`)
		})
	}
}

// Other collectors may measure it differently, as they do a delay.
func TestAnUndeclaredMetricThatChangesUnseenAlertsForThoseWhoMeasuredIt(t *testing.T) {
	t.Parallel()
	for level, want := range map[float64]string{900.5: `\?{0,6}A+`, 2.5: `\?{0,10}A+`, 20.5: `\?{0,25}\.+`} {
		synctest.Test(t, func(t *testing.T) {
			b := newBenchKeeping(t, "", gauge("temperature", 20.5, 0.1))
			b.cluster.familiar = true
			b.tell(troubleOf(nil, l3))
			wantStory(t, b.feedLevels(80, levels{"temperature": 20.5}, levels{"temperature": level}), 3, want)
		})
	}
}

// The fault was 45 ms, and was repaired as the line moved to a collector that is 45 ms further from all.
// A fault on every line gives the same samples, so the line is blind.
func TestADelayThatIsRepairedInAMoveOfItsSizeIsBlind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored := gauge("rtt_ms", 40.5, 0.02)
		b := newBenchKeeping(t, "", stored)
		b.tell(troubleOf(l3, l3))
		b.answering(blamed(stored, 45))
		wantStory(t, b.feedLevels(60, rtt(85), rtt(85)), 3, `\?+`)
		b.assign(acceptingL3())
		wantStory(t, b.feedLevels(40, rtt(85), rtt(85)), 3, `A?\?{0,25}\.+`)
	})
}

// The fault was 45 ms, and was repaired as the line moved 105 ms further. The other lines are from 20 ms nearer to 150 ms further.
// A fault that stayed gives the same samples, so the line is blind.
func TestADelayThatIsRepairedInAMoveAmongMixedDistancesIsBlind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored := gauge("rtt_ms", 40.5, 0.02)
		b := newBenchKeeping(t, "", stored)
		b.tell(troubleOf(l3, l3))
		b.answering(blamed(stored, 45))
		wantStory(t, b.feedModel(60, delays(rtt(20), rtt(145), rtt(190))), 3, `\?+`)
		wantStory(t, b.feedModel(20, delays(rtt(20), rtt(400), rtt(190))), 3, `\?{0,3}A+`)
	})
}

func TestARepairAfterAnEvacuationIsSeenWithinAWarmUp(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, restart := range []int{0, 30, 58, 61, 65} {
		data := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			var b *bench
			var got strings.Builder
			for window := range 120 {
				if window == restart && b != nil {
					b.stop()
				}
				if window == restart || b == nil {
					b = newBenchKeeping(t, data, evacuated(gauge("snr_margin_db", 30.5, 0.02))...)
					b.tell(troubleOf(l3, l3))
				}
				got.WriteString(story(b.feedLevels(1, margin(30.5), margin(map[bool]float64{true: 10.5, false: 30.5}[window < 60])), 3))
			}
			wantLetters(t, got.String(), `\?{60,85}\.+`)
		})
	}
}

func TestAFaultThatComesAndGoesIsNotHealthyAfterAnEvacuation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchKeeping(t, "", evacuated(gauge("snr_margin_db", 30.5, 0.02))...)
		b.tell(troubleOf(l3, l3))
		for range 4 {
			wantStory(t, b.feedLevels(10, margin(30.5), margin(10.5)), 3, `[?A]+`)
			wantStory(t, b.feedLevels(28, margin(30.5), margin(30.5)), 3, `[?A]+`)
		}
	})
}

// The other lines' delays are noisier than this one's tolerance.
func TestTheNoiseOfOtherLinesHidesNoRepairOfADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchKeeping(t, "", gauge("rtt_ms", 100.5, 3))
		b.tell(troubleOf(l3, l3))
		b.answering(blamed(gauge("rtt_ms", 10.5, 0.02), 0))
		wantStory(t, b.feedModel(60, func(line string, _ int64) levels {
			if line == "L3" {
				return rtt(10)
			}
			return rtt(96 + 8*float64(line[len(line)-1]%2))
		}), 3, `\?{0,36}\.+`)
	})
}
