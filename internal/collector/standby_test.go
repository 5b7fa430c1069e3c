package collector

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// A prober sends a line's link, and one more metric, under its own name.
type prober struct {
	tags, metric string
	value        float64
	next         func(last float64) float64
}

func probing(probers ...*prober) func(int) []string {
	return func(int) (rows []string) {
		for _, p := range probers {
			p.value = p.next(p.value)
			rows = append(rows, fmt.Sprintf("link,%s up=1", p.tags), fmt.Sprintf("dsl,%s %s=%f", p.tags, p.metric, p.value))
		}
		return rows
	}
}

func (b *bench) counting(rate int) func(float64) float64 {
	return func(last float64) float64 { return last + float64(rate+b.random.IntN(rate)) }
}

func (b *bench) around(level float64) func(float64) float64 {
	return func(float64) float64 { return level * (1 + 0.002*b.random.NormFloat64()) }
}

func (b *bench) wantSent(windows, alerting, blind int, probers ...*prober) {
	b.t.Helper()
	if a, n := b.send(windows, probing(probers...)); a != alerting || n != blind {
		b.t.Errorf("%d of %d windows alerted and %d were blind, want %d and %d", a, windows, n, alerting, blind)
	}
}

func TestAPollerWithOtherTotalsOrAnotherDelayTakesOver(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		metric        string
		first, second float64
	}{{"crc_errors_total", 1e6, 0}, {"crc_errors_total", 0, 1e6}, {"probe_duration_seconds", 0.010, 0.012}} {
		for _, overlap := range []int{0, 1, 10} {
			t.Run(fmt.Sprint(c, overlap), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					b := newBench(t, "", assignment(0, names(0, 1)))
					old, heir, fault := &prober{"pod=a", c.metric, c.first, b.counting(3)}, &prober{"pod=b", c.metric, c.second, b.counting(3)}, b.counting(300)
					if c.metric != "crc_errors_total" {
						old.next, heir.next, fault = b.around(c.first), b.around(c.second), b.around(0.3)
					}
					b.send(40, probing(old))
					b.send(overlap, probing(old, heir))
					if alerting, _ := b.send(3, probing(heir)); alerting > 0 {
						t.Errorf("%d windows alerted at the change", alerting)
					}
					b.wantSent(10, 0, 0, heir)
					heir.next = fault
					b.send(3, probing(heir))
					b.wantSent(10, 10, 0, heir)
				})
			})
		}
	}
}

// The line's link goes on, and once made it healthy.
func TestALineIsBlindWhileAMetricComesOnlyFromAStandbyThatCannotBeTrusted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		old, standby := &prober{"pod=a", "snr", 0, b.around(28)}, &prober{"pod=b", "snr", 0, b.around(8)}
		b.send(40, probing(old, standby))
		b.wantSent(10, 0, 0, old, standby)
		b.send(3, probing(standby))
		b.wantSent(10, 0, 10, standby)
		b.send(3, probing(old, standby))
		b.wantSent(10, 0, 0, old, standby)
	})
}

func TestAnAcceptanceLetsAnUnlikeStandbyTakeOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		old, standby := &prober{"pod=a", "snr", 0, b.around(28)}, &prober{"pod=b", "snr", 0, b.around(18)}
		b.send(40, probing(old, standby))
		b.send(5, probing(standby))
		b.acceptNow(0)
		b.send(25, probing(standby))
		b.wantSent(10, 0, 0, standby)
		standby.next = b.around(8)
		b.send(3, probing(standby))
		b.wantSent(10, 10, 0, standby)
	})
}

func job(name string, success int) string {
	return fmt.Sprintf("probe,job=%s success=%d", name, success)
}

// A probe that fails is late by its timeout, and the other job once took its place and its history.
func TestAProbeThatFailsLateIsNotDisplacedByAnotherJob(t *testing.T) {
	for _, overlap := range []int{1, 30} { // windows
		for _, dead := range []string{"data", "voice"} {
			synctest.Test(t, func(t *testing.T) {
				b, live := newBench(t, "", assignment(0, names(0, 1))), job(map[string]string{"data": "voice", "voice": "data"}[dead], 1)
				b.send(30-overlap, always(job("data", 1)))
				b.send(overlap, always(job("data", 1), job("voice", 1)))
				b.send(2, always(live))
				b.send(3, always(job(dead, 0), live))
				if alerting, _ := b.send(10, always(job(dead, 0), live)); alerting < 10 {
					t.Errorf("%s, after %d windows together: %d of 10 alerted", dead, overlap, alerting)
				}
				b.send(2, always(job(dead, 1), live))
				if alerting, blind := b.send(10, always(job(dead, 1), live)); alerting+blind > 0 {
					t.Errorf("%s, after its repair: %d of 10 windows alerted and %d were blind", dead, alerting, blind)
				}
			})
		}
	}
}

func TestPartialLossInASecondJobAlerts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.send(10, always(job("data", 1), job("voice", 1)))
		lossy := func(second int) []string { return []string{job("data", 1), job("voice", min(second%5, 1))} }
		b.send(20, lossy)
		if alerting, _ := b.send(10, lossy); alerting < 10 {
			t.Errorf("%d of 10 windows alerted", alerting)
		}
	})
}

// Under a label that nobody has declared, the two may measure different things.
func TestOnlyADeclaredReplicaMayStopDuringAFault(t *testing.T) {
	t.Parallel()
	for label, blind := range map[string]int{"replica": 0, "site": 10} {
		for _, alone := range []int{2, 100} { // polls before the repair
			synctest.Test(t, func(t *testing.T) {
				b, first, second := newBench(t, "", assignment(0, names(0, 3))), label+"=a", label+"=b"
				b.play(400, poller{first, 28, 0}, poller{second, 28, 0})
				b.play(50, poller{first, 8, 0}, poller{second, 8, 0})
				b.play(alone, poller{second, 8, 0})
				b.play(40, poller{second, 28, 0})
				b.want(0, blind, poller{second, 28, 0})
			})
		}
	}
}

func TestAJobMayBeRenamedWithAnOverlapWhileItsLineIsWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.send(30, always(job("old", 1)))
		before := len(b.sent())
		b.send(2, always(job("old", 1), job("new", 1)))
		b.send(10, always(job("new", 1)))
		if alerting, blind := b.troubled(before); alerting+blind > 0 {
			t.Errorf("%d windows alerted and %d were blind", alerting, blind)
		}
		b.wantRows(5, 5, 0, job("new", 0))
		b.wantRows(5, 5, 0, job("third", 0))
		b.wantRows(5, 0, 0, job("third", 1))
	})
}

// pingTwice has two replicas probe L0 once a window. A lost probe's sample comes 9 s late.
func (b *bench) pingTwice(windows int, loss float64, replicas ...string) (alerting, blind int) {
	before, late := len(b.sent()), map[int][]string{}
	for second := range 10*windows - 1 {
		for _, replica := range replicas {
			if time.Now().Unix()%10 != map[string]int64{"a": 4, "b": 5}[replica] {
				continue
			}
			row, due := "probe,line=L0,replica=%s success=1 %d", second
			if b.random.Float64() < loss {
				row, due = "probe,line=L0,replica=%s success=0 %d", second+9
			}
			late[due] = append(late[due], fmt.Sprintf(row, replica, time.Now().UnixMilli()))
		}
		for _, row := range late[second] {
			b.write("%s", row)
		}
		time.Sleep(time.Second)
	}
	time.Sleep(time.Second)
	return b.troubled(before)
}

func TestAReplicasAnswerDoesNotReplaceALostProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.pingTwice(30, 0, "a", "b")
		b.pingTwice(100, 0.25, "a", "b")
		if alerting, blind := b.pingTwice(100, 0.25, "a", "b"); alerting < 60 || alerting+blind < 100 {
			t.Errorf("%d of 100 windows alerted, and %d were blind", alerting, blind)
		}
	})
}

// An alert for partial loss ends at a hint of a repair, so the line is blind in its longer pauses.
func TestKnownIssueAPolledLineThatLosesAQuarterOfItsProbesIsOftenOnlyBlind(t *testing.T) {
	var alerting int
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.pingTwice(30, 0, "a", "b")
		b.pingTwice(100, 0.25, "a", "b")
		alerting, _ = b.pingTwice(100, 0.25, "a", "b")
	})
	knownbug.Shows(t, alerting < 80, "%d of 100 windows alerted", alerting)
}

func TestAProbesChangeOfReplicaCostsNoVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.pingTwice(30, 0, "a", "b")
		if alerting, blind := b.pingTwice(10, 0, "b"); alerting+blind > 0 {
			t.Errorf("%d of 10 windows alerted and %d were blind", alerting, blind)
		}
	})
}

func (b *bench) wantRows(windows, alerting, blind int, rows ...string) {
	b.t.Helper()
	b.send(3, always(rows...))
	if a, n := b.send(windows, always(rows...)); a != alerting || n != blind {
		b.t.Errorf("%q: %d of %d windows alerted and %d were blind, want %d and %d", rows, a, windows, n, alerting, blind)
	}
}

func netResponse(host, server string, code int) string {
	return fmt.Sprintf("net_response,host=%s,server=%s,result=%s result_code=%d", host, server, []string{"success", "timeout"}[code], code)
}

func TestAStandbysTimeoutsMakeNoSeriesOfFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		for _, code := range []int{0, 1, 0} {
			b.wantRows(5, 0, 0, netResponse("a", "x", 0), netResponse("b", "x", code))
		}
		b.wantRows(10, 10, 0, netResponse("a", "x", 1), netResponse("b", "x", 1))
	})
}

func TestAServerThatAnsweredAsAStandbyCanFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.send(30, always(netResponse("a", "x", 0)))
		b.send(1, always(netResponse("a", "x", 0), netResponse("a", "y", 0)))
		b.wantRows(10, 10, 0, netResponse("a", "x", 0), netResponse("a", "y", 1))
	})
}

func TestADeadLinesJobMayBeRenamedWithALongOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.wantRows(5, 0, 0, job("old", 1))
		b.wantRows(5, 5, 0, job("old", 0))
		b.wantRows(5, 5, 0, job("old", 0), job("new", 0))
		b.wantRows(5, 5, 0, job("new", 0))
		b.wantRows(5, 0, 0, job("new", 1))
	})
}

func TestADeadLinesJobMayBeRenamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.wantRows(5, 0, 0, job("old", 1))
		b.wantRows(5, 5, 0, job("old", 0))
		b.wantRows(5, 5, 0, job("new", 0))
		b.wantRows(5, 0, 0, job("new", 1))
	})
}

func TestOneLuckySampleAdmitsNoStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		jittery := func(float64) float64 { return 0.022 + 0.001*b.random.NormFloat64() }
		old, standby := &prober{"pod=a", "probe_duration_seconds", 0, b.around(0.01)}, &prober{"pod=b", "probe_duration_seconds", 0, jittery}
		b.send(40, probing(old, standby))
		if alerting, _ := b.send(100, probing(standby)); alerting > 0 {
			t.Errorf("%d of 100 windows alerted", alerting)
		}
	})
}

// Telegraf stamps a timeout when it ends.
func TestATimeoutThatSharesItsStampWithTheNextPollCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.wantRows(5, 0, 0, netResponse("a", "x", 0))
		lossy := func(second int) []string {
			return [][]string{nil, {netResponse("a", "x", 1), netResponse("a", "x", 0)}, {netResponse("a", "x", 0)}}[min(second%4, 2)]
		}
		b.send(15, lossy)
		if alerting, _ := b.send(10, lossy); alerting < 10 {
			t.Errorf("%d of 10 windows alerted", alerting)
		}
		b.send(5, always(netResponse("a", "x", 0)))
		b.wantRows(10, 0, 0, netResponse("a", "x", 0))
	})
}

func TestAContestedCounterMayBeRenumbered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		first, second := &prober{"ifIndex=1,ifName=dsl0,ha=a", "crc_errors_total", 1e6, b.counting(3)}, &prober{"ifIndex=1,ifName=dsl0,ha=b", "crc_errors_total", 0, b.counting(3)}
		b.send(40, probing(first, second))
		b.send(2, always())
		first.tags, second.tags = "ifIndex=11,ifName=dsl0,ha=a", "ifIndex=11,ifName=dsl0,ha=b"
		first.value, second.value = 5e5, 2e5
		b.send(3, probing(first, second))
		b.wantSent(10, 0, 0, first, second)
	})
}

// An address that was never in use gives the same samples.
func TestLimitASecondProbeThatWasNeverSeenToWorkIsTakenForUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.send(3, always(job("data", 1), job("voice", 0)))
		alerting, blind := b.send(10, always(job("data", 1), job("voice", 0)))
		if alerting+blind > 0 {
			t.Errorf("%d of 10 windows alerted and %d were blind", alerting, blind)
		}
	})
}

func TestPollersMaySpellAnInterfaceDifferently(t *testing.T) {
	polled := func(host, name string, status int) []string {
		return []string{fmt.Sprintf("if,host=%s,ifName=%s0/1 ifOperStatus=%d", host, name, status), fmt.Sprintf("if,host=%s,ifName=%s0/2 ifOperStatus=1", host, name)}
	}
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.wantRows(5, 0, 0, append(polled("a", "Gi", 1), polled("b", "GigabitEthernet", 1)...)...)
		b.wantRows(5, 5, 0, append(polled("a", "Gi", 2), polled("b", "GigabitEthernet", 2)...)...)
		b.wantRows(5, 5, 0, polled("b", "GigabitEthernet", 2)...)
		b.wantRows(10, 0, 0, polled("b", "GigabitEthernet", 1)...)
		b.wantRows(5, 0, 0, append(polled("a", "Gi", 1), polled("b", "GigabitEthernet", 1)...)...)
		b.wantRows(5, 0, 0, polled("a", "Gi", 1)...)
		b.wantRows(5, 5, 0, polled("a", "Gi", 2)...)
	})
}

// blindAfterOneOfTwoStops fails two probes of a line together. The first is no longer sent, and the second is repaired.
func blindAfterOneOfTwoStops(t *testing.T, first, second string) (blind int) {
	synctest.Test(t, func(t *testing.T) {
		b, probe := newBench(t, "", assignment(0, names(0, 1))), "probe,%s success=%d"
		b.wantRows(5, 0, 0, fmt.Sprintf(probe, first, 1), fmt.Sprintf(probe, second, 1))
		b.wantRows(5, 5, 0, fmt.Sprintf(probe, first, 0), fmt.Sprintf(probe, second, 0))
		b.wantRows(5, 5, 0, fmt.Sprintf(probe, second, 0))
		b.send(3, always(fmt.Sprintf(probe, second, 1)))
		_, blind = b.send(10, always(fmt.Sprintf(probe, second, 1)))
	})
	return blind
}

func TestOneTargetsRepairDoesNotSpeakForAnother(t *testing.T) {
	for _, tags := range [][2]string{{"server=x", "server=y"}, {"url=x", "url=y"}, {"ifName=tun0", "ifName=tunl0"}, {"ifName=WAN1", "ifName=WAN_LTE1"}, {"ifName=Gi0/1", "ifName=Gi0/11"}} {
		if blind := blindAfterOneOfTwoStops(t, tags[0], tags[1]); blind < 10 {
			t.Errorf("%v: %d of 10 windows were blind", tags, blind)
		}
	}
}

func TestTwoJobsThatFailTogetherAreNotTakenForOne(t *testing.T) {
	blind := blindAfterOneOfTwoStops(t, "job=voice", "job=data")
	if blind < 10 {
		t.Errorf("%d of 10 windows were blind", blind)
	}
}

func TestALaterFaultOfAnotherProbeDoesNotEndOneThatHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.wantRows(5, 0, 0, job("data", 1), job("voice", 1))
		b.wantRows(5, 5, 0, job("data", 1), job("voice", 0))
		b.wantRows(5, 0, 5, job("data", 1))
		b.wantRows(5, 5, 0, job("data", 0))
		b.wantRows(5, 0, 5, job("data", 1))
	})
}

func TestAReplicaOfOneDirectionDoesNotSpeakForTheOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 3)))
		play := func(up, down float64) {
			b.play(400, poller{"site=a,way=up", up, 0}, poller{"site=b,way=up", up, 0}, poller{"site=a,way=down", down, 0}, poller{"site=b,way=down", down, 0})
		}
		play(18, 28)
		play(8, 12)
		b.play(50, poller{"site=a,way=down", 12, 0}, poller{"site=b,way=down", 12, 0})
		b.play(20, poller{"site=a,way=down", 28, 0}, poller{"site=b,way=down", 28, 0})
		b.want(0, 10, poller{"site=a,way=down", 28, 0}, poller{"site=b,way=down", 28, 0})
	})
}

func TestAReplicaMayStopAfterAMove(t *testing.T) {
	healthy, faulty, both := levels{"a": 28, "b": 28}, levels{"a": 8, "b": 8}, []string{"a", "b"}
	synctest.Test(t, func(t *testing.T) {
		old := newBenchOn(t, "", nil)
		old.feedWays(40, "replica", both, healthy, healthy)
		old.feedWays(5, "replica", both, healthy, faulty)
		b := heirOf(t, old, nil)
		wantStory(t, b.feedWays(20, "replica", both, healthy, faulty), 3, `\?{0,10}A+`)
		wantStory(t, b.feedWays(5, "replica", both[1:], healthy, faulty), 3, `A+`)
		wantStory(t, b.feedWays(40, "replica", both[1:], healthy, healthy), 3, `A{0,2}\?{0,10}\.+`)
	})
}

// A counter that never moves cannot show a fault, and the first poller's did move.
func TestAStandbyWhoseCounterIsStuckIsNotBelievedUntilItRises(t *testing.T) {
	for _, metric := range []string{"crc_errors_total", "ifInErrors"} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, "", assignment(0, names(0, 1)))
			old, standby := &prober{"pod=a", metric, 0, b.counting(3)}, &prober{"pod=b", metric, 77, func(last float64) float64 { return last }}
			b.send(40, probing(old, standby))
			b.wantSent(10, 0, 0, old, standby)
			b.send(3, probing(standby))
			b.wantSent(10, 0, 10, standby)
			b.send(3, probing(old, standby))
			b.wantSent(10, 0, 0, old, standby)
			b.send(3, probing(standby))
			standby.next = b.counting(3)
			b.send(3, probing(standby))
			b.wantSent(10, 0, 0, standby)
		})
	}
}

func TestAStandbyWhoseCounterIsAsIdleAsTheFirstTakesOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, still := newBench(t, "", assignment(0, names(0, 1))), func(last float64) float64 { return last }
		old, standby := &prober{"pod=a", "ifInErrors", 500, still}, &prober{"pod=b", "ifInErrors", 77, still}
		b.send(40, probing(old, standby))
		b.send(3, probing(standby))
		b.wantSent(10, 0, 0, standby)
	})
}

func TestEitherOfTwoTargetsThatOnlyTheLabelHostNamesCanFail(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range [][3]string{{"probe,job=x,host=%s success=%s", "1", "0"}, {"if,host=%s ifOperStatus=%s", "1", "2"}, {"dsl,host=%s snr_margin_db=%s", "20.5", "8.5"}} {
		for _, dead := range []string{"data", "voice"} {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				rows := func(dead string) (rows []string) {
					for _, host := range []string{"data", "voice"} {
						rows = append(rows, fmt.Sprintf(c[0], host, map[bool]string{false: c[1], true: c[2]}[host == dead]))
					}
					return rows
				}
				b := newBench(t, data, assignment(0, names(0, 1)))
				b.send(30, always(rows("")...))
				b.wantRows(10, 10, 0, rows(dead)...)
				b.stop()
				b = newBench(t, data, assignment(0, names(0, 1)))
				b.wantRows(5, 5, 0, rows(dead)...)
				b.wantRows(10, 0, 0, rows("")...)
				b.wantRows(5, 5, 0, rows("voice")...)
			})
		}
	}
}

func TestPartialLossOfATargetThatOnlyTheLabelHostNamesAlerts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.send(10, always("probe,host=data success=1", "probe,host=voice success=1"))
		lossy := func(second int) []string {
			return []string{"probe,host=data success=1", fmt.Sprint("probe,host=voice success=", min(second%5, 1))}
		}
		b.send(20, lossy)
		if alerting, _ := b.send(10, lossy); alerting < 10 {
			t.Errorf("%d of 10 windows alerted", alerting)
		}
	})
}
