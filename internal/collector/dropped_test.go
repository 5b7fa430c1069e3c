package collector

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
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

func TestKnownIssueAChangeOfStateInAMalformedPointIsLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.write(`interface,line=L0 oper_status="UP"`)
		b.wantRows(2, 0, 0, "port,x=1 link_up=1")
		b.write(`interface,line=L0 oper_status="DOWN",speed=NaN`)
		alerting, blind := b.send(5, always("port,x=1 link_up=1"))
		knownbug.Shows(t, alerting+blind == 0, "a line that is down reads healthy")
	})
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

// The change is dated before the state that is held, as one would be that was only delivered out of order.
func TestKnownIssueAChangeOfStateIsLostIfItsDevicesClockWentBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.write(`interface,line=L0 oper_status="UP"`)
		b.wantRows(2, 0, 0, "port,x=1 link_up=1")
		b.write(`interface,line=L0 oper_status="DOWN" %d`, time.Now().Add(-24*time.Hour).UnixMilli())
		alerting, blind := b.send(5, always("port,x=1 link_up=1"))
		knownbug.Shows(t, alerting+blind == 0, "a line that is down reads healthy")
	})
}
