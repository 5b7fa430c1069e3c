package collector

import (
	"math/rand/v2"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestOnlyADroppedSampleThatCouldShowAFaultBlindsItsLine(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		point string
		ahead time.Duration
		blind bool
	}{
		"late":                 {"dsl,line=L0 link_up=0", -5 * time.Minute, true},
		"early":                {"dsl,line=L0 link_up=0", time.Hour, true},
		"before 1970":          {"dsl,line=L0 link_up=0", -400_000 * time.Hour, true},
		"absurd":               {"dsl,line=L0 depth=1e300", 0, true},
		"of another interface": {"port,line=L0,ifName=b link_up=0", -5 * time.Minute, true},
		"malformed":            {"port,line=L0,ifName=b link_up=0,x=", 0, true},
		"malformed, and new":   {"port,line=L0 x=", 0, false},
		"of a standby":         {"port,line=L0,replica=b link_up=1", -5 * time.Minute, false},
		"superseded":           {"port,line=L0 link_up=0", -5 * time.Minute, false},
		"of an ignored metric": {"dsl,line=L0 uptime=7", -5 * time.Minute, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, "", assignment(0, names(0, 1)))
				for i := range 15 {
					if b.write("port,line=L0 link_up=1"); i >= 2 && i < 10 {
						b.write("%s %d", c.point, time.Now().Add(c.ahead).UnixMilli())
					}
					time.Sleep(window)
				}
				wantStory(t, b.sent(), 0, pick(c.blind, `\.\.\?{8,10}\.+`, `\.+`))
			})
		})
	}
}

func TestAChangeOfStateThatIsRefusedLeavesTheStateUnknown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, other := newBench(t, "", assignment(0, names(0, 1))), "port,x=1 link_up=1"
		b.write(`interface,line=L0 oper_status="UP"`)
		b.wantRows(5, 0, 0, other)
		b.write(`interface,line=L0 oper_status="DOWN" %d`, time.Now().Add(time.Hour).UnixMilli())
		b.wantRows(20, 0, 20, other)
		b.wantExplained("L0", "a change of it may have been lost")
		b.write(`interface,line=L0 oper_status="UP"`)
		b.wantRows(5, 0, 0, other)
	})
}

func TestACodeThatIsSentOnChangeHoldsToo(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBenchWith(t, "", assignment(0, names(0, 1)), rules{"gpon_onu_state": {OnChange: true}})
		for _, code := range []int{5, 6, 5} {
			b.write("gpon,line=L0 onu_state=%d", code)
			b.wantRows(100, pick(code == 5, 0, 100), 0, "port,x=1 link_up=1")
		}
	})
}

func TestAChangeOfStateThatCannotBeTakenNeverLeavesItsLineHealthy(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]string{
		"before a bad value":      `oper_status="DOWN",speed=NaN`,
		"after a bad value":       `speed=+Inf,oper_status="DOWN"`,
		"after unquoted text":     `alias=port 7,oper_status="DOWN"`,
		"after an open quote":     `alias="19" rack",oper_status="DOWN"`,
		"unquoted":                `oper_status=DOWN`,
		"cut short":               `oper_status="DO`,
		"in the wrong precision":  `oper_status="DOWN" 1700000000000000000`,
		"dated 1970":              `oper_status="DOWN" 5`,
		"dated before 1970":       `oper_status="DOWN" -5`,
		"dated before the change": `oper_status="DOWN" 946598400000`,
	}, func(t *testing.T, _, fields string) {
		data, other := t.TempDir(), "port,x=1 link_up=1"
		b := newBench(t, data, assignment(0, names(0, 1)))
		b.write(`interface,line=L0 oper_status="UP"`)
		b.wantRows(2, 0, 0, other)
		b.write("interface,line=L0 %s", fields)
		b.wantRows(10, 0, 10, other)
		b.wantExplained("L0", "a change of it may have been lost")
		crashed := t.TempDir()
		must.Do(os.CopyFS(crashed, os.DirFS(data)))
		b.stop()
		for _, data := range []string{crashed, data} {
			b = newBench(t, data, assignment(0, names(0, 1)))
			b.wantRows(10, 0, 10, other)
			b.write(`interface,line=L0 oper_status="DOWN"`)
			b.wantRows(5, 5, 0, other)
			b.stop()
		}
	})
}

// A link changes six times. A sender repeats some of its writes, at once or after the next, or lets the next overtake one.
func TestChangesThatAreRepeatedOrOvertakenBlindNothing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			b, random, other := newBench(t, "", assignment(0, names(0, 1))), rand.New(rand.NewPCG(seed, 0)), "port,x=1 link_up=1"
			began, changes := time.Now(), 6+int(seed%2)
			send := func(which ...int) {
				for _, i := range which {
					b.write(`interface,line=L0 oper_status=%q %d`, pick(i%2 == 0, "UP", "DOWN"), began.UnixMilli()+int64(i))
					b.send(random.IntN(5), always(other))
				}
			}
			send(0)
			for i := 1; i <= changes; i++ {
				switch how := random.IntN(4); {
				case how == 0 && i < changes:
					send(i+1, i)
					i++
				case how == 1:
					send(i, i-1)
				case how == 2:
					send(i)
					for again := random.IntN(i); again <= i; again++ {
						send(again)
					}
				default:
					send(i)
				}
			}
			b.send(400, always(other))
			b.wantRows(5, 5*(changes%2), 0, other)
		})
	}
}

// Some devices stamp a counter with the time at which it last changed.
func TestAnErrorCounterThatStandsStillWithItsTimeBlindsNothing(t *testing.T) {
	t.Parallel()
	for rise, want := range []string{`\?{0,3}\.+`, `\?+`} {
		synctest.Test(t, func(t *testing.T) {
			b, changed := newBench(t, "", assignment(0, names(0, 1))), time.Now().Add(-time.Hour)
			for i := range 15 {
				b.write("port,line=L0 link_up=1")
				b.write("ifInErrors,line=L0 value=%d %d", 7+rise*i, changed.UnixMilli())
				time.Sleep(window)
			}
			wantStory(t, b.sent(), 0, want)
		})
	}
}
