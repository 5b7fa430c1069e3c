package collector

import (
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// Rows that are spread over the whole interval form no train, and a delay's train may have one slow ping on a healthy line.
func TestKnownIssueAFaultInOneOfSomeUntaggedRowsThatAreSpreadOutOrOfADelayIsMissed(t *testing.T) {
	lengthy.Test(t)
	type table struct {
		metric string
		apart  time.Duration
		faulty float64
	}
	eachCase(t, map[string]table{"spread out": {"snr_db", window / 5, 20}, "a delay": {"rtt_ms", 2 * time.Millisecond, 300}}, func(t *testing.T, _ string, c table) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		wantLetters(t, b.pollRows(40, c.metric, c.apart, 38, 38, 38, 38, 38), `\?*\.+`)
		got := b.pollRows(30, c.metric, c.apart, 38, c.faulty, 38, 38, 38)
		knownbug.Shows(t, strings.HasSuffix(got, "."), "a line with a faulty row reads %s", got)
	})
}

// A lone target alerts within 8 polls of this fall. With a round of over 128 polls, one series follows both, and each of the good one's runs ends the alert.
func TestKnownIssueAFaultInOneOfTwoTargetsThatArePolledInRunsAlertsLateOrInTurns(t *testing.T) {
	lengthy.Test(t)
	type round struct{ run, from, to int }
	eachCase(t, map[string]round{"late": {5, 260, 300}, "in turns": {70, 350, 480}}, func(t *testing.T, _ string, c round) {
		b, random := newBench(t, "", assignment(0, names(0, 1))), rand.New(rand.NewPCG(1, 4))
		got := b.pollTargets(c.to+1, "port,line=L0,via=%d link_up=1,", 14, random, func(poll int) int { return poll / c.run % 2 })
		knownbug.Shows(t, strings.Contains(got[c.from:c.to], "........"), "a line with a faulty target reads %s", got[240:])
	})
}

// The stalls lengthen the mean interval, until the polls between two of them look like the rows of one.
func TestKnownIssueAPollerThatKeepsStallingIsTakenForUntaggedRows(t *testing.T) {
	lengthy.Test(t)
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		poll := func(seconds int) {
			for range seconds {
				b.write("snmp,line=L0 snr_db=%.1f %d", 38+0.3*b.random.NormFloat64(), time.Now().UnixMilli())
				time.Sleep(time.Second)
			}
		}
		poll(300)
		for range 20 {
			time.Sleep(40 * time.Second)
			poll(2)
		}
		poll(200)
		got := story(b.sent(), 0)
		blamesFeed := strings.Contains(b.log.String(), "two values at one time")
		knownbug.Shows(t, blamesFeed && strings.HasSuffix(got, "?"), "after the poller has recovered, a healthy line reads %s", got[len(got)-20:])
	})
}
