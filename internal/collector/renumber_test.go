package collector

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// send writes rows, of line L0 once a second for so many windows.
func (b *bench) send(windows int, rows func(second int) []string) (alerting, blind int) {
	before := len(b.sent())
	for second := range windows * int(window/time.Second) {
		var text strings.Builder
		for _, row := range rows(second) {
			measurement, rest, _ := strings.Cut(row, ",")
			fmt.Fprintf(&text, "%s,line=L0,%s %d\n", measurement, rest, time.Now().UnixMilli())
		}
		if text.Len() > 0 {
			b.write("%s", text.String())
		}
		time.Sleep(time.Second)
	}
	return b.troubled(before)
}

func always(rows ...string) func(int) []string { return func(int) []string { return rows } }

func link(index int, name string, status int) string {
	return fmt.Sprintf("if,ifIndex=%d,ifName=%s ifOperStatus=%d", index, name, status)
}

func TestRenumberedInterfacesKeepTheirOwnBaselines(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	light := func(index int, name string, level float64) string {
		return fmt.Sprintf("optic,ifIndex=%d,ifName=%s rx_power_dbm=%g", index, name, level)
	}
	for name, c := range map[string]struct {
		before, after []string
		alerting      int
	}{
		"one stays down":   {[]string{link(1, "dsl0", 1), link(2, "eth0", 1), link(3, "eth1", 2)}, []string{link(11, "dsl0", 2), link(12, "eth0", 1), link(13, "eth1", 2)}, 10},
		"they swap":        {[]string{link(1, "dsl0", 1), link(2, "eth0", 1), link(3, "eth1", 2)}, []string{link(3, "dsl0", 2), link(2, "eth0", 1), link(1, "eth1", 2)}, 10},
		"one more comes":   {[]string{link(1, "dsl0", 1), link(2, "eth0", 1)}, []string{link(11, "dsl0", 1), link(12, "eth0", 1), link(13, "eth1", 2)}, 0},
		"light is weaker":  {[]string{light(1, "pon0", -22), light(2, "sfp1", -8)}, []string{light(12, "sfp1", -8.4), light(11, "pon0", -22.4)}, 0},
		"in another order": {[]string{light(1, "sfp1", -8), light(2, "pon0", -22)}, []string{light(11, "sfp1", -8.4), light(12, "pon0", -22.4)}, 0},
	} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", restart), func(t *testing.T) {
				data := t.TempDir()
				synctest.Test(t, func(t *testing.T) {
					b := newBench(t, data, assignment(0, names(0, 1)))
					b.send(30, always(c.before...))
					if restart {
						b.stop()
						b = newBench(t, data, assignment(0, names(0, 1)))
					}
					b.send(5, always())
					b.send(3, always(c.after...))
					if alerting, blind := b.send(10, always(c.after...)); alerting != c.alerting || blind > 0 {
						t.Errorf("%d of 10 windows alerted and %d were blind, want %d and 0", alerting, blind, c.alerting)
					}
				})
			})
		}
	}
}

func TestAnInterfaceThatIsAddedInARestartTakesNoOthersFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 1)))
		b.send(30, always(link(1, "wan0", 1)))
		b.wantRows(10, 10, 0, link(1, "wan0", 2))
		b.stop()
		b = newBench(t, data, assignment(0, names(0, 1)))
		both := always(link(2, "lan0", 1), link(1, "wan0", 2))
		b.send(30, both)
		alerting, blind := b.send(10, both)
		if alerting < 10 {
			t.Errorf("with a link still down, %d of 10 windows alerted and %d were blind", alerting, blind)
		}
	})
}

func TestADirectionThatIsSpeltAnewInARestartKeepsItsFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 1)))
		b.send(30, always("optic,direction=rx rx_power_dbm=-18"))
		b.wantRows(10, 10, 0, "optic,direction=rx rx_power_dbm=-27")
		b.stop()
		b = newBench(t, data, assignment(0, names(0, 1)))
		b.wantRows(30, 30, 0, "optic,direction=down rx_power_dbm=-27")
	})
}

func TestALinkThatMayBeDownIsNotHealthyWhileItsBacklogIsAwaited(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b, lan := newBench(t, data, assignment(0, names(0, 1))), "if,ifName=lan0,ifOperStatus=up ifOperStatus=1"
		b.wantRows(30, 0, 0, lan, "if,ifName=wan0,ifOperStatus=up ifOperStatus=1")
		b.stop()
		b = newBench(t, data, assignment(0, names(0, 1)))
		b.send(3, always(lan))
		if alerting, blind := b.send(5, always(lan, "if,ifName=wan0,ifOperStatus=down ifOperStatus=0")); alerting+blind < 5 || alerting < 3 {
			t.Errorf("%d of 5 windows alerted and %d were blind", alerting, blind)
		}
	})
}

func TestAnInterfaceThatOnlyNewCollectorsAreSentTakesNoOthersFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := func(b *bench, windows int, rows ...string) string {
			from := len(b.sent())
			for range windows {
				b.write("%s\n", strings.ReplaceAll(strings.Join(rows, "\n"), "if,", "if,line=L3,"))
				time.Sleep(window)
			}
			return story(b.sent()[from:], 3)
		}
		old := newBenchOn(t, "", nil)
		feed(old, 30, link(1, "wan0", 1))
		feed(old, 10, link(1, "wan0", 2))
		got := feed(heirOf(t, old, nil), 100, link(2, "lan0", 1), link(1, "wan0", 2))
		if strings.Contains(got, ".") || !strings.HasSuffix(got, "AAAAAAAAAA") {
			t.Errorf("a link that is still down reads %s", got)
		}
	})
}

func TestANewInterfaceDoesNotTakeTheHistoryOfOneThatWasRemoved(t *testing.T) {
	for _, first := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b, dsl, tunnel := newBench(t, "", assignment(0, names(0, 1))), link(1, "dsl0", 1), link(2, "tun0", 1)
			if first {
				b.send(30, always(tunnel, dsl))
			} else {
				b.send(30, always(dsl, tunnel))
			}
			b.send(15, always(dsl))
			b.wantRows(10, 0, 10, dsl, link(3, "eth3", 2)) // The tunnel may have vanished because it failed.
			b.wantRows(10, 0, 0, dsl, link(3, "eth3", 2), link(4, "tun1", 1))
		})
	}
}

func TestALinkWithASeriesForEachStateAlertsOnlyWhileItIsDown(t *testing.T) {
	t.Parallel()
	for name, rows := range map[string]func(up int) []string{
		"a set": func(up int) []string {
			return []string{fmt.Sprint("link,state=down state=", 1-up), fmt.Sprint("link,state=up state=", up), "link,state=testing state=0"}
		},
		"a set for each interface": func(up int) []string {
			return []string{
				fmt.Sprint("if,ifName=a,ifOperStatus=down ifOperStatus=", 1-up), fmt.Sprint("if,ifName=a,ifOperStatus=up ifOperStatus=", up),
				"if,ifName=b,ifOperStatus=down ifOperStatus=0", "if,ifName=b,ifOperStatus=up ifOperStatus=1",
			}
		},
		"a label that changes": func(up int) []string {
			return []string{fmt.Sprintf("link,state=%s state=%d", []string{"down", "up"}[up], up)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, "", assignment(0, names(0, 1)))
				for _, up := range []int{1, 0, 1, 0, 1} {
					b.send(2, always())
					b.send(3, always(rows(up)...))
					if alerting, blind := b.send(10, always(rows(up)...)); alerting != 10*(1-up) || blind > 0 {
						t.Errorf("up=%d: %d of 10 windows alerted and %d were blind", up, alerting, blind)
					}
				}
			})
		})
	}
}

// Each poller's backlog has the last six polls, series by series, and that of up comes some seconds after the others.
func TestABacklogOfALinksOtherStatesIsNoOutage(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, interfaces := range [][]string{{"a"}, {"a", "b"}} {
		for _, restart := range []bool{false, true} {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, data, assignment(0, names(0, 1)))
				b.wantRows(10, 0, 0, states("up", interfaces, "down", "testing", "up")...)
				if restart {
					b.stop()
					b = newBench(t, data, assignment(0, names(0, 1)))
				}
				time.Sleep(6 * time.Second)
				before := len(b.sent())
				for _, row := range states("up", interfaces, "down", "testing", "up") {
					for age := range time.Duration(6) {
						b.write("if,line=L0%s %d\n", row[len("if"):], time.Now().Add((age-5)*time.Second).UnixMilli())
					}
					time.Sleep(time.Second)
				}
				b.wantRows(10, 0, 0, states("up", interfaces, "down", "testing", "up")...)
				if alerting, _ := b.troubled(before); alerting > 0 {
					t.Errorf("%d windows alerted", alerting)
				}
				b.wantRows(5, 5, 0, states("down", interfaces, "down", "testing", "up")...)
			})
		}
	}
}

// states returns, for each interface, the series of some states, of which one is the present.
func states(present string, interfaces []string, all ...string) (rows []string) {
	for _, state := range all {
		for _, name := range interfaces {
			rows = append(rows, fmt.Sprintf("if,ifName=%s,ifOperStatus=%s ifOperStatus=%d", name, state, map[bool]int{true: 1}[state == present]))
		}
	}
	return rows
}

func TestALinksSeriesForUpTakesItsPlaceBack(t *testing.T) {
	t.Parallel()
	for _, interfaces := range [][]string{{"a"}, {"a", "b"}} {
		for _, order := range [][]string{{"down", "testing", "up"}, {"up", "down"}, {"down", "up", "testing"}} {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, "", assignment(0, names(0, 1)))
				for range 2 {
					b.wantRows(30, 0, 0, states("up", interfaces, order...)...)
					b.wantRows(5, 5, 0, states("down", interfaces, order...)...)
					b.send(10, always(states("up", interfaces, "down", "testing")...))
				}
			})
		}
	}
}

func TestOneDirectionDoesNotTakeTheBaselineOfTheOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 3)))
		b.play(400, poller{"way=down", 28, 0})
		if alerting, _ := b.play(300, poller{"way=up", 18, 0}); alerting > 0 {
			t.Errorf("%d of 30 windows alerted", alerting)
		}
		b.want(0, 0, poller{"way=up", 18, 0})
		b.want(10, 0, poller{"way=up", 8, 0})
	})
}

func TestAnInterfaceOfAnotherNameNeverTakesOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.wantRows(10, 0, 0, link(1, "dsl0", 1), link(2, "ppp0", 1))
		b.wantRows(10, 0, 10, link(1, "dsl0", 1), link(3, "eth9", 2))
	})
	for _, after := range [][]string{{link(11, "dsl0", 2), link(12, "eth0", 1)}, {link(12, "eth0", 1), link(11, "dsl0", 2)}} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, "", assignment(0, names(0, 1)))
			b.wantRows(10, 0, 0, link(1, "dsl0", 1))
			b.send(1, always())
			b.wantRows(10, 10, 0, after...)
		})
	}
}

func TestInterfacesWhoseNamesComeAndGoAreStillTested(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		for session := range detect.MaxSiblings + 20 {
			b.wantRows(1, 0, 0, link(1, "dsl0", 1), link(2+session, fmt.Sprint("ppp", session), 1))
		}
		b.wantRows(5, 5, 0, link(1, "dsl0", 1), link(detect.MaxSiblings+21, fmt.Sprint("ppp", detect.MaxSiblings+19), 2))
	})
}

func TestAConstantLabelNamedStatusHidesNoLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.wantRows(5, 0, 0, "if,status=active ifOperStatus=1")
		b.wantRows(5, 5, 0, "if,status=active ifOperStatus=2")
	})
}

func TestASetOfStatesMayBeSpeltInOtherWays(t *testing.T) {
	for _, state := range []string{"LOWER_LAYER_DOWN", "NOT_PRESENT", "lower-layer-down", "no-carrier", "admin-down", "disconnected"} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, "", assignment(0, names(0, 1)))
			for _, up := range []int{1, 0, 1} {
				b.wantRows(5, 5*(1-up), 0, fmt.Sprintf("oper,status=%s status=%d", state, 1-up), fmt.Sprint("oper,status=UP status=", up))
			}
		})
	}
}

func TestOneOfAHostsDevicesNeverTakesOverFromAnother(t *testing.T) {
	device := func(name string, up int) string { return fmt.Sprintf("node_network,device=%s up=%d", name, up) }
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.wantRows(5, 0, 0, device("eth0", 1), device("tun0", 1), device("wan0", 1))
		b.wantRows(5, 0, 5, device("eth0", 1), device("wan0", 1))
		b.acceptNow(0)
		b.wantRows(5, 0, 0, device("eth0", 1), device("wan0", 1), device("usb0", 0))
		b.wantRows(5, 5, 0, device("eth0", 1), device("wan0", 0))
		b.wantRows(5, 0, 5, device("eth0", 1))
		b.wantRows(5, 0, 5, device("eth0", 1), device("tun1", 1))
	})
}

func stateRow(name string, up bool) string {
	if up {
		return "if,ifName=" + name + ",ifOperStatus=up ifOperStatus=1"
	}
	return "if,ifName=" + name + ",ifOperStatus=down ifOperStatus=2"
}

func TestAnUnusedPortDoesNotTakeThePlaceOfALinkUnderAStateLabel(t *testing.T) {
	for _, unusedFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, "", assignment(0, names(0, 1)))
			for _, up := range []bool{true, false, true, false, true} {
				rows, alerting := []string{stateRow("wan0", up), stateRow("lan0", false)}, map[bool]int{false: 10}[up]
				if unusedFirst {
					slices.Reverse(rows)
				}
				b.wantRows(10, alerting, 0, rows...)
			}
		})
	}
}

func TestAnUnusedPortDoesNotTakeADownLinksPlaceInARestart(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b, unused := newBench(t, data, assignment(0, names(0, 1))), stateRow("lan0", false)
		b.wantRows(10, 0, 0, unused, stateRow("wan0", true))
		b.wantRows(5, 5, 0, unused, stateRow("wan0", false))
		b.stop()
		b = newBench(t, data, assignment(0, names(0, 1)))
		b.wantRows(5, 5, 0, unused, stateRow("wan0", false))
		alerting, _ := b.send(30, always(unused, stateRow("wan0", true)))
		if alerting > 1 {
			t.Errorf("%d of 30 windows alerted after the repair", alerting)
		}
	})
}

func TestAShortOutageUnderAStateLabelAlerts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, rows := newBench(t, "", assignment(0, names(0, 1))), []string{"if,ifOperStatus=down ifOperStatus=2", "if,ifOperStatus=up ifOperStatus=1"}
		b.wantRows(5, 0, 0, rows[1])
		alerting, _ := b.send(10, func(second int) []string { return []string{rows[min((second+6)%10/2, 1)]} })
		if alerting < 10 {
			t.Errorf("%d of 10 windows alerted, each with an outage of two polls", alerting)
		}
	})
}

func TestAnInterfaceMayBeRenamedDuringAFault(t *testing.T) {
	for _, beside := range [][]string{nil, {link(2, "eth0", 1)}} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, "", assignment(0, names(0, 1)))
			b.wantRows(5, 0, 0, append(beside, link(5, "ppp0", 1))...)
			b.wantRows(5, 5, 0, append(beside, link(5, "ppp0", 2))...)
			b.wantRows(5, 5, 0, append(beside, link(6, "ppp1", 2))...)
			b.wantRows(5, 5, 0, append(beside, link(7, "ppp2", 2))...)
			b.wantRows(5, 0, 0, append(beside, link(7, "ppp2", 1))...)
		})
	}
}

func TestALinesOnlyInterfaceMayComeBackUnderANewName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, total := newBench(t, "", assignment(0, names(0, 1))), 0
		rows := func(name string, status int) func(int) []string {
			return func(int) []string {
				total += (2 - status) * (100_000 + b.random.IntN(1000))
				return []string{fmt.Sprintf("if,ifName=%s ifOperStatus=%d,ifHCInOctets=%d", name, status, total)}
			}
		}
		b.send(40, rows("ppp0", 1))
		b.send(10, rows("ppp0", 2))
		b.send(5, rows("ppp1", 1))
		if alerting, blind := b.send(10, rows("ppp1", 1)); alerting+blind > 0 {
			t.Errorf("%d of 10 windows alerted and %d were blind", alerting, blind)
		}
	})
}

// The link that was down is missing from some polls, in which an unused port first shows.
func TestAnUnusedPortGivesBackTheFaultOfALinkThatReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, unused := newBench(t, "", assignment(0, names(0, 1))), link(9, "eth9", 2)
		b.wantRows(5, 0, 0, link(5, "ppp0", 1))
		b.wantRows(5, 5, 0, link(5, "ppp0", 2))
		b.wantRows(5, 5, 0, unused)
		b.wantRows(5, 5, 0, unused, link(5, "ppp0", 2))
		b.wantRows(5, 0, 0, unused, link(5, "ppp0", 1))
	})
}

// A link that is up may be another one, and the first still be down.
func TestOneOfSeveralInterfacesThatComesBackUnderANewNameIsBlindUntilItIsAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, port := newBench(t, "", assignment(0, names(0, 1))), link(2, "eth0", 1)
		b.wantRows(5, 0, 0, port, link(5, "ppp0", 1))
		b.wantRows(5, 5, 0, port, link(5, "ppp0", 2))
		b.wantRows(5, 0, 5, port, link(6, "ppp1", 1))
		b.acceptNow(0)
		b.wantRows(5, 0, 0, port, link(6, "ppp1", 1))
		b.wantRows(5, 5, 0, port, link(6, "ppp1", 2))
	})
}

// acceptNow makes a line's present state its baseline.
func (b *bench) acceptNow(line int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.detector.Accept(line)
}

// numbered returns rows of a level, or of a counter with that rate, for each interface by its number. It leaves out those at 0.
func numbered(b *bench, counter bool, levels ...float64) func(int) []string {
	totals := make([]float64, len(levels))
	return func(int) (rows []string) {
		for i, level := range levels {
			noisy := level + 0.1*b.random.NormFloat64()
			if totals[i] -= 1e4 * noisy; level != 0 {
				rows = append(rows, fmt.Sprintf("if,ifIndex=%d %s=%.1f", i, pick(counter, "ifHCInOctets", "rx_power_dbm"), pick(counter, totals[i], noisy)))
			}
		}
		return rows
	}
}

func wantRenumbering(t *testing.T, counter bool, before, after []float64, want string) {
	eachRenumbering(t, counter, before, after, func(t *testing.T, got string) { wantLetters(t, got, want) })
}

func eachRenumbering(t *testing.T, counter bool, before, after []float64, check func(t *testing.T, story string)) {
	for _, seconds := range []int{0, 4, 9} {
		for _, every := range []int{1, 10} {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, "", assignment(0, names(0, 1)))
				old, now := numbered(b, counter, before...), numbered(b, counter, after...)
				b.send(70, func(second int) []string {
					return pick(second%every == 0, pick(second < 400+seconds, old, now)(second), nil)
				})
				check(t, story(b.sent()[40:], 0))
			})
		}
	}
}

func TestAnInterfaceMayTakeAnothersNumber(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		counter bool
		after   []float64
		want    string
	}{
		"all move up":                    {false, []float64{0, -24.5, -12.5, -6}, `\.+`},
		"two swap":                       {false, []float64{-12.5, -24.5, -6}, `\.+`},
		"a new one comes first":          {false, []float64{-18, -24.5, -12.5, -6}, `\.+`},
		"counters move up":               {true, []float64{0, -24.5, -12.5, -6}, `\.?\?{0,2}\.+`},
		"one falls to another's level":   {false, []float64{-24.5, -24.5, -6}, `.{0,10}A+`},
		"and that one vanishes":          {false, []float64{0, -24.5, -6}, `.{0,10}A+`},
		"or a new one has its old level": {false, []float64{-24.5, -24.5, -6, -12.5}, `.{0,10}A+`},
		"all move up, and one fails":     {false, []float64{0, -24.5, -12.5, -30}, `.{0,10}A+`},
	} {
		t.Run(name, func(t *testing.T) { wantRenumbering(t, c.counter, []float64{-24.5, -12.5, -6}, c.after, c.want) })
	}
}

func TestAFaultFollowsItsInterfaceToAnothersNumber(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 1)))
		b.send(40, numbered(b, false, -20, -12))
		b.send(20, numbered(b, false, -20, -30))
		b.stop()
		b = newBench(t, data, assignment(0, names(0, 1)))
		b.send(20, numbered(b, false, 0, -20, -30))
		b.send(20, numbered(b, false, 0, -20, -12))
		wantLetters(t, story(b.sent(), 0), `A{20,21}\.+`)
	})
}

// A link whose traffic goes to its backup gives the same samples, so the line should be blind.
func TestCountersThatSwapTheirNumbersLeaveTheirLineBlind(t *testing.T) {
	t.Parallel()
	eachRenumbering(t, true, []float64{-24.5, -6}, []float64{-6, -24.5}, func(t *testing.T, got string) {
		wantLetters(t, got, `\.{0,2}\?+`)
	})
	wantRenumbering(t, true, []float64{-24.5, -6}, []float64{-6, -6}, `.{0,10}A+`)
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.send(40, numbered(b, true, -24.5, -6))
		swapped := numbered(b, true, -6, -24.5)
		b.send(20, swapped)
		b.acceptNow(0)
		b.send(30, swapped)
		wantLetters(t, story(b.sent()[42:], 0), `\?+\.+`)
	})
}

func TestACounterThatSwapsItsNumberWithAnIdleOneIsKnownByItsTotal(t *testing.T) {
	type change struct {
		totals func(busy, before, idle int) (first, second int)
		want   string
	}
	eachCase(t, map[string]change{
		"a swap":     {func(busy, _, idle int) (int, int) { return idle, busy }, `\.?\?{0,2}\.+`},
		"a failover": {func(busy, before, idle int) (int, int) { return before, idle + busy - before }, `.{0,4}A+`},
	}, func(t *testing.T, _ string, c change) {
		for _, idle := range []int{0, 5000, 9e9} {
			b := newBench(t, "", assignment(0, names(0, 1)))
			at := 400 + 10*b.random.IntN(20)
			b.send(at/10+30, func(second int) []string {
				first, other := 1e6*second+b.random.IntN(1e4), idle
				if second >= at {
					first, other = c.totals(first, 1e6*at, idle)
				}
				return []string{fmt.Sprint("if,ifIndex=1 ifHCInOctets=", first), fmt.Sprint("if,ifIndex=2 ifHCInOctets=", other)}
			})
			wantLetters(t, story(b.sent()[at/10:], 0), c.want)
			b.send(10, always("if,ifIndex=1 ifHCInOctets=1", "if,ifIndex=2 ifHCInOctets=1"))
			wantLetters(t, story(b.sent(), 0), `.*A{4}`)
			b.stop()
		}
	})
}

// A device that restarts on its backup link gives the same samples, so the line should be blind.
func TestACounterThatRestartsWithAnIdleOnesNumberLeavesItsLineBlind(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.send(60, func(second int) []string {
			busy := pick(second < 400, 1, 2)
			return []string{fmt.Sprintf("if,ifIndex=%d ifHCInOctets=%d", busy, 1e6*(second%400)+b.random.IntN(1e4)), fmt.Sprintf("if,ifIndex=%d ifHCInOctets=0", 3-busy)}
		})
		got := story(b.sent()[40:], 0)
		wantLetters(t, got, `[.?]{0,4}\?+`)
	})
}
