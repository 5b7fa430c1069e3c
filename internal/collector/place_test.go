package collector

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/support/knownbug"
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
					if c.want == well && restart > 40 { // Its probe must then answer 60 times.
						want(50, answeringIn(c.back), `[.?]+`)
					} else {
						want(50, answeringIn(c.back), c.want)
					}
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
	for others, own := range map[float64]float64{20.5: 80.5, 30.5: 90.5, 5.5: 80.5, 120.5: 200.5} {
		wantLetters(t, storyOfAnUnseenRise(t, "rtt_ms", others, own), `\?{0,24}A+`)
	}
}

func TestACollectorThatHasOnlyLostItsDiskGetsNoAllowanceForDistance(t *testing.T) {
	wantLetters(t, storyOfAnUnseenRise(t, "rtt_ms", 20.5, 35.5), `\?{0,24}A+`)
	wantLetters(t, storyOfAnUnseenRise(t, "rtt_ms", 20.5, 22), `\?{0,25}\.+`)
	wantLetters(t, storyOfAnUnseenRise(t, "rtt_ms", 30.5, 45.5), `\?{0,25}\.+`)
}

// 0.4.0 knew which collectors had measured a level, and alerted after they had lost their disks.
func TestKnownIssueAnUndeclaredMetricThatChangesUnseenIsOnlyBlind(t *testing.T) {
	got := storyOfAnUnseenRise(t, "temperature", 20.5, 900.5)
	knownbug.Shows(t, !strings.HasSuffix(got, "A"), "it reads %s", got)
}

// The fault was 45 ms. The other lines are 45 ms further from this collector, or from 20 nearer to 150 further. 0.4.0 alerted.
func TestKnownIssueASmallFaultInADelayIsBlindIfOtherLinesHaveMovedAsMuch(t *testing.T) {
	for _, ms := range [][3]float64{{85, 85, 85}, {20, 145, 190}} {
		synctest.Test(t, func(t *testing.T) {
			stored := gauge("rtt_ms", 40.5, 0.02)
			b := newBenchKeeping(t, "", stored)
			b.tell(troubleOf(l3, l3))
			b.answering(blamed(stored, 45))
			got := story(b.feedModel(60, delays(rtt(ms[0]), rtt(ms[1]), rtt(ms[2]))), 3)
			wantLetters(t, got, `[?A]+`)
			knownbug.Shows(t, strings.Contains(got[6:], "?"), "it reads %s", got)
		})
	}
}

// 0.4.0 took 25 windows.
func TestKnownIssueARepairAfterAnEvacuationIsSeenLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, healthy := newBenchKeeping(t, "", evacuated(gauge("snr_margin_db", 30.5, 0.02))...), levels{"snr_margin_db": 30.5}
		b.tell(troubleOf(l3, l3))
		b.feedLevels(60, healthy, levels{"snr_margin_db": 10.5})
		blind := strings.Count(story(b.feedLevels(60, healthy, healthy), 3), "?")
		knownbug.Shows(t, blind > 25, "it is blind for %d windows", blind)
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
