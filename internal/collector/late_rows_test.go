package collector

import (
	"testing"
	"testing/synctest"
	"time"
)

// storyOfLateRow sends L0 two rows with the same tags and times, of which the second comes a poll after the first. It returns the story meanwhile.
func (b *bench) storyOfLateRow(windows int, poll time.Duration, metric string, prompt, late float64) string {
	before := len(b.sent())
	for range time.Duration(windows) * window / poll {
		b.write("snmp,line=L0,job=a %s=%v %d\n", metric, prompt, time.Now().UnixMilli())
		b.write("snmp,line=L0,job=a %s=%v %d\n", metric, late, time.Now().Add(-poll).UnixMilli())
		time.Sleep(poll)
	}
	return story(b.sent()[before:], 0)
}

func TestAFaultInAnUntaggedRowThatComesAPollLateIsNotHealthy(t *testing.T) {
	type table struct {
		metric             string
		poll               time.Duration
		well, prompt, late float64
	}
	eachCase(t, map[string]table{
		"the late light":         {"rx_power_dbm", time.Second, -20, -20, -26},
		"the prompt light":       {"rx_power_dbm", time.Second, -20, -26, -20},
		"two polls for a window": {"rx_power_dbm", 5 * time.Second, -20, -26, -20},
		"a delay":                {"rtt_ms", 2 * time.Second, 20, 20, 90},
	}, func(t *testing.T, _ string, c table) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		wantLetters(t, b.storyOfLateRow(40, c.poll, c.metric, c.well, c.well+0.1), `\?*\.{10,}`)
		wantLetters(t, b.storyOfLateRow(10, c.poll, c.metric, c.prompt, c.late), `[A?]+`)
		b.wantExplained("L0", "two values at one time")
		wantLetters(t, b.storyOfLateRow(10, c.poll, c.metric, c.well, c.well), `\?{0,4}\.+`)
	})
}

// The first row's value for that time has been tested by then.
func TestAFaultInAnUntaggedRowThatMissesItsWindowIsNotHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		wantLetters(t, b.storyOfLateRow(40, window, "rx_power_dbm", -20, -19.9), `\?*\.{10,}`)
		wantLetters(t, b.storyOfLateRow(10, window, "rx_power_dbm", -20, -26), `\.?[A?]+`)
		wantLetters(t, b.storyOfLateRow(10, window, "rx_power_dbm", -20, -20), `\?{0,4}\.+`)
	})
}
