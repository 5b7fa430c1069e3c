package collector

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// storyOf sends L0 some rows each second, and returns its story meanwhile.
func (b *bench) storyOf(windows int, rows func(second int) []string) string {
	before := len(b.sent())
	b.send(windows, rows)
	return story(b.sent()[before:], 0)
}

// untagged gives a table's rows with nothing to tell them apart.
func untagged(metric string, values ...float64) (rows []string) {
	for _, v := range values {
		rows = append(rows, fmt.Sprintf("snmp,job=a %s=%v", metric, v))
	}
	return rows
}

func TestAFaultInOneOfSomeRowsWithNoTagIsNeverHealthy(t *testing.T) {
	type table struct {
		metric       string
		well, faulty []float64
		want         string
	}
	eachCase(t, map[string]table{
		"the last link":     {"ifOperStatus", []float64{1, 1}, []float64{1, 2}, `A+`},
		"the first link":    {"ifOperStatus", []float64{1, 1, 1}, []float64{2, 1, 1}, `A+`},
		"a loss":            {"loss_ratio", []float64{0, 0}, []float64{0, 1}, `A+`},
		"a delay":           {"rtt_ms", []float64{20, 20}, []float64{20, 90}, `\?+`},
		"a level's rise":    {"level", []float64{20.5, 20.5}, []float64{60.5, 20.5}, `\?+`},
		"both levels":       {"level", []float64{20.5, 20.5}, []float64{60.5, 70.5}, `A+`},
		"the better signal": {"rx_power_dbm", []float64{-25, -12}, []float64{-25, -20}, `\?+`},
		"an unused port":    {"ifOperStatus", []float64{1, 2}, []float64{2, 2}, `\?+`},
	}, func(t *testing.T, _ string, c table) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.send(40, always(untagged(c.metric, c.well...)...))
		b.send(8, always(untagged(c.metric, c.faulty...)...))
		wantLetters(t, b.storyOf(10, always(untagged(c.metric, c.faulty...)...)), c.want)
	})
}

func TestTwoValuesAtOneTimeAreExplainedUntilTheyEnd(t *testing.T) {
	eachCase(t, map[string]func(second int) []string{
		"levels": always(untagged("level", 20.5, 50.5, 20.5)...),
		"totals": func(second int) []string { return untagged("ifInErrors", 0, float64(50*second)) },
	}, func(t *testing.T, _ string, rows func(int) []string) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		first := func(second int) []string { return rows(second)[:1] }
		b.send(40, first)
		wantLetters(t, b.storyOf(10, rows), `\.?\?+`)
		b.wantExplained("L0", "two values at one time")
		if log := b.log.String(); strings.Count(log, "two values at one time") != 1 {
			t.Errorf("the log is %s", log)
		}
		wantLetters(t, b.storyOf(10, first), `\?{0,4}\.+`)
	})
}

func TestTwoPollersWithTheSameTagsAndNearlyTheSameValuesBlindNoLine(t *testing.T) {
	eachCase(t, map[string]func(second int) []string{
		"levels": always(untagged("rx_power_dbm", -20.1, -20.2)...),
		"totals": func(second int) []string {
			return untagged("ifHCInOctets", float64(9000*second), float64(9000*second+40))
		},
	}, func(t *testing.T, _ string, rows func(int) []string) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		wantLetters(t, b.storyOf(60, rows), `\?+\.{30,}`)
	})
}

func TestTwoPollersWithTheSameTagsAndNoiseOfTheirOwnBlindNoLine(t *testing.T) {
	lengthy.Test(t)
	type reading struct {
		metric       string
		level, noise float64
	}
	eachCase(t, map[string]reading{
		"a delay":  {"rtt_ms", 20, 2},
		"a margin": {"snr_db", 30, 0.5},
		"a radio":  {"rsrp", -90, 1.5},
		"a load":   {"cpu_percent", 30, 8},
	}, func(t *testing.T, _ string, c reading) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		both := func(shift float64) func(int) []string {
			return func(int) []string {
				return untagged(c.metric, c.level+c.noise*b.random.NormFloat64(), c.level+shift+c.noise*b.random.NormFloat64())
			}
		}
		b.send(30, both(0))
		if got := b.storyOf(100, both(0)); strings.Count(got, ".") < 95 {
			t.Errorf("a healthy line reads %s", got)
		}
		wantLetters(t, b.storyOf(20, both(10*c.noise)), `.?[A?]+`)
	})
}

// Its times are in whole seconds.
func TestATotalThatIsPolledTwiceInItsUnitOfTimeBlindsNoLine(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		rows := func(second int) []string {
			return untagged("ifHCInOctets", float64(9000*second), float64(9000*second+4500))
		}
		wantLetters(t, b.storyOf(60, rows), `\?+\.{30,}`)
	})
}

// pollRows sends L0 a table in each window, whose rows are stamped some time apart.
func (b *bench) pollRows(windows int, metric string, apart time.Duration, values ...float64) string {
	before := len(b.sent())
	for range windows {
		for i, v := range values {
			b.write("snmp,line=L0 %s=%v %d", metric, v, time.Now().Add(time.Duration(i)*apart).UnixMilli())
		}
		time.Sleep(window)
	}
	return story(b.sent()[before:], 0)
}

func TestAFaultInOneOfSomeUntaggedRowsWithTimesOfTheirOwnIsNotLearnt(t *testing.T) {
	type table struct {
		metric string
		apart  time.Duration
	}
	eachCase(t, map[string]table{"undeclared": {"level", 2 * time.Millisecond}, "a slow walk": {"snr_db", window / 20}}, func(t *testing.T, _ string, c table) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		wantLetters(t, b.pollRows(40, c.metric, c.apart, 38, 38, 38, 38, 38), `\?*\.+`)
		wantLetters(t, b.pollRows(30, c.metric, c.apart, 38, 20, 38, 38, 38), `.{0,7}[A?]+`)
		wantLetters(t, b.pollRows(20, c.metric, c.apart, 38, 38, 38, 38, 38), `.{0,4}\.+`)
	})
}

func TestTrainsOfNoisyReadingsAreNotTakenForRows(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]func(b *bench) float64{
		"even noise": func(b *bench) float64 { return 50 + 5*b.random.NormFloat64() },
		"long tails": func(b *bench) float64 { return 20 + 10*b.random.ExpFloat64() },
	}, func(t *testing.T, _ string, read func(*bench) float64) {
		b, got := newBench(t, "", assignment(0, names(0, 1))), ""
		for range 400 {
			got += b.pollRows(1, "level", 2*time.Millisecond, read(b), read(b), read(b), read(b), read(b))
		}
		if strings.Count(got[40:], "?") > 4 {
			t.Errorf("a healthy line reads %s", got)
		}
	})
}

// Some pollers stamp each row as they read it.
func TestAFaultInOneOfSomeRowsThatAreStampedMomentsApartIsNeverHealthy(t *testing.T) {
	type table struct {
		metric       string
		well, faulty []float64
	}
	eachCase(t, map[string]table{
		"a link":        {"ifOperStatus", []float64{1, 1, 1}, []float64{1, 2, 1}},
		"a signal":      {"snr_db", []float64{38, 38, 38, 38, 38}, []float64{38, 20, 38, 38, 38}},
		"unlike levels": {"snr_db", []float64{45, 38, 30, 25, 20}, []float64{32, 38, 30, 25, 20}},
		"a rate":        {"ifHighSpeed", []float64{1000, 1000, 1000}, []float64{1000, 1000, 10}},
	}, func(t *testing.T, _ string, c table) {
		for _, apart := range []time.Duration{2 * time.Millisecond, 100 * time.Millisecond} {
			b := newBench(t, "", assignment(0, names(0, 1)))
			b.pollRows(40, c.metric, apart, c.well...)
			wantLetters(t, b.pollRows(30, c.metric, apart, c.faulty...), `.?[A?]+`)
		}
	})
}
