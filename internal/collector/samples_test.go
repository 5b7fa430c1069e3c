package collector

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// link writes the state of a line's link as of so long ago, and wants it confirmed.
func (b *bench) link(line, state int, ago time.Duration) {
	b.t.Helper()
	if code := b.write("port,line=L%d oper_status=%d %d", line, state, b.now().Add(-ago).UnixMilli()); code != http.StatusNoContent {
		b.t.Fatalf("a write got %d", code)
	}
}

// linksUp says once a second, for some windows, that the links of L0 and L1 are up. It returns the story of L1.
func (b *bench) linksUp(windows int) string {
	b.t.Helper()
	from := len(b.sent())
	for range windows * int(window/time.Second) {
		b.link(0, 1, 0)
		b.link(1, 1, 0)
		time.Sleep(time.Second)
	}
	return story(b.sent()[from:], 1)
}

func TestPromptSamplesAreTakenWhateverTheLag(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, 5 * time.Minute, 20 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, "", assignment(lag, names(0, 2)))
			wantLetters(t, b.linksUp(int(lag/window)+5), `\?*\.{5}`)
			b.link(1, 2, 100*time.Millisecond)
			wantLetters(t, b.linksUp(int(lag/window)+1), `\.*A`)
			if code := b.write("port,line=L0 oper_status=1 %d", b.now().Add(6*time.Minute).UnixMilli()); code != http.StatusBadRequest || b.tally.of(early) != 1 {
				t.Errorf("with a lag of %v, an early sample got %d, and %d were early", lag, code, b.tally.of(early))
			}
		})
	}
}

func TestSamplesThatWaitAtACleanStopAreTested(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []struct{ lag, down time.Duration }{{0, 0}, {0, 3 * window}, {time.Minute, 0}, {time.Minute, 9 * window}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				a := assignment(c.lag, names(0, 2))
				b := newBench(t, data, a)
				b.linksUp(10)
				b.link(1, 2, 0)
				own := a.Schedule().At(b.now())
				b.stop()
				if code := b.write("port,line=L0 oper_status=2"); code != http.StatusServiceUnavailable {
					t.Errorf("a write after the last save got %d", code)
				}
				time.Sleep(c.down)
				b = newBench(t, data, a)
				b.linksUp(12)
				wantStory(t, b.sent(), 1, `\.*A[^A]*\.`)
				if at := strings.Index(story(b.sent(), 1), "A"); at >= 0 && b.sent()[at].Window != own {
					t.Errorf("a fault of window %d is reported in %d", own, b.sent()[at].Window)
				}
				wantStory(t, b.sent(), 0, `[^A]*`)
			})
		})
	}
}

func TestWhatIsReplayedAtAStartCountsInTheFirstWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		if code := b.write("port,line=L0 oper_status=1 %d", b.now().Add(-time.Hour).UnixMilli()); code != http.StatusBadRequest {
			t.Errorf("a sample an hour old got %d", code)
		}
		b.link(1, 1, 40*time.Second)
		b.link(1, 2, 30*time.Second)
		wantLetters(t, b.linksUp(3), `A\.\.`)
		if got := b.tally.of(late); got != 1 {
			t.Errorf("%d samples were late, want 1", got)
		}
	})
}

func TestADelayedSampleIsTestedOnceThoughNewerOnesCameFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		b.linksUp(10)
		time.Sleep(window) // The writes of this window are held up.
		b.linksUp(2)
		b.link(1, 2, 25*time.Second)
		wantLetters(t, b.linksUp(2), `A\.`)
		b.link(1, 2, 45*time.Second) // The same again.
		wantLetters(t, b.linksUp(2), `\.\.`)
	})
}

func TestAnOldWriteAtAStartEndsNoFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		a := assignment(0, names(0, 20))
		b := newBench(t, data, a)
		b.poll(warmUp)
		before := b.now()
		b.shift = map[string]float64{"L3": -8}
		b.poll(12 * window)
		b.stop()

		b = newBench(t, data, a)
		for i := range 10 {
			b.write("dsl,line=L3 snr=30 %d", before.Add(-time.Duration(i)*time.Second).UnixMilli())
		}
		b.shift = map[string]float64{"L3": -8}
		b.poll(30 * window)
		wantStory(t, b.sent(), 3, `A+`)
		if got := b.tally.of(late); got != 10 {
			t.Errorf("%d samples were late, want 10", got)
		}
	})
}

func TestStampsStayEvenlySpacedWhenTheMachinesClockIsStepped(t *testing.T) {
	for _, step := range []time.Duration{-700 * time.Millisecond, 300 * time.Millisecond, -3400 * time.Millisecond, time.Hour} {
		for _, behind := range []time.Duration{0, step, 400 * time.Millisecond} {
			var s skew
			before := s.follow(behind, 0)
			if after := s.follow(behind-step, step); after+step != before {
				t.Errorf("a step of %v, from %v behind, moved stamps by %v", step, behind, after+step-before)
			}
		}
	}
}

func TestALateSampleIsTestedOnceThoughAnotherOfItsSecondWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		b.linksUp(10)
		const ago = 15*time.Second - 500*time.Millisecond
		b.link(1, 2, ago)
		wantLetters(t, b.linksUp(2), `A\.`)
		b.link(1, 2, ago+2*window)
		wantLetters(t, b.linksUp(2), `\.\.`)
	})
}

func TestAnyWordThatCameFromALabelLeavesALinkALink(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		for _, state := range []int{1, 2, 2} {
			b := newBench(t, data, assignment(0, names(0, 1)))
			b.handler = b.Handler(Feeds{Naming: feed.Naming{Line: []string{"line"}, Metric: []string{feed.NameLabel, "ifName"}}})
			for range 5 {
				b.write("ifOperStatus,line=L0,ifName=fibre value=%d", state)
				time.Sleep(window)
			}
			b.stop()
			wantStory(t, b.sent(), 0, map[int]string{1: `\.+`, 2: `A+`}[state])
		}
	})
}
