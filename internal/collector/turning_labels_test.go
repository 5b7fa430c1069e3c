package collector

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// A modem that has lost its signal keeps trying, and a label names the step that it is at.
func TestALinkIsHealthyAfterItsRepairWhateverLabelsItHadMeanwhile(t *testing.T) {
	lengthy.Test(t)
	steps := []string{"Silent", "Handshake", "Training", "Idle"}
	type outage struct {
		metric string
		step   func(second int) string
	}
	cases := map[string]outage{}
	for _, metric := range []string{"wan_online", "link_up"} {
		for _, dwell := range []int{1, 2, 5} {
			for n := 2; n <= len(steps); n++ {
				cases[fmt.Sprint(metric, " ", n, " steps of ", dwell)] = outage{metric, func(second int) string { return steps[second/dwell%n] }}
			}
		}
		for seed := range uint64(6) {
			random := rand.New(rand.NewPCG(seed, 1))
			cases[fmt.Sprint(metric, " seed ", seed)] = outage{metric, func(int) string { return steps[random.IntN(len(steps))] }}
		}
	}
	eachCase(t, cases, func(t *testing.T, _ string, c outage) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		up := always("modem,detail=Showtime " + c.metric + "=1")
		b.send(30, up)
		for range 2 {
			down := func(second int) []string { return []string{"modem,detail=" + c.step(second) + " " + c.metric + "=0"} }
			wantLetters(t, b.storyOf(15, down), `.{0,5}A+`)
			wantLetters(t, b.storyOf(40, up), `.{0,10}\.+`)
		}
	})
}

func TestChannelsKeepTheirBaselinesWhenTheirRowsAreReordered(t *testing.T) {
	eachCase(t, map[string]string{
		"ids":         "channel=%d,channel_id=%d,frequency=%[2]d00",
		"frequencies": "channel=%d,frequency=%d00",
		"indexes":     "channel_index=%d,dcid=%d",
	}, func(t *testing.T, _ string, labels string) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		listed := func(lost int, ids ...int) (rows []string) {
			for row, id := range ids {
				rows = append(rows, fmt.Sprintf("modem,"+labels, row+1, id)+fmt.Sprintf(" snr_db=%d", pick(id == lost, 20, 45-4*id)))
			}
			return rows
		}
		b.send(30, always(listed(0, 1, 2, 3)...))
		wantLetters(t, b.storyOf(20, always(listed(0, 3, 1, 2)...)), `[.?]{0,2}\.+`)
		wantLetters(t, b.storyOf(20, always(listed(1, 2, 3, 1)...)), `.{0,5}A+`)
	})
}

// Such a modem goes on listing the row, with zeros for all that it knew of the channel.
func TestAChannelThatLosesItsLockIsNotReplacedByItsEmptyRow(t *testing.T) {
	eachCase(t, map[string]string{"a signal": "snr_db", "a power": "power_dbmv"}, func(t *testing.T, _ string, metric string) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		row := func(row, id int, level float64) string {
			return fmt.Sprintf("modem,channel=%d,channel_id=%d %s=%v", row, id, metric, level)
		}
		well := always(row(1, 11, -4.5), row(2, 12, 8.5))
		b.send(30, well)
		wantLetters(t, b.storyOf(60, always(row(1, 11, -4.5), row(2, 0, 0))), `.?[A?]+`)
		wantLetters(t, b.storyOf(10, well), `.{0,3}\.+`)
	})
}

// Every metric of the modem has the label.
func TestALevelAndACounterStayOneSeriesUnderALabelThatTakesTurns(t *testing.T) {
	steps := []string{"Silent", "Handshake", "Training"}
	eachCase(t, map[string]int{"each poll": 1, "every other poll": 2}, func(t *testing.T, _ string, dwell int) {
		b, total := newBench(t, "", assignment(0, names(0, 1))), 0
		poll := func(step string, snr, errors int) []string {
			total += errors
			return []string{fmt.Sprintf("modem,detail=%s snr_db=%d,crc_errors_total=%d", step, snr, total)}
		}
		up := func(int) []string { return poll("Showtime", 20, 1) }
		b.send(40, up)
		wantLetters(t, b.storyOf(20, func(second int) []string { return poll(steps[second/dwell%3], 3, 500) }), `.{0,3}A+`)
		wantLetters(t, b.storyOf(60, up), `.{0,30}\.+`)
	})
}

// The label is on a level that the outage does not move, too.
func TestASteadyLevelStaysOneSeriesWhileItsLinkKeepsTrying(t *testing.T) {
	steps := []string{"Silent", "Handshake", "Training"}
	eachCase(t, map[string]int{"each poll": 1, "every other poll": 2}, func(t *testing.T, _ string, dwell int) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		up := always("modem,detail=Showtime tx_power_dbm=12,link_up=1")
		b.send(40, up)
		down := func(second int) []string {
			return []string{"modem,detail=" + steps[second/dwell%3] + " tx_power_dbm=12,link_up=0"}
		}
		wantLetters(t, b.storyOf(30, down), `.{0,3}A+`)
		wantLetters(t, b.storyOf(30, up), `.{0,10}\.+`)
	})
}

// pollTargets sends L0 one target's signal in each window, under some label. Target 1 falls from poll 240 on. It returns the line's story.
func (b *bench) pollTargets(polls int, row string, fall float64, random *rand.Rand, targetOf func(poll int) int) string {
	for poll := range polls {
		target := targetOf(poll)
		b.write(row+"snr_db=%.1f", target+1, 38-pick(poll >= 240 && target == 1, fall, 0)+0.3*random.NormFloat64())
		time.Sleep(window)
	}
	return story(b.sent(), 0)
}

// Each run ends before another target can be seen beside it. The fall takes about 16 polls to find in any young series.
func TestAFaultInOneOfSomeTargetsThatArePolledInRunsAlerts(t *testing.T) {
	lengthy.Test(t)
	type round struct{ targets, run int }
	rounds := map[string]round{"2 by 2": {2, 2}, "2 by 3": {2, 3}, "2 by 5": {2, 5}, "2 by 10": {2, 10}, "3 by 2": {3, 2}, "3 by 4": {3, 4}}
	eachCase(t, rounds, func(t *testing.T, _ string, c round) {
		for _, fall := range []float64{4, 14} {
			b, random := newBench(t, "", assignment(0, names(0, 1))), rand.New(rand.NewPCG(1, 4))
			got := b.pollTargets(360, "port,line=L0,via=%d link_up=1,", fall, random, func(poll int) int { return poll / c.run % c.targets })
			wantLetters(t, got, `[.?]{240}.{70}A+`)
			if strings.Count(got[140:240], "?") > 10 {
				t.Errorf("the line is blind while it is well: %s", got)
			}
		}
	})
}

// The good channel may be away just as the other fails, and then seem to take its place.
func TestAFaultInOneOfTwoChannelsThatAreReportedInRandomOrderIsNotLost(t *testing.T) {
	lengthy.Test(t)
	seeds := map[string]uint64{}
	for _, seed := range []uint64{0, 1, 2, 5, 37, 67, 69, 87, 100, 106, 121, 141, 149} {
		seeds[fmt.Sprint(seed)] = seed
	}
	eachCase(t, seeds, func(t *testing.T, _ string, seed uint64) {
		b, random := newBench(t, "", assignment(0, names(0, 1))), rand.New(rand.NewPCG(seed, 4))
		got := b.pollTargets(400, "modem,line=L0,channel_id=%d ", 14, random, func(poll int) int {
			return random.IntN(2) * pick(poll < 60*int(seed%2), 0, 1) // The second may be added later.
		})
		wantLetters(t, got, `[.?]{240}.{80}[A?]*A[A?]*`)
	})
}

// Their poller picks one at random each time, and they agree until one fails.
func TestAFaultInOneOfTwoTargetsThatTakeTurnsIsNotLearnt(t *testing.T) {
	lengthy.Test(t)
	seeds := map[string]uint64{}
	for seed := range uint64(12) {
		seeds[fmt.Sprint(seed)] = seed
	}
	eachCase(t, seeds, func(t *testing.T, _ string, seed uint64) {
		b, random := newBench(t, "", assignment(0, names(0, 1))), rand.New(rand.NewPCG(seed, 4))
		for poll := range 300 {
			target := random.IntN(2) * pick(poll < 60*int(seed%2), 0, 1) // The second may be added later.
			b.write("ping,line=L0,via=%d rtt_ms=%.1f", target, pick(poll >= 240 && target == 1, 60.0, 20)+0.5*random.NormFloat64())
			time.Sleep(window)
		}
		if got := story(b.sent(), 0); strings.Contains(got[:238], "A") || strings.Count(got[len(got)-20:], ".") > 10 {
			t.Errorf("the line reads %s", got)
		}
	})
}
