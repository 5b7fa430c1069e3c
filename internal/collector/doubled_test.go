package collector

import (
	"fmt"
	"strings"
	"testing"
	"time"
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
		b := newBench(t, "", assignment(0, names(0, 1)))
		poll := func(windows int, values []float64) string {
			before := len(b.sent())
			for range windows {
				for i, v := range values {
					b.write("snmp,line=L0 %s=%v %d", c.metric, v, time.Now().UnixMilli()+int64(2*i))
				}
				time.Sleep(window)
			}
			return story(b.sent()[before:], 0)
		}
		poll(40, c.well)
		wantLetters(t, poll(30, c.faulty), `.?[A?]+`)
	})
}
