package collector

import (
	"os"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A device sends its states anew whenever its subscription reconnects.
func TestAStateThatIsRepeatedAtNoSteadyPaceStillHolds(t *testing.T) {
	eachCase(t, map[string]string{"up": "UP", "down": "DOWN"}, func(t *testing.T, _, state string) {
		b, other := newBench(t, "", assignment(0, names(0, 1))), "interface,x=1 in_errors=7"
		b.write(`interface,line=L0 oper_status="UP"`)
		for range 20 {
			b.send(1+b.random.IntN(12), always(other))
			b.write("interface,line=L0 oper_status=%q", state)
		}
		b.wantRows(60, pick(state == "DOWN", 60, 0), 0, other)
	})
}

func TestAFailureIsNotOvertakenByARepeatFromAFastClock(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]time.Duration{"a little": 25 * time.Second, "much": 4 * time.Minute}, func(t *testing.T, data string, fast time.Duration) {
		b, other, crashed := newBench(t, data, assignment(0, names(0, 1))), "port,x=1 link_up=1", t.TempDir()
		b.write(`interface,line=L0 oper_status="UP"`)
		b.wantRows(2, 0, 0, other)
		b.write(`interface,line=L0 oper_status="UP" %d`, time.Now().Add(fast).UnixMilli())
		b.stop()
		b = newBench(t, data, assignment(0, names(0, 1)))
		b.write(`interface,line=L0 oper_status="DOWN"`)
		b.send(3, always(other))
		must.Do(os.CopyFS(crashed, os.DirFS(data)))
		for _, data := range []string{data, crashed} {
			b.stop()
			b = newBench(t, data, assignment(0, names(0, 1)))
			b.send(30, always(other))
			wantLetters(t, story(b.sent(), 0), `[A?]+`)
			b.write(`interface,line=L0 oper_status="UP"`)
			b.wantRows(5, 0, 0, other)
		}
	})
}

func TestAStateThatTwoSubscribersSampleIsMissedWhenItStops(t *testing.T) {
	eachCase(t, map[string]time.Duration{"together": time.Millisecond, "apart": 3 * time.Second}, func(t *testing.T, _ string, apart time.Duration) {
		b, other := newBench(t, "", assignment(0, names(0, 1))), "interface,x=1 in_errors=7"
		for range 12 {
			lag := apart + time.Duration(b.random.IntN(200))*time.Millisecond
			for _, pause := range []time.Duration{lag, window - lag} {
				b.write(`interface,line=L0 oper_status="UP"`)
				time.Sleep(pause)
			}
		}
		b.send(5, always(other))
		b.wantRows(40, 0, 40, other)
	})
}

func TestAStateOutlastsAHundredReconnections(t *testing.T) {
	eachCase(t, map[string]float64{"quick": 20, "slow": 60}, func(t *testing.T, _ string, seconds float64) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		for range 100 {
			b.write(`interface,line=L0 oper_status="UP"`)
			time.Sleep(time.Duration(10+seconds*b.random.ExpFloat64()) * time.Second)
		}
		b.wantRows(100, 0, 0, "interface,x=1 in_errors=7")
	})
}
