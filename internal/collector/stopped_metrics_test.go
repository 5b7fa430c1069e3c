package collector

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

const withLight, withoutLight = "ifInErrors=7,rx_power_dbm=-20", "ifInErrors=7"

// pollTwo writes some fields of L0 and others of L1 at each poll, and returns the story of L0 meanwhile.
func (b *bench) pollTwo(polls int, every time.Duration, own, others string) string {
	before := len(b.sent())
	for range polls {
		b.write("port,line=L0 %s\nport,line=L1 %s", own, others)
		time.Sleep(every)
	}
	return story(b.sent()[before:], 0)
}

func TestALineIsBlindOnceItsOnlySeriesOfAGaugeStops(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]time.Duration{"fast": window / 2, "each window": window, "slow": time.Minute}, func(t *testing.T, _ string, every time.Duration) {
		data, duty := t.TempDir(), assignment(0, names(0, 2))
		b := newBench(t, data, duty)
		b.pollTwo(60, every, withLight, withLight)
		wantLetters(t, b.pollTwo(20, every, withoutLight, withLight), `\.{0,10}\?{5,}`)
		b.wantExplained("L0", "rx_power_dbm: it has stopped")
		b.stop()
		b = newBench(t, data, duty)
		wantLetters(t, b.pollTwo(10, every, withoutLight, withLight), `\?+`)
		wantLetters(t, b.pollTwo(10, every, withLight, withLight), `\??\.+`)
		wantLetters(t, b.pollTwo(20, every, withoutLight, withLight), `\.*\?+`)
		b.acceptNow(0)
		wantLetters(t, b.pollTwo(60, every, withoutLight, withLight), `\?*\.+`)
	})
}

// optionalLight is the config for a light that is left out on purpose.
var optionalLight = rules{"port_rx_power_dbm": {Optional: true}}

func TestADeclaredGaugeThatStopsOnEveryLineBlindsThemUntilTheConfigSaysSo(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]struct{ before, after string }{
		"it is dropped":  {withLight, withoutLight},
		"it is renamed":  {withLight, withoutLight + ",light_dbm=-20"},
		"its link is up": {withLight + ",link_up=1", withoutLight + ",link_up=1"},
	}, func(t *testing.T, data string, c struct{ before, after string }) {
		duty := assignment(0, names(0, 2))
		b := newBench(t, data, duty)
		b.pollTwo(30, window, c.before, c.before)
		wantLetters(t, b.pollTwo(50, window, c.after, c.after), `\.{0,3}\?+`)
		b.wantExplained("L0", `"port_rx_power_dbm": {optional: true}`)
		b.stop()
		b = newBenchWith(t, data, duty, optionalLight)
		wantLetters(t, b.pollTwo(10, window, c.after, c.after), `\??\.+`)
	})
}

func TestALineIsBlindOnceAllItsChannelsStop(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, up := newBench(t, "", assignment(0, names(0, 1))), link(1, "cable", 1)
		b.send(30, always(up, "modem,channel=1 snr_db=38", "modem,channel=2 snr_db=37"))
		wantLetters(t, b.storyOf(60, always(up)), `\.?\?+`)
	})
}

// A release before this rule may have saved the series of a metric that was renamed long ago.
func TestAGaugeThatHadStoppedEverywhereBeforeItWasDueIsNotMissed(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		duty := assignment(0, names(0, 2))
		b := newBenchWith(t, data, duty, optionalLight)
		b.pollTwo(30, window, withLight, withLight)
		b.pollTwo(50, window, withoutLight, withoutLight)
		b.stop()
		b = newBench(t, data, duty)
		wantLetters(t, b.pollTwo(10, window, withoutLight, withoutLight), `\??\.+`)
	})
}

func TestALinkThatIsUpDoesNotStandInForASignalThatHasStopped(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]string{"a link": ",link_up=1", "a probe": ",probe_success=1", "a delay": ",rtt_ms=20"}, func(t *testing.T, data, up string) {
		b := newBench(t, data, assignment(0, names(0, 2)))
		b.pollTwo(30, window, withLight+up, withLight)
		wantLetters(t, b.pollTwo(10, window, withoutLight+up, withLight), `\.{0,4}\?+`)
		b.wantExplained("L0", "rx_power_dbm: it has stopped")
		b.stop()
		b = newBench(t, data, assignment(0, names(0, 2)))
		wantLetters(t, b.pollTwo(10, window, withoutLight+up, withLight), `\?+`)
		wantLetters(t, b.pollTwo(10, window, withLight+up, withLight), `\??\.+`)
	})
}

func TestAnOptionalSignalWhoseUnchangedValuesAreLeftOutBlindsNoLine(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBenchWith(t, "", assignment(0, names(0, 2)), optionalLight)
		for poll := range 90 {
			moving := fmt.Sprintf("link_up=1,rx_power_dbm=-20.%d", poll%2)
			heartbeat := poll%20 == 9
			b.pollTwo(1, window, pick(poll < 30 || heartbeat, moving, "link_up=1"), moving)
		}
		wantLetters(t, story(b.sent(), 0), `\?{0,2}\.+`)
	})
}

// L1 is polled, or its subscription has reconnected. Only the config says whether L0 may leave its light out.
func TestAnotherLinesRepeatsDoNotDecideWhetherOneMayLeaveThemOut(t *testing.T) {
	type world struct {
		declared rules
		want     string
	}
	eachCase(t, map[string]world{
		"it is optional": {optionalLight, `\?{0,2}\.+`},
		"it is due":      {nil, `\?{0,2}\.{28,}\?+`},
	}, func(t *testing.T, _ string, w world) {
		b := newBenchWith(t, "", assignment(0, names(0, 2)), w.declared)
		for poll := range 50 {
			b.pollTwo(1, window, pick(poll < 30, fmt.Sprintf("link_up=1,rx_power_dbm=-20.%d", poll%2), "link_up=1"), withLight)
		}
		wantLetters(t, story(b.sent(), 0), w.want)
	})
}

// Nothing says what an undeclared gauge is. It stops on one line, whose link is up: a call may have ended, or a sensor have failed.
func TestAnUndeclaredGaugeThatStopsOnOneLineIsMissed(t *testing.T) {
	type world struct {
		declared rules
		want     string
	}
	eachCase(t, map[string]world{
		"a call has ended":    {rules{"port_level": {Kind: detect.Gauge, Optional: true}}, `\.+`},
		"a sensor has failed": {rules{"port_level": {Kind: detect.Gauge}}, `\.{0,3}\?+`},
		"nobody has said":     {nil, `\.{0,3}\?+`},
	}, func(t *testing.T, _ string, w world) {
		b := newBenchWith(t, "", assignment(0, names(0, 2)), w.declared)
		b.pollTwo(30, window, "link_up=1,level=20", "link_up=1,level=20")
		got := b.pollTwo(10, window, "link_up=1", "link_up=1,level=20")
		wantLetters(t, got, w.want)
		wantLetters(t, b.pollTwo(5, window, "link_up=1,level=20", "link_up=1,level=20"), `\??\.+`)
	})
}

func TestAStoppedSignalIsStillMissedAfterARestart(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 2)))
		b.pollTwo(30, window, withLight+",link_up=1", withLight)
		b.pollTwo(10, window, "link_up=1", withLight)
		b.stop()
		b = newBench(t, data, assignment(0, names(0, 2)))
		for poll := range 9 {
			b.pollTwo(1, window, "link_up=1", fmt.Sprintf("rx_power_dbm=-20.0%d", poll+1))
		}
		wantLetters(t, story(b.sent(), 0), `\?+`)
	})
}

// afterNoisyLight returns the story of a line once its light has stopped. That repeats itself once in 40 polls, as one in steps of 0.01 dB may.
func afterNoisyLight(t *testing.T, polls int, every time.Duration) string {
	b := newBench(t, "", assignment(0, names(0, 2)))
	for poll := range polls {
		b.pollTwo(1, every, fmt.Sprintf("link_up=1,rx_power_dbm=-20.0%d", (poll-poll/40)%7), withLight)
	}
	return b.pollTwo(10, every, "link_up=1", withLight)
}

func TestANoisyLightThatStopsIsMissed(t *testing.T) {
	eachCase(t, lightPolls, func(t *testing.T, _ string, every time.Duration) {
		wantLetters(t, afterNoisyLight(t, 100, every), `\.{0,18}\?+`)
	})
}

func TestANoisyLightThatStopsInItsFirstPollsIsMissed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, polls := range []int{3, 50} {
			wantLetters(t, afterNoisyLight(t, polls, window), `\.{0,3}\?+`)
		}
	})
}

func TestAnOptionalNoisyLightWhoseUnchangedValuesAreLeftOutIsNotMissed(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]float64{"seldom": 0.03, "at times": 0.1, "often": 0.5}, func(t *testing.T, _ string, unchanged float64) {
		b := newBenchWith(t, "", assignment(0, names(0, 2)), optionalLight)
		for level, poll := 0, 0; poll < 1000; poll++ {
			own := "link_up=1"
			if b.random.Float64() >= unchanged {
				level = (level + 1 + b.random.IntN(6)) % 7
				own += fmt.Sprintf(",rx_power_dbm=-20.0%d", level)
			}
			b.write("port,line=L0 %s\nport,line=L1 %s", own, withLight)
			time.Sleep(window)
		}
		wantLetters(t, story(b.sent(), 0), `\?{0,2}\.+`)
	})
}
