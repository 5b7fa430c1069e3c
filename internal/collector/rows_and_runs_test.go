package collector

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestAFaultInOneOfSomeUntaggedRowsThatAreSpreadOutOrOfADelayIsNotHealthy(t *testing.T) {
	lengthy.Test(t)
	type table struct {
		metric        string
		apart         time.Duration
		rows          int
		faulty, noise float64
	}
	eachCase(t, map[string]table{
		"spread out": {"snr_db", window / 5, 5, 20, 0}, "noisy": {"snr_db", window / 5, 5, 20, 0.3}, "ten rows": {"snr_db", window / 10, 10, 20, 0.3},
		"a delay": {"rtt_ms", 2 * time.Millisecond, 5, 300, 0}, "a noisy delay": {"rtt_ms", 2 * time.Millisecond, 5, 300, 1},
		"a delay that is spread out": {"rtt_ms", window / 5, 5, 300, 1},
	}, func(t *testing.T, _ string, c table) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		poll := func(windows int, second float64) string {
			before := len(b.sent())
			for range windows {
				rows := slices.Repeat([]float64{38}, c.rows)
				rows[1] = second
				for i := range rows {
					rows[i] += c.noise * b.random.NormFloat64()
				}
				b.pollRows(1, c.metric, c.apart, rows...)
			}
			return alertsIn(b.sent()[before:], 0)
		}
		wantLetters(t, poll(40, 38), `\?*\.+`)
		wantLetters(t, poll(400, c.faulty), `.{0,7}[A?]+`)
		wantLetters(t, poll(40, 38), `.{0,12}\.+`)
	})
}

func TestSlowFirstPingsAndChanceSpikesAreNotTakenForARow(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]func(b *bench, ping int) bool{
		"first pings": func(_ *bench, ping int) bool { return ping == 0 },
		"spikes":      func(b *bench, _ int) bool { return b.random.Float64() < 0.03 },
	}, func(t *testing.T, _ string, slow func(*bench, int) bool) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		for poll := range 600 {
			delays := make([]float64, 5)
			for ping := range delays {
				delays[ping] = 20 + b.random.NormFloat64() + pick(poll > 50 && slow(b, ping), 200.0, 0)
			}
			b.pollRows(1, "rtt_ms", time.Second, delays...)
		}
		if got := alertsIn(b.sent(), 0); strings.Count(got[40:], ".") < len(got)-45 {
			t.Errorf("a healthy line reads %s", got)
		}
	})
}

// alertsIn is story, but with an A for any p-value that alerts by itself among two million lines.
func alertsIn(reports []wire.Report, line uint32) string {
	letters := []byte(story(reports, line))
	for i, r := range reports {
		if at := slices.Index(r.Lines, line); at >= 0 && r.P[at].Float() <= 0.05/2e6 {
			letters[i] = 'A'
		}
	}
	return string(letters)
}

// One line's modem dozes, and so answers the first ping of each train slowly. The other's poller sends five delays with no label
// between them, and the first has a fault. The samples are the same for ever. Both could be blind, since the slow ping is new since the warm-up.
func TestKnownIssueAFaultInTheFirstOfSomeUntaggedDelaysLooksLikeAModemThatDozes(t *testing.T) {
	lengthy.Test(t)
	type world struct{ waking, fault float64 }
	eachCase(t, map[string]world{"healthy": {waking: 262}, "faulty": {fault: 262}}, func(t *testing.T, _ string, w world) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.pollRows(40, "rtt_ms", 2*time.Millisecond, 38, 38, 38, 38, 38)
		got := b.pollRows(30, "rtt_ms", 2*time.Millisecond, 38+w.waking+w.fault, 38, 38, 38, 38)
		if w.fault == 0 {
			wantLetters(t, got, `\.+`)
			return
		}
		knownbug.Shows(t, strings.Trim(got, ".") == "", "a line that has become 262 ms slower reads %s", got)
	})
}

const targetRow = "port,line=L0,via=%d link_up=1,"

// The faulty target is first polled at 245, and again at 255. A lone target reads healthy at its first such poll too.
func TestALineIsNeverHealthyBetweenItsFaultyTargetsRuns(t *testing.T) {
	lengthy.Test(t)
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.pollTargets(300, targetRow, 14, rand.New(rand.NewPCG(1, 4)), func(poll int) int { return poll / 5 % 2 })
		wantLetters(t, alertsIn(b.sent(), 0)[245:], `\.\?{0,10}A{15}[A?]{10}A+`)
	})
}

// A poller visits its targets in long runs, and the second has a fault from poll 240 on. The others' runs are no repair.
func TestALineIsNotHealthyUntilItsSeldomPolledTargetIsSeenWell(t *testing.T) {
	lengthy.Test(t)
	type round struct{ targets, run int }
	rounds := map[string]round{"2 by 70": {2, 70}, "2 by 150": {2, 150}}
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 78))
		rounds[fmt.Sprint("seed ", seed)] = round{2 + random.IntN(2), 30 + random.IntN(90)}
	}
	eachCase(t, rounds, func(t *testing.T, _ string, c round) {
		b, random := newBench(t, "", assignment(0, names(0, 1))), rand.New(rand.NewPCG(1, 4))
		targetOf := func(poll int) int { return poll / c.run % c.targets }
		b.pollTargets(260+2*c.targets*c.run, targetRow, 14, random, targetOf)
		faulty := alertsIn(b.sent(), 0)[240:]
		wantLetters(t, faulty, `[.?]*A[A?]+`)
		polled := 0
		for at := range faulty {
			polled = pick(targetOf(240+at) == 1, polled+1, 0)
			if found := at > 20 && polled > 7; found && faulty[at] != 'A' {
				t.Fatalf("with %+v, the line does not alert in poll %d of the faulty target's run: %s", c, polled, faulty)
			}
		}
		b.pollTargets(2*c.targets*c.run, targetRow, 0, random, targetOf)
		if repaired := alertsIn(b.sent(), 0); strings.Count(repaired[len(repaired)-c.run:], ".") < c.run-5 {
			t.Errorf("after the repair of one of %+v, the line reads %s", c, repaired[240+len(faulty):])
		}
	})
}

// Labels that are new to a line look like those of a device that was replaced to repair it.
func TestKnownIssueAGoodTargetsFirstRunPassesForARepair(t *testing.T) {
	lengthy.Test(t)
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.pollTargets(300, targetRow, 14, rand.New(rand.NewPCG(1, 4)), func(poll int) int { return pick(poll < 270, 1, 0) })
		got := alertsIn(b.sent(), 0)[260:]
		wantLetters(t, got, `A{10}.*`)
		knownbug.Shows(t, strings.Contains(got, "."), "a line whose faulty target is no longer polled reads %s", got)
	})
}

// Either history leaves a long mean interval, against which the polls that follow look like the rows of one.
func TestAPollerThatStopsStallingOrSpeedsUpIsNotTakenForUntaggedRows(t *testing.T) {
	lengthy.Test(t)
	type history struct {
		pause time.Duration
		polls int
	}
	eachCase(t, map[string]history{"stalls": {40 * time.Second, 2}, "slow polls": {59 * time.Second, 1}}, func(t *testing.T, _ string, h history) {
		b := newBench(t, "", assignment(0, names(0, 10)))
		poll := func(seconds int) {
			for range seconds {
				for line := range 10 {
					b.write("snmp,line=L%d snr_db=%.1f %d", line, 38+0.3*b.random.NormFloat64(), time.Now().UnixMilli())
				}
				time.Sleep(time.Second)
			}
		}
		poll(300)
		for range 20 {
			time.Sleep(h.pause)
			poll(h.polls)
		}
		poll(200)
		for line := range uint32(10) {
			got := story(b.sent(), line)
			wantLetters(t, got[len(got)-20:], `.?\.+`)
		}
		if log := b.log.String(); strings.Contains(log, "two values at one time") {
			t.Errorf("the log is %s", log)
		}
	})
}
