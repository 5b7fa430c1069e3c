package collector

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// storyOfALaggingPoller polls a line each second, and delivers each sample so many seconds late.
// It writes every so many seconds. The line is faulty for some seconds from the start of the story's first window.
func (b *bench) storyOfALaggingPoller(read func(faulty bool) string, lag, every, faultyFor int) string {
	const warm = 600
	time.Sleep(time.Until(time.Now().Truncate(window).Add(window + time.Second/2)))
	var waiting []string
	for second := range warm + 150 {
		faulty := second >= warm && second < warm+faultyFor
		waiting = append(waiting, fmt.Sprintf("dsl,line=L0 %s %d", read(faulty), time.Now().UnixMilli()))
		if due := len(waiting) - pick(second >= warm-30, lag, 0); due > 0 && (second+1)%every == every/2 {
			b.write("%s", strings.Join(waiting[:due], "\n"))
			waiting = waiting[due:]
		}
		time.Sleep(time.Second)
	}
	got := story(b.sent(), 0)
	return got[len(got)-15:]
}

func TestLateSamplesOfAFaultThatHasAlertedDoNotProlongItsAlert(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]func(b *bench, faulty bool) string{
		"a level": func(b *bench, faulty bool) string {
			return fmt.Sprintf("snr_db=%.1f", pick(faulty, 8.0, 30)+0.3*b.random.NormFloat64())
		},
		"a link":  func(_ *bench, faulty bool) string { return fmt.Sprint("link_up=", pick(faulty, 0, 1)) },
		"a probe": func(_ *bench, faulty bool) string { return fmt.Sprint("probe_success=", pick(faulty, 0, 1)) },
	}, func(t *testing.T, _ string, read func(*bench, bool) string) {
		for _, lag := range []int{0, 3, 7, 9} {
			b := newBench(t, "", assignment(0, names(0, 1)))
			got := b.storyOfALaggingPoller(func(faulty bool) string { return read(b, faulty) }, lag, 1, 50)
			wantLetters(t, got, `.{2}A{3}[.?]+`)
			b.stop()
		}
	})
}

func TestAnAlertStandsBetweenAPollersBatches(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]int{"20 s": 20, "30 s": 30, "50 s": 50}, func(t *testing.T, _ string, every int) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		down := func(faulty bool) string { return fmt.Sprint("link_up=", pick(faulty, 0, 1)) }
		wantLetters(t, b.storyOfALaggingPoller(down, 0, every, 150), `\.{0,4}A+`)
	})
}

func TestAFaultThatOnlyLateSamplesShowStillAlerts(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]int{"partly late": 7, "all late": 13}, func(t *testing.T, _ string, lag int) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		down := func(faulty bool) string { return fmt.Sprint("link_up=", pick(faulty, 0, 1)) }
		wantLetters(t, b.storyOfALaggingPoller(down, lag, 1, 10), `[.?]?A{1,2}[.?]+`)
	})
}

// storyOfAPollerThatFallsBehind is like that, but the poller is on time until the fault has lasted for some seconds. From then on it is 13 s late.
func (b *bench) storyOfAPollerThatFallsBehind(onTimeFor, faultyFor int) string {
	const warm, lag = 600, 13
	time.Sleep(time.Until(time.Now().Truncate(window).Add(window + time.Second/2)))
	var waiting []string
	for second := range warm + 250 {
		faulty := second >= warm && second < warm+faultyFor
		waiting = append(waiting, fmt.Sprintf("dsl,line=L0 snr_db=%.1f %d", pick(faulty, 8.0, 30)+0.3*b.random.NormFloat64(), time.Now().UnixMilli()))
		if due := len(waiting) - pick(second >= warm+onTimeFor, lag, 0); due > 0 {
			b.write("%s", strings.Join(waiting[:due], "\n"))
			waiting = waiting[due:]
		}
		time.Sleep(time.Second)
	}
	got := story(b.sent(), 0)
	return got[len(got)-25:]
}

func TestAFaultAlertsThroughoutBehindAPollerThatFallsAWindowBehind(t *testing.T) {
	lengthy.Test(t)
	type fault struct {
		onTimeFor, faultyFor int
		want                 string
	}
	eachCase(t, map[string]fault{
		"it falls behind during the fault": {35, 50, `.A{5,6}[.?]+`},
		"it fell behind before":            {-25, 40, `.{2}A{3,4}[.?]+`},
		"it stays behind":                  {35, 250, `.A+`},
	}, func(t *testing.T, _ string, c fault) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		wantLetters(t, b.storyOfAPollerThatFallsBehind(c.onTimeFor, c.faultyFor), c.want)
	})
}

// To call the line blind in such windows lost whole faults: see journal/feeds-that-fall-behind.md.
func TestKnownIssueAnAlertOutlastsItsFaultByItsFeedsLag(t *testing.T) {
	lengthy.Test(t)
	var got string
	synctest.Test(t, func(t *testing.T) {
		got = newBench(t, "", assignment(0, names(0, 1))).storyOfAPollerThatFallsBehind(35, 50)
	})
	knownbug.Shows(t, strings.LastIndex(got, "A") >= 5, "a line alerts in a window after its repair")
}

// The poller is cut off just before the repair, and then delivers all that it has.
func TestABacklogAlertsOnlyForAFaultThatHasNotAlerted(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]func(b *bench, faulty bool) string{
		"a level": func(b *bench, faulty bool) string {
			return fmt.Sprintf("snr_db=%.1f", pick(faulty, 8.0, 30)+0.3*b.random.NormFloat64())
		},
		"a link": func(_ *bench, faulty bool) string { return fmt.Sprint("link_up=", pick(faulty, 0, 1)) },
	}, func(t *testing.T, _ string, read func(*bench, bool) string) {
		for again, want := range map[bool]string{false: `\.*A+\?+\.+`, true: `\.*A+\?+A[.?]+`} {
			b := newBench(t, "", assignment(0, names(0, 1)))
			time.Sleep(time.Until(time.Now().Truncate(window).Add(window + time.Second/2)))
			var waiting []string
			for second := -600; second < 150; second++ {
				faulty := 0 <= second && second < 55 || again && 60 <= second && second < 90
				waiting = append(waiting, fmt.Sprintf("dsl,line=L0 %s %d", read(b, faulty), time.Now().UnixMilli()))
				if second < 40 || second >= 95 {
					b.write("%s", strings.Join(waiting, "\n"))
					waiting = nil
				}
				time.Sleep(time.Second)
			}
			got := story(b.sent(), 0)
			wantLetters(t, got[len(got)-16:], want)
			b.stop()
		}
	})
}
