package collector

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// pollLight gives L0 a link's state and a light, beside a line that is well.
func (b *bench) pollLight(polls int, every time.Duration, metric string, up, dbm int) string {
	return b.pollTwo(polls, every, fmt.Sprintf("link_up=%d,%s=%d", up, metric, dbm), "link_up=1,"+metric+"=-8")
}

var lightPolls = map[string]time.Duration{"fast": window / 2, "slow": time.Minute}

// Its module may have begun to measure, or it may have lost 12 dB.
func TestALightThatLeavesZeroIsBlindAcrossARestart(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, lightPolls, func(t *testing.T, _ string, every time.Duration) {
		for _, metric := range []string{"input_power_instant", "rx_power_dbm"} {
			data := t.TempDir()
			b := newBench(t, data, assignment(0, names(0, 2)))
			b.pollLight(70, every, metric, 1, 0)
			b.stop()
			b = newBench(t, data, assignment(0, names(0, 2)))
			wantLetters(t, b.pollLight(60, every, metric, 1, -12), `.?\?+`)
			b.wantExplained("L0", "it had only been 0")
			wantLetters(t, b.pollLight(60, every, metric, 1, 0), `\?{0,12}\.+`)
			wantLetters(t, b.pollLight(60, every, metric, 1, -12), `.?\?+`)
			b.acceptNow(0)
			wantLetters(t, b.pollLight(60, every, metric, 1, -12), `\?*\.+`)
			wantLetters(t, b.pollLight(60, every, metric, 1, -22), `.{0,12}A+`)
			b.stop()
		}
	})
}

// Its light is read less often than its link, so it stays at 0 a little longer.
func TestTheRepairOfADarkReceiverWhoseLinkWasDownIsNoFault(t *testing.T) {
	eachCase(t, lightPolls, func(t *testing.T, _ string, every time.Duration) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		b.pollLight(70, every, "input_power_instant", 0, 0)
		b.pollLight(15, every, "input_power_instant", 1, 0)
		wantLetters(t, b.pollLight(60, every, "input_power_instant", 1, -12), `\?*\.+`)
	})
}

func TestAFallOfALightThatWasAlwaysExactlyZeroIsNotLearnt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		for _, light := range []string{"port,x=1 rx_power_dbm=0", "port,x=1 rx_power_dbm=-12"} {
			b.send(50, always(link(1, "used", 1), link(2, "unused", 2), light))
		}
		wantLetters(t, story(b.sent(), 0), `\?*\.+\?{49,}`)
	})
}

// Another line's level shows only that a receiver can work there, and not that this one has lost nothing.
func TestALightThatLeavesZeroForAnotherLinesLevelIsBlind(t *testing.T) {
	type sequel struct {
		accepted bool
		dbm      int
		want     string
	}
	eachCase(t, map[string]sequel{
		"until it is repaired":   {false, 0, `\?{0,2}\.+`},
		"until it is accepted":   {true, -8, `\?*\.+`},
		"until it falls further": {false, -16, `.{0,12}A+`},
	}, func(t *testing.T, _ string, c sequel) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		b.pollLight(70, window, "rx_power_dbm", 1, 0)
		wantLetters(t, b.pollLight(60, window, "rx_power_dbm", 1, -8), `.?\?+`)
		if c.accepted {
			b.acceptNow(0)
		}
		wantLetters(t, b.pollLight(60, window, "rx_power_dbm", 1, c.dbm), c.want)
	})
}

func TestAFallFromExactlyZeroAlertsIfTheLightIsSigned(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBenchWith(t, "", assignment(0, names(0, 2)), rules{"port_rx_power_dbm": {Signed: true}})
		b.pollLight(70, window, "rx_power_dbm", 1, 0)
		wantLetters(t, b.pollLight(60, window, "rx_power_dbm", 1, -8), `.{0,12}A+`)
	})
}

// A shared amplifier may have failed, or new firmware may have begun to measure.
func TestLightsThatAllLeaveZeroAreBlind(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		b.pollTwo(70, window, "link_up=1,rx_power_dbm=0", "link_up=1,rx_power_dbm=0")
		wantLetters(t, b.pollTwo(60, window, "link_up=1,rx_power_dbm=-19.5", "link_up=1,rx_power_dbm=-18.5"), `.?\?+`)
	})
}

func TestALightThatMovesOnlyALittleFromZeroIsHealthy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		b.pollLight(70, window, "rx_power_dbm", 1, 0)
		wantLetters(t, b.pollLight(60, window, "rx_power_dbm", 1, -1), `.{0,2}\.+`)
	})
}

func TestAFallUnderZeroDecibelsIsNotHealthyThoughNoLineHasBeenThere(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, lightPolls, func(t *testing.T, _ string, every time.Duration) {
		for metric, want := range map[string]string{"tx_power_dbm": "A", "downstream_power_dbmv": "A", "rx_power_dbm": `\?`, "input_power_instant": `\?`} {
			b := newBench(t, "", assignment(0, names(0, 2)))
			well := "link_up=1," + metric + "=0"
			b.pollTwo(70, every, well, well)
			wantLetters(t, b.pollTwo(60, every, "link_up=1,"+metric+"=-8", well), `.{0,24}`+want+`+`)
			wantLetters(t, b.pollTwo(60, every, well, well), `.{0,24}\.+`)
		}
	})
}

// 0.5.0's profile had OpenConfig's input power as signed.
func TestAFallOfALightThatWasLearntAtZeroIsNotLearntUnderNewTerms(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, lightPolls, func(t *testing.T, _ string, every time.Duration) {
		for up, want := range []string{`\?*\.+`, `.?\?+`} {
			data := t.TempDir()
			b := newBenchWith(t, data, assignment(0, names(0, 2)), rules{"*input_power_instant": {Signed: true}})
			b.pollLight(70, every, "input_power_instant", up, 0)
			b.stop()
			b = newBench(t, data, assignment(0, names(0, 2)))
			wantLetters(t, b.pollLight(60, every, "input_power_instant", 1, -12), want)
			b.stop()
		}
	})
}
