package collector

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestASeriesKeepsItsMetricThroughAChangeOfLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(1, 21)))
		b.poll(warmUp)
		b.assign(assignment(0, names(0, 20)))
		b.polled = names(1, 20)
		for range 3 * window / time.Second {
			b.write("dsl,line=L3,way=up snr=3 %d", time.Now().UnixMilli())
			b.poll(time.Second)
		}
		b.wantLast(nil, []uint32{0})
	})
}

// A poller sends the series with these tags around a level, at one second of each poll.
type poller struct {
	tags  string
	level float64
	phase int64
}

// play runs pollers for so many polls, and returns how many of the reports made meanwhile had strong p-values, or lines without data.
func (b *bench) play(polls int, pollers ...poller) (alerting, blind int) {
	before, every := len(b.sent()), int64(b.every/time.Second)
	for range int64(polls) * every {
		for _, p := range pollers {
			if time.Now().Unix()%every != p.phase%every {
				continue
			}
			var rows strings.Builder
			for _, line := range b.polled {
				fmt.Fprintf(&rows, "dsl,line=%s,%s snr=%.2f %d\n", line, p.tags, p.level+0.3*b.random.NormFloat64(), time.Now().UnixMilli())
			}
			b.write("%s", rows.String())
		}
		time.Sleep(time.Second)
	}
	return b.troubled(before)
}

// troubled counts the reports after so many that had strong p-values, and those that had lines without data.
func (b *bench) troubled(before int) (alerting, blind int) {
	for _, r := range b.sent()[before:] {
		if slices.ContainsFunc(r.P, func(p fdr.P) bool { return p >= fdr.Strong }) {
			alerting++
		}
		blind += min(1, len(r.NoData))
	}
	return alerting, blind
}

// want plays a hundred polls of a second, and checks in how many of their ten windows some line alerted or was blind.
func (b *bench) want(alerting, blind int, pollers ...poller) {
	b.t.Helper()
	if a, n := b.play(100, pollers...); a != alerting || n != blind {
		b.t.Errorf("with %v, %d of 10 windows alerted and %d were blind, want %d and %d", pollers, a, n, alerting, blind)
	}
}

func TestAChangeOfSeriesCostsNoVerdict(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	up, down := poller{"way=up,if=1", 8, 3}, poller{"way=down,if=1", 28, 3}
	for name, c := range map[string]struct {
		before, after []poller
		faulty        bool
	}{
		"a label changes":            {before: []poller{{"if=1", 30, 3}}, after: []poller{{"if=2", 30, 3}}},
		"it changes with a fault":    {before: []poller{{"if=1", 30, 3}}, after: []poller{{"if=2", 3, 3}}, faulty: true},
		"it changes in both ways":    {before: []poller{up, down}, after: []poller{{"way=down,if=2", 28, 3}, {"way=up,if=2", 8, 3}}},
		"a replica is just behind":   {before: []poller{{"ha=a", 30, 3}, {"ha=b", 30, 4}}, after: []poller{{"ha=b", 30, 4}}},
		"a replica is half behind":   {before: []poller{{"ha=a", 30, 3}, {"ha=b", 30, 34}}, after: []poller{{"ha=b", 30, 34}}},
		"a replica is a poll behind": {before: []poller{{"ha=a", 30, 3}, {"ha=b", 30, 59}}, after: []poller{{"ha=b", 30, 59}}},
	} {
		for _, every := range []time.Duration{time.Second, window, time.Minute} {
			t.Run(fmt.Sprint(name, "/", every), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					b := newBench(t, "", assignment(0, names(0, 20)))
					b.every = every
					polls := int(max(every, window) / every)
					b.play(60*polls, c.before...)
					if alerting, blind := b.play(10*polls, c.after...); alerting > 0 != c.faulty || blind > 0 && (!c.faulty || blind > int(every/window+1)/2) {
						t.Errorf("%d windows alerted and %d were blind", alerting, blind)
					}
				})
			})
		}
	}
}

// After the first poll under the new label, two worlds have sent the same samples. In one the label changed with a fault, and the line
// must not read healthy. In the other a second measurement has begun just as one poll of the first was lost, and the line must not alert.
// So it is blind from when the old verdict runs out until the next poll tells them apart.
func TestLimitALabelThatChangesWithAFaultCostsHalfAPoll(t *testing.T) {
	t.Parallel()
	first, second := poller{"if=1", 30, 3}, poller{"if=2", 3, 3}
	for want, later := range map[string][]poller{`\.+\?{3}A+`: {second}, `\.+\?{3}\.+`: {first, second}} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, "", assignment(0, names(0, 20)))
			b.every = time.Minute
			b.play(60, first)
			before := len(b.sent())
			b.play(1, second)
			b.play(5, later...)
			wantStory(t, b.sent()[before:], 0, want)
		})
	}
}

func TestAnotherMeasurementNeverTakesOver(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	up, down := poller{"way=up", 8, 0}, poller{"way=down", 28, 0}
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 20)))
		b.play(600, down, up)
		for _, pollers := range [][]poller{{up, down}, {up}} {
			for _, restart := range []bool{false, true} {
				if restart {
					b.stop()
					b = newBench(t, data, assignment(0, names(0, 20)))
				}
				if alerting, _ := b.play(300, pollers...); alerting > 0 {
					t.Errorf("with %v, restarted %v: %d windows alerted", pollers, restart, alerting)
				}
			}
		}
		b.play(30, up, down)
		b.wantLast(nil, nil)
	})
}

// The fault makes the second series read like the first.
func TestAFaultInASecondSeriesAlerts(t *testing.T) {
	up, down, fallen := poller{"way=up", 8, 0}, poller{"way=down", 28, 0}, poller{"way=down", 8, 0}
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 20)))
		b.play(600, up, down)
		b.want(10, 0, up, fallen)
	})
}

func TestALineIsBlindWhileOneOfItsDirectionsIsMissingAndTheOtherStillAlerts(t *testing.T) {
	up, down := poller{"way=up", 8, 0}, poller{"way=down", 28, 0}
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 20)))
		b.play(600, up, down)
		b.play(10, down)
		b.want(0, 10, down)
		b.want(10, 0, poller{"way=down", 8, 0})
	})
}

// In one world the two pollers measure the same thing with an offset, and the line is well. In the other they measure different things,
// and the first has stopped because of a fault. The samples are the same, so any verdict is wrong in one of them.
func TestLimitALineIsBlindIfItsPollerStopsAndTheStandbyHadDisagreed(t *testing.T) {
	first, standby := poller{"ha=a", 8, 0}, poller{"ha=b", 28, 0}
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 20)))
		b.play(600, first, standby)
		b.play(300, standby)
		_, blind := b.play(100, standby)
		if blind < 10 {
			t.Errorf("%d of 10 windows were blind", blind)
		}
	})
}

// A replica of the first series wears its contest down, since the second no longer contests it.
func TestSiblingsKeepTheirSeriesThroughARestart(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	up, replica, down, data := poller{"way=up", 8, 0}, poller{"way=up,ha=b", 8, 0}, poller{"way=down", 28, 0}, t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 1)))
		b.play(600, up, down, replica)
		b.stop()
		b = newBench(t, data, assignment(0, names(0, 1)))
		if alerting, _ := b.play(100, down, up, replica); alerting > 0 {
			t.Errorf("%d of 10 windows alerted", alerting)
		}
	})
}

// A second series is faulty from when it first differs, so that level must not become a baseline.
func TestTheRepairOfASecondSeriesDoesNotAlert(t *testing.T) {
	t.Parallel()
	down, up, fallen := poller{"way=down", 28, 0}, poller{"way=up", 28, 0}, poller{"way=up", 45, 0}
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 20)))
		b.play(600, down, up)
		b.play(700, down, fallen)
		if alerting, _ := b.play(200, down, up); alerting > 0 {
			t.Errorf("%d of 20 windows alerted", alerting)
		}
	})
}

func TestAFaultUnderAChangedLabelBesideASecondSeriesIsNotHealthy(t *testing.T) {
	t.Parallel()
	after := []poller{{"way=down,if=2", 3, 0}, {"way=up,if=2", 18, 0}}
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 20)))
		b.play(600, poller{"way=down,if=1", 30, 0}, poller{"way=up,if=1", 18, 0})
		b.play(300, after...)
		b.want(10, 0, after...)
	})
}
