package collector

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestEachOfALinesSeriesIsTested(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, healthy := range map[string][]poller{
		"unlike":                       {{"way=up", 18, 0}, {"way=down", 28, 0}},
		"alike":                        {{"way=up", 28, 0}, {"way=down", 28, 0}},
		"unlike, under unknown labels": {{"end=near", 18, 0}, {"end=far", 28, 0}},
		"alike, under unknown labels":  {{"end=near", 28, 0}, {"end=far", 28, 0}},
		"with standbys":                {{"way=up,ha=a", 18, 0}, {"way=down,ha=a", 28, 0}, {"way=up,ha=b", 18, 0}, {"way=down,ha=b", 28, 0}},
		"under two labels":             {{"x=1,y=1", 18, 0}, {"x=2,y=1", 28, 0}, {"x=1,y=2", 38, 0}, {"x=2,y=2", 48, 0}},
	} {
		for odd, p := range healthy {
			if strings.Contains(p.tags, "ha=b") {
				continue
			}
			t.Run(fmt.Sprint(name, "/", odd), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					b := newBench(t, "", assignment(0, names(0, 3)))
					b.play(300, healthy...)
					b.want(0, 0, healthy...)
					faulty := append([]poller{}, healthy...)
					faulty[odd].level -= 10
					b.play(20, faulty...)
					b.want(10, 0, faulty...)
					b.play(20, healthy...)
					b.want(0, 0, healthy...)
				})
			})
		}
	}
}

func TestSiblingsKeepTheirBaselinesWhenTheirLabelsChange(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, restart := range []bool{false, true} {
		data := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, data, assignment(0, names(0, 3)))
			b.play(400, poller{"ifIndex=1", 18, 0}, poller{"ifIndex=2", 28, 0})
			if restart {
				b.stop()
				b = newBench(t, data, assignment(0, names(0, 3)))
			}
			first, second, fallen := poller{"ifIndex=11", 18, 0}, poller{"ifIndex=12", 28, 0}, poller{"ifIndex=22", 3, 0}
			if alerting, _ := b.play(30, second, first); alerting > 0 {
				t.Errorf("restarted %v: %d windows alerted", restart, alerting)
			}
			b.want(0, 0, second, first)
			first.tags, second.tags = "ifIndex=21", fallen.tags
			b.play(40, fallen, first)
			b.want(10, 0, fallen, first)
			b.play(20, second, first)
			b.want(0, 0, second, first)
		})
	}
}

func TestInterfacesWithOnlyNumbersAreBlindUntilEachNewNumberWorks(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, restart := range []bool{false, true} {
		data := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, data, assignment(0, names(0, 3)))
			b.play(400, poller{"ifIndex=1", 18, 0}, poller{"ifIndex=2", 28, 0})
			if restart {
				b.stop()
				b = newBench(t, data, assignment(0, names(0, 3)))
			}
			first, second, fallen := poller{"ifIndex=11", 18, 0}, poller{"ifIndex=12", 28, 0}, poller{"ifIndex=12", 3, 0}
			b.play(10, first)
			b.play(300, first)
			b.want(0, 10, first)
			b.play(230, second, first)
			b.want(0, 0, second, first)
			b.play(20, fallen, first)
			b.want(10, 0, fallen, first)
		})
	}
}

// feedWays polls each line's ways once a second, in the order given. L3 has the odd levels.
func (b *bench) feedWays(windows int, label string, ways []string, healthy, odd levels) []wire.Report {
	from := len(b.sent())
	for range windows * 10 {
		var rows strings.Builder
		for _, line := range b.currentLineTable().lines {
			for _, way := range ways {
				level := healthy[way]
				if line == "L3" {
					level = odd[way]
				}
				fmt.Fprintf(&rows, "dsl,line=%s,%s=%s snr=%.2f\n", line, label, way, level+0.3*b.random.NormFloat64())
			}
		}
		b.write("%s", rows.String())
		time.Sleep(time.Second)
	}
	return b.sent()[from:]
}

// The fault makes one series read like the other, and the heir meets them in either order.
func TestAnHeirGivesEachBaselineToItsOwnSeries(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	healthy, faulty := levels{"up": 8, "down": 28}, levels{"up": 8, "down": 8}
	for _, label := range []string{"way", "end"} {
		for _, order := range [][]string{{"up", "down"}, {"down", "up"}} {
			synctest.Test(t, func(t *testing.T) {
				old := newBenchOn(t, "", nil)
				old.feedWays(40, label, []string{"up", "down"}, healthy, healthy)
				wantStory(t, old.feedWays(5, label, []string{"up", "down"}, healthy, faulty), 3, `.?A+`)
				b := heirOf(t, old, nil)
				wantStory(t, b.feedWays(40, label, order, healthy, faulty), 3, `\?{0,10}A+`)
				wantStory(t, b.feedWays(40, label, order, healthy, healthy), 3, `A{0,2}\?{0,10}\.+`)
			})
		}
	}
}

func TestAnHeirMissesASeriesThatItsLinesCollectorsMissed(t *testing.T) {
	t.Parallel()
	healthy, faulty, up := levels{"up": 18, "down": 28}, levels{"up": 3}, []string{"up"}
	synctest.Test(t, func(t *testing.T) {
		old := newBenchOn(t, "", nil)
		old.feedWays(40, "way", []string{"down", "up"}, healthy, healthy)
		wantStory(t, old.feedWays(5, "way", up, healthy, healthy), 3, `\?+`)
		wantStory(t, old.feedWays(5, "way", up, healthy, faulty), 3, `.?A+`)
		b := heirOf(t, old, nil)
		wantStory(t, b.feedWays(20, "way", up, healthy, faulty), 3, `\?{0,10}A+`)
		wantStory(t, b.feedWays(40, "way", up, healthy, healthy), 3, `A{0,2}\?+`)
		wantStory(t, b.feedWays(40, "way", []string{"down", "up"}, healthy, healthy), 3, `\?{0,3}\.+`)
	})
}

// The release tested one series, and handed its baseline over with no selector.
func TestAnHeirWithSiblingsTakesABaselineThatNamesNone(t *testing.T) {
	healthy, faulty, ways := levels{"up": 18, "down": 28}, levels{"up": 3, "down": 28}, []string{"up", "down"}
	synctest.Test(t, func(t *testing.T) {
		old := newBenchOn(t, "", nil)
		old.feedWays(40, "way", ways[:1], healthy, healthy)
		old.feedWays(5, "way", ways[:1], healthy, faulty)
		b := heirOf(t, old, nil)
		wantStory(t, b.feedWays(30, "way", ways, healthy, faulty), 3, `\?{0,10}A+`)
		wantStory(t, b.feedWays(40, "way", ways, healthy, healthy), 3, `A{0,2}\?{0,10}\.+`)
	})
}

func TestEachLinkAlertsUnlessItHasNeverBeenUp(t *testing.T) {
	for _, order := range [][]string{{"a", "b", "unused"}, {"unused", "b", "a"}} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, "", assignment(0, names(0, 2)))
			poll := func(windows int, states levels) string {
				from := len(b.sent())
				for range windows {
					rows := "temperature,line=L0 value=40\n"
					for _, link := range order {
						rows += fmt.Sprintf("ifOperStatus,line=L0,x=%s value=%g\n", link, states[link])
					}
					b.write("%s", rows)
					time.Sleep(window)
				}
				return story(b.sent()[from:], 0)
			}
			wantLetters(t, poll(40, levels{"a": 2, "b": 2, "unused": 2}), `\?+`)
			wantLetters(t, poll(40, levels{"a": 1, "b": 1, "unused": 2}), `\?{0,12}\.+`)
			wantLetters(t, poll(20, levels{"a": 1, "b": 2, "unused": 2}), `\.{0,3}A+`)
			wantLetters(t, poll(10, levels{"a": 1, "b": 1, "unused": 2}), `A?\.+`)
			wantLetters(t, poll(10, levels{"a": 1, "b": 1, "unused": 1}), `\.+`)
		})
	}
}

func TestALineThatFlapsUnderChangingTagsAlertsWhenItDies(t *testing.T) {
	t.Parallel()
	flapAndDie(t, "result")
}

// No profile names this label, but its failures come only in place of successes.
func TestALineThatFlapsUnderAnUnknownTagAlertsWhenItDies(t *testing.T) {
	t.Parallel()
	flapAndDie(t, "verdict")
}

// The second target first comes in a poll that the first one misses, as a result would.
func TestATargetThatRunsBesideAnotherDoesNotTakeTurnsWithIt(t *testing.T) {
	up, unused := "probe,x=a success=1", "probe,x=b success=0"
	for _, both := range [][]string{{up, unused}, {unused, up}} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, "", assignment(0, names(0, 1)))
			b.send(30, always(up))
			alerting, blind := b.send(30, func(second int) []string { return [][]string{{unused}, {up}, both}[min(second, 2)] })
			if alerting+blind > 0 {
				t.Errorf("%d windows alerted and %d were blind", alerting, blind)
			}
		})
	}
}

func flapAndDie(t *testing.T, label string) {
	for _, batch := range []int{1, 10} {
		for _, loss := range []float64{0.4, 0.5, 0.8} {
			synctest.Test(t, func(t *testing.T) {
				b, random := newBench(t, "", assignment(0, names(0, 1))), rand.New(rand.NewPCG(3, 4))
				poll := func(windows int, loss float64) string {
					from, rows := len(b.sent()), ""
					for second := range windows * 10 {
						tag, value := "success", 1
						if random.Float64() < loss || loss == 0.5 && second%2 == 0 && second > 200 {
							tag, value = pick(loss == 0.4 && second%3 == 0, "refused", "timeout"), 0
						}
						if rows += fmt.Sprintf("probe,line=L0,%s=%s success=%d %d\n", label, tag, value, time.Now().UnixMilli()); (second+1)%batch == 0 {
							b.write("%s", rows)
							rows = ""
						}
						time.Sleep(time.Second)
					}
					return story(b.sent()[from:], 0)
				}
				poll(30, 0)
				wantLetters(t, poll(100, loss), `.{0,6}A+`)
				wantLetters(t, poll(30, 1), `.{0,10}A+`)
				wantLetters(t, poll(30, 0), `.{0,10}\.+`)
			})
		}
	}
}

// Both come in every poll, so they are two series.
func TestSeriesThatCountEachResultAreNotMerged(t *testing.T) {
	good, bad := poller{"result=success", 90, 0}, poller{"result=failure", 20, 0}
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 3)))
		b.play(300, good, bad)
		b.want(0, 0, bad, good)
		bad.level = 60
		b.play(20, good, bad)
		b.want(10, 0, good, bad)
	})
}

// The line drops everything for two seconds. The collector's probes and the exporter's come at different moments of each.
func TestAnExportersTimeoutsAreNoDelayBesideTheCollectorsOwnProbes(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const step = 100 * time.Millisecond
	for _, slower := range []float64{0, 0.01} {
		for _, ownAt := range []int{1, 4} {
			for from := 12080; from < 12100; from += 5 {
				synctest.Test(t, func(t *testing.T) {
					b := newBench(t, "", assignment(0, names(0, 1)))
					own := newProbeSeries("L0")
					success, duration := &own.success, &own.duration
					for tick := range 12400 {
						lost, delay := tick >= from && tick < from+20, 0.02+0.0005*b.random.ExpFloat64()
						switch exporter := tick%10 == (ownAt+5)%10 && tick > 10; {
						case tick%10 == ownAt && lost:
							b.Take([]feed.Sample{{Series: success}}, true, new(feed.Receipt))
						case tick%10 == ownAt:
							b.Take([]feed.Sample{{Series: success, Value: 1}, {Series: duration, Value: delay}}, true, new(feed.Receipt))
						case exporter && lost:
							b.write("probe,line=L0,job=blackbox success=0,duration_seconds=0.9")
						case exporter:
							b.write("probe,line=L0,job=blackbox success=1,duration_seconds=%f", delay+slower)
						}
						time.Sleep(step)
					}
					for _, r := range b.sent() {
						if len(r.P) > 0 && r.P[0].Float() < 1e-6 {
							t.Errorf("%g s slower, and at tick %d, two lost probes from tick %d gave p = %g", slower, ownAt, from, r.P[0].Float())
						}
					}
				})
			}
		}
	}
}

func TestSiblingsAreNamedAlikeOnCollectorsWhosePollersAddTheirOwnLabels(t *testing.T) {
	for want, pollers := range map[string][]poller{
		"dsl_snr{way=up} dsl_snr{way=down} ":   {{"way=up,alias=a", 8, 0}, {"way=down,alias=b", 28, 0}},
		"dsl_snr{job=} dsl_snr{job=exporter} ": {{"host=a,instance=x", 8, 0}, {"job=exporter,site=north", 28, 0}},
	} {
		synctest.Test(t, func(t *testing.T) {
			b, got := newBench(t, "", assignment(0, names(0, 1))), ""
			b.play(30, pollers...)
			b.mu.Lock()
			defer b.mu.Unlock()
			for _, s := range b.detector.Survey(0) {
				got += s.Name + " "
			}
			if got != want {
				t.Errorf("the series are %s, want %s", got, want)
			}
		})
	}
}

func TestAFaultThatPartsTwoLikeSeriesDuringARestartAlerts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	near, data := poller{"end=near", 28, 0}, t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 3)))
		b.play(400, near, poller{"end=far", 28, 0})
		b.stop()
		b = newBench(t, data, assignment(0, names(0, 3)))
		b.play(20, near, poller{"end=far", 8, 0})
		b.want(10, 0, near, poller{"end=far", 8, 0})
	})
}
