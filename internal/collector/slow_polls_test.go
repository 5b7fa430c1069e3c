package collector

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// A walker polls a link. It reads the state as a walk begins, and writes it as the walk ends.
type walker struct {
	*bench
	every, takes time.Duration
	stampsEnd    bool
	cutAt        time.Time
	writes       []string // each with the time at which it was sent
}

// walk plays some polls, and returns the status of the last write.
func (w *walker) walk(polls int) (status int) {
	for range polls {
		stamp := time.Now()
		up := w.cutAt.IsZero() || stamp.Before(w.cutAt)
		if time.Sleep(w.takes); w.stampsEnd {
			stamp = time.Now()
		}
		point := fmt.Sprintf("port,line=L0 link_up=%d %d", pick(up, 1, 0), stamp.UnixMilli())
		w.writes = append(w.writes, fmt.Sprint(time.Now().UnixMilli(), ": ", point))
		status = w.write("%s", point)
		time.Sleep(w.every - w.takes)
	}
	return status
}

// since returns the link's story from some time on.
func (w *walker) since(from time.Time) string {
	var story strings.Builder
	for _, r := range w.sent() {
		switch {
		case w.schedule().Start(r.Window).Before(from):
		case len(r.NoData) > 0:
			story.WriteByte('?')
		case len(r.Lines) > 0:
			story.WriteByte('A')
		default:
			story.WriteByte('.')
		}
	}
	return story.String()
}

func TestAWalkThatTakesMostOfItsIntervalFindsACut(t *testing.T) {
	lengthy.Test(t)
	for _, every := range []time.Duration{100 * time.Second, 5 * time.Minute, 15 * time.Minute} {
		for _, stampsEnd := range []bool{false, true} {
			t.Run(fmt.Sprint(every, stampsEnd), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w := walker{bench: newBench(t, "", assignment(0, names(0, 1))), every: every, takes: every * 19 / 20, stampsEnd: stampsEnd}
					w.walk(4)
					from := time.Now()
					if status := w.walk(4); status != http.StatusNoContent || strings.Trim(w.since(from), ".") != "" {
						t.Errorf("the write got %d, and the healthy link reads %s", status, w.since(from))
					}
					w.cutAt = time.Now()
					w.walk(1)
					from = time.Now().Add(window)
					if w.walk(3); strings.Trim(w.since(from), "A") != "" {
						t.Errorf("the cut link reads %s", w.since(from))
					}
				})
			})
		}
	}
}

func TestMaxAgeReplacesThePaceAsTheBoundOnASamplesAge(t *testing.T) {
	for _, c := range []struct {
		maxAge, age time.Duration
		story       string
	}{
		{0, 5 * time.Minute, `\?+`},
		{10 * time.Minute, 5 * time.Minute, `\.+A+`},
		{10 * time.Minute, 11 * time.Minute, `\?+`},
		{20 * time.Second, 40 * time.Second, `\?+`},
		{0, 40 * time.Second, `\.+A+`},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBenchWith(t, "", assignment(0, names(0, 1)), rules{"port_link_up": {MaxAge: c.maxAge}})
			for poll := range 12 {
				b.write("port,line=L0 link_up=%d %d", pick(poll < 6, 1, 0), time.Now().Add(-c.age).UnixMilli())
				time.Sleep(window)
			}
			wantStory(t, b.sent(), 0, c.story)
		})
	}
}

func TestAnAgedSampleOutlastsARestart(t *testing.T) {
	data, config := t.TempDir(), rules{"port_link_up": {MaxAge: time.Hour}}
	synctest.Test(t, func(t *testing.T) {
		b := newBenchWith(t, data, assignment(0, names(0, 1)), config)
		for poll := range 4 {
			time.Sleep(window)
			b.write("port,line=L0 link_up=%d %d", pick(poll < 3, 1, 0), time.Now().Add(-50*time.Minute).UnixMilli())
		}
		b.stop()
		b = newBenchWith(t, data, assignment(0, names(0, 1)), config)
		time.Sleep(window)
		wantStory(t, b.sent(), 0, `A`)
	})
}

// The poller stamps each walk's end, so the walk that was under way at the cut says that the link is up.
func TestAnOverloadedPollerDoesNotPassALinkThatWasCutDuringItsWalk(t *testing.T) {
	for _, quickPolls := range []int{0, 10} {
		synctest.Test(t, func(t *testing.T) {
			w := walker{bench: newBench(t, "", assignment(0, names(0, 1))), every: time.Minute, takes: time.Second, stampsEnd: true}
			w.walk(quickPolls)
			w.every, w.takes = 8*time.Minute, 7*time.Minute
			w.walk(pick(quickPolls == 0, 1, 0))
			w.cutAt = time.Now().Add(2 * time.Minute)
			w.walk(1)
			w.wantExplained("L0", "overloaded")
			if w.walk(2); strings.Contains(w.since(w.cutAt), ".") || !strings.Contains(w.since(w.cutAt), "A") {
				t.Errorf("after %d quick polls, the cut link reads %s", quickPolls, w.since(w.cutAt))
			}
		})
	}
}

// The line has a level every window, and another metric that comes seldom, or in fits.
func TestASeldomMetricDoesNotBlindALineThatOthersPass(t *testing.T) {
	lengthy.Test(t)
	for _, metric := range []string{"temperature", "crc_errors_total"} {
		for _, sentIn := range [][]int{{30, 90, 150}, {30, 31, 32, 33, 34, 90, 150}} {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, "", assignment(0, names(0, 1)))
				for poll := range 180 {
					b.write("dsl,line=L0 snr_margin_db=%.1f", 20+0.2*b.random.NormFloat64())
					if slices.Contains(sentIn, poll) {
						b.write("modem,line=L0 %s=1", metric)
					}
					time.Sleep(window)
				}
				wantStory(t, b.sent()[30:], 0, `\.+`)
			})
		}
	}
}

// A temperature keeps its pace, but cannot speak for the line.
func TestAnOverloadedWalkPassesNoLineThatNeedsIt(t *testing.T) {
	lengthy.Test(t)
	for _, field := range []string{"link_up=1", "rx_power_dbm=-19.4"} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, "", assignment(0, names(0, 1)))
			for poll := range 130 {
				b.write("modem,line=L0 temperature=40")
				if poll <= 50 || poll == 90 {
					b.write("ont,line=L0 %s", field)
				}
				time.Sleep(window)
			}
			wantStory(t, b.sent()[30:], 0, `\.+\?{70,}`)
		})
	}
}

// In one world each poll takes a second, and the link is cut just before one. In the other it takes seven minutes, is stamped
// as it ends, and the link was cut as the one before began. The collector gets the same writes at the same times.
// To be blind in the second world, it would have to be so between the polls of every slow poller.
func TestLimitASteadyWalkThatIsStampedAtItsEndHidesACutUntilTheNext(t *testing.T) {
	const every, slow = 8 * time.Minute, 7 * time.Minute
	const asked = 5*every + slow - 2*window
	var writes [2][]string
	var deadFor [2]time.Duration
	for i, world := range []struct{ takes, cut time.Duration }{{time.Second, 5*every + slow - 2*time.Second}, {slow, 4*every + time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			w := walker{bench: newBench(t, "", assignment(0, names(0, 1))), every: every, takes: world.takes, stampsEnd: true}
			began := time.Now()
			w.cutAt = began.Add(world.cut)
			time.Sleep(slow - world.takes)
			w.walk(6)
			writes[i], deadFor[i] = w.writes, began.Add(asked).Sub(w.cutAt)
			if story := w.since(began); story[asked/window] != '.' {
				t.Errorf("with walks of %v, the link reads %s", world.takes, story)
			}
		})
	}
	if !slices.Equal(writes[0], writes[1]) {
		t.Errorf("the worlds differ:\n%q\n%q", writes[0], writes[1])
	}
	if up, longDead := deadFor[0] < 0, deadFor[1] > every+every/2; !up || !longDead {
		t.Errorf("the link has been dead for %v", deadFor)
	}
}

func TestTwoAgedValuesForOneTimeAreBothJudged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		for poll := range 6 {
			stamp := time.Now().UnixMilli()
			time.Sleep(90 * time.Second)
			b.write("port,line=L0 link_up=1 %d\nport,line=L0 link_up=%d %[1]d", stamp, pick(poll < 5, 1, 0))
			time.Sleep(window)
		}
		b.wantLast([]uint32{0}, nil)
	})
}

// Levels and counters are learnt and tested by their own stamps, however old those are.
func TestAgedLevelsAndCountersAreTested(t *testing.T) {
	lengthy.Test(t)
	for _, c := range []struct{ every, age, maxAge time.Duration }{{100 * time.Second, 95 * time.Second, 0}, {window, 9 * time.Minute, 10 * time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			b, errors := newBenchWith(t, "", assignment(0, names(0, 3)), rules{"*": {MaxAge: c.maxAge}}), 0
			poll := func(polls int, faulty bool) {
				for range polls {
					errors += pick(faulty, 500_000, 0)
					for line := range 3 {
						light := -20 + 0.1*b.random.NormFloat64() - pick(faulty && line == 1, 12.0, 0)
						b.write("ont,line=L%d link_up=1,rx_power_dbm=%.2f,crc_errors_total=%d %d", line, light, pick(line == 2, errors, 0), time.Now().Add(-c.age).UnixMilli())
					}
					time.Sleep(c.every)
				}
			}
			poll(80, false)
			wantStory(t, b.sent()[len(b.sent())/10:], 1, `\.+`)
			poll(10, true)
			if last := b.sent()[len(b.sent())-1]; !slices.Equal(last.Lines, []uint32{1, 2}) || len(last.NoData) > 0 {
				t.Errorf("at an age of %v, the last report is %+v", c.age, last)
			}
		})
	}
}
