package collector

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestAReplicaTakesOverACounterFromAPollerThatFellBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		start := time.Now()
		send := func(replica string, poll int) {
			b.write("crc,line=L0,ha=%s errors_total=%d %d", replica, 50*poll, start.Add(time.Duration(poll)*time.Second).UnixMilli())
		}
		next := 0
		for poll := range 800 {
			// From poll 600 on, a loses one poll in ten until it stops.
			if poll < 600 || poll < 700 && poll%10 != 0 {
				send("a", next)
				next++
			}
			send("b", poll)
			time.Sleep(time.Second)
		}
		b.wantLast(nil, nil)
	})
}

func TestASecondSeriesDoesNotTakeOverBetweenSlowPolls(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, after := range []time.Duration{0, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, "", assignment(0, names(0, 1)))
			for range 60 {
				b.write("dsl,line=L0,way=down snr=%.2f %d", 28+0.3*b.random.NormFloat64(), time.Now().UnixMilli())
				time.Sleep(after)
				b.write("dsl,line=L0,way=up snr=%.2f %d", 8+0.3*b.random.NormFloat64(), time.Now().UnixMilli())
				time.Sleep(170*time.Second - after)
			}
			b.every = 170 * time.Second
			if alerting, _ := b.play(20, poller{"way=down", 3, 0}, poller{"way=up", 8, 0}); alerting == 0 {
				t.Errorf("with the second series %v later, a fault in the first did not alert", after)
			}
		})
	}
}

func TestLoneFailuresUnderAnotherTagDoNotHideADeadLine(t *testing.T) {
	success, timeout := "probe,result=success success=1", "probe,result=timeout success=0"
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.send(85, func(second int) []string {
			return []string{map[bool]string{true: timeout, false: success}[second > 600 && second%25 == 0]}
		})
		b.wantRows(10, 10, 0, timeout)
	})
}

func TestAStandbyThatDiffersForAWhileChangesNothingAndStillTakesOver(t *testing.T) {
	t.Parallel()
	first, standby, failing := poller{"ha=a", 30, 0}, poller{"ha=b", 30, 0}, poller{"ha=b", 3, 0}
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 20)))
		b.play(600, first, standby)
		for i, pollers := range [][]poller{{first, failing}, {first, standby}, {first, failing}, {first, standby}, {standby}} {
			if alerting, blind := b.play(150, pollers...); alerting+blind > 0 {
				t.Errorf("step %d: %d windows alerted and %d were blind", i, alerting, blind)
			}
		}
	})
}

func TestSecondSeriesTakeNoPlacesFromOtherMetrics(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		for poll := range 700 {
			for metric := range 16 {
				b.write("dsl,line=L0,way=down m%d=28\ndsl,line=L0,way=up m%d=8", metric, metric)
			}
			if poll >= 100 {
				b.write("ifOperStatus,line=L0 value=%d", 1+poll/600)
			}
			time.Sleep(time.Second)
		}
		b.wantLast([]uint32{0}, nil)
	})
}

func TestAReplicaTakesOverAsSoonAfterAnOutageOfBothPollers(t *testing.T) {
	first, standby := poller{"ha=a", 30, 0}, poller{"ha=b", 30, 0}
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 3)))
		b.play(400, first, standby)
		for range 2 {
			b.play(2, first)
			b.play(800)
			b.play(5, first, standby)
		}
		b.want(0, 0, standby)
	})
}
