package collector

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func pick[T any](up bool, good, bad T) T {
	if up {
		return good
	}
	return bad
}

func TestAStateAlertsHoweverItIsSent(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct{ row, good, bad string }{
		"a word":                       {`if,ifName=a ifOperStatus="%s"`, "up", "down"},
		"a word and its code":          {`if,ifName=a ifOperStatus="%s"`, "up(1)", "lowerLayerDown(7)"},
		"an unlisted word":             {`if,ifName=a ifOperStatus="%s"`, "up", "errDisabled"},
		"a tag of others":              {`if,ifName=a,ifOperStatus=%s ifInErrors=5,ifHighSpeed=1000`, "up", "down"},
		"a tag of the unused":          {`if,ifName=a,ifOperStatus=%s ifMtu=1500`, "1", "2"},
		"an _info series":              {`ifOperStatus_info,ifName=a,ifOperStatus=%s value=1`, "up", "down"},
		"node_exporter's":              {`node_network_info,device=eth0,operstate=%s value=1`, "up", "down"},
		"gnmic's":                      {`interfaces_interface_state_oper_status,interface_name=a,oper_status=%s value=1`, "UP", "LOWER_LAYER_DOWN"},
		"Zabbix's":                     {`net.if.status[ifOperStatus.12],host=olt value=%s`, "1", "2"},
		"a device's, beside another's": {"if,hostname=olt ifOperStatus=1\nif,line=L0,hostname=cpe ifOperStatus=%s", "1", "2"},
		"a cable modem's":              {`cm,x=1 docsIf3CmStatusValue=%s`, "12", "13"},
		"its word":                     {`cm,x=1 docsIf3CmStatusValue="%s"`, "operational", "registrationComplete"},
		"its label":                    {`docsIfCmStatusValue_info,docsIfCmStatusValue=%s value=1`, "operational", "accessDenied"},
		"an undeclared word":           {`onu,x=1 state="%s"`, "online", "ranging"},
		"an undeclared label":          {`onu_status,status=%s value=1`, "online", "ranging"},
		"GPON's words":                 {`gpon,x=1 onu_state="%s"`, "O5", "O6"},
		"unknown words":                {`dsl,x=1 state="%s"`, "Synchronised", "Training"},
		"a known fault":                {`dsl,x=1 state="%s"`, "Synchronised", "Down"},
		"an unknown label":             {`dsl_state,state=%s value=1`, "Synchronised", "Training"},
		"an undeclared _info":          {`onu_state_info,onu_state=%s value=1`, "online", "los"},
		"an undeclared code":           {`gpon,x=1 onu_state=%s`, "5", "6"},
		"the code before":              {`gpon,x=1 onu_state=%s`, "4", "3"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, data, assignment(0, names(0, 1)))
				b.send(25, always(fmt.Sprintf(c.row, c.good), "port,x=1 temperature=40"))
				for i, up := range []bool{true, false, false, true, false} {
					if i == 2 {
						b.stop()
						b = newBench(t, data, assignment(0, names(0, 1)))
					}
					b.wantRows(20, pick(up, 0, 20), 0, fmt.Sprintf(c.row, pick(up, c.good, c.bad)), "port,x=1 temperature=40")
				}
			})
		})
	}
}

func TestAStateThatIsSentOnChangeHoldsWhileItsDeviceIsHeard(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, counter := newBench(t, "", assignment(0, names(0, 1))), "interface,name=a counters/in_errors=0"
		b.write(`mine,line=L0,name=b,path=/interfaces/interface/state oper_status="UP"`) // Only its label says that it comes by gNMI.
		for i, state := range []string{"UP", "DOWN", "UP"} {
			// The first is dated by the link's last change, long ago.
			b.write(`interface,line=L0,name=a,replica=%d oper_status="%s" %s`, i, state, pick(i == 0, "1000", ""))
			b.wantRows(50, pick(state == "UP", 0, 50), 0, counter)
		}
		b.write(`interface,line=L0,name=a oper_status="DOWN" %d`, time.Now().Add(-30*time.Second).UnixMilli()) // It was held up.
		b.wantRows(5, 5, 0, counter)
		b.write(`interface,line=L0,name=a oper_status="UP"`)
		b.wantRows(5, 0, 5)
		b.wantRows(5, 0, 0, counter)
	})
}

func TestAStateThatHasProvedToBePolledDoesNotHold(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, counter := newBench(t, "", assignment(0, names(0, 1))), "interface,name=a counters/in_errors=0"
		b.wantRows(30, 0, 0, counter, `interface,name=a oper_status="UP"`)
		b.wantRows(5, 0, 5, counter)
	})
}

func TestEachOfAModemsChannelsIsTested(t *testing.T) {
	t.Parallel()
	for _, labels := range []string{"ifIndex=%d", "ifName=cable0,ifIndex=%d", "carrier=%d"} {
		synctest.Test(t, func(t *testing.T) {
			b, weak := newBench(t, "", assignment(0, names(0, 1))), -1
			channels := func(int) (rows []string) {
				for channel := range 64 {
					rows = append(rows, fmt.Sprintf("docsIfSigQSignalNoise,"+labels+" value=%d", channel, pick(channel != weak, 390, 260)+b.random.IntN(5)))
				}
				return rows
			}
			b.send(25, channels)
			for _, weak = range []int{0, 17, 63, -1} {
				b.send(2, channels)
				if alerting, blind := b.send(3, channels); alerting != pick(weak < 0, 0, 3) || blind > 0 {
					t.Errorf("%s, channel %d: %d of 3 windows alerted and %d were blind", labels, weak, alerting, blind)
				}
			}
		})
	}
}

func TestALineWithMoreThanCanBeTestedIsBlindAndItsDeclaredMetricsStillAlert(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, flood := range []string{"vendor,x=1 m%d=7", "vendor,port=%d m=7"} {
		synctest.Test(t, func(t *testing.T) {
			b, rows := newBench(t, "", assignment(0, names(0, 1))), []string{}
			for i := range 300 {
				rows = append(rows, fmt.Sprintf(flood, i))
			}
			b.wantRows(2, 0, 2, append(rows, "if,x=1 ifOperStatus=1")...)
			b.wantExplained("L0", "more metrics or series than can be tested")
			b.wantRows(2, 2, 0, append(rows, "if,x=1 ifOperStatus=2")...)
			b.wantRows(2, 0, 0, "if,x=1 ifOperStatus=1")
		})
	}
}

// wantExplained checks the row of the collector's explanation that begins with a metric's or a line's name.
func (b *bench) wantExplained(name, want string) {
	b.t.Helper()
	text := request(b.handler, http.MethodGet, "/explain", "").Body.String()
	for row := range strings.Lines(text) {
		if row = strings.Join(strings.Fields(row), " "); strings.HasPrefix(row, name+" ") && strings.Contains(row, want) {
			return
		}
	}
	b.t.Errorf("%s is not explained with %q in:\n%s", name, want, text)
}

func TestTheCollectorShowsWhatItTakesEachMetricFor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		b.send(5, always("if,ifName=a ifOperStatus=1", "if,ifName=b ifOperStatus=1", "modem,x=1 rtt_ms=20", "snmp,x=1 scrape_duration_seconds=1", "go,x=1 goroutines=9"))
		b.send(5, always("if,ifName=a ifOperStatus=1"))
		b.wantExplained("if_ifOperStatus", "2 profile if-mib measures: state, healthy: [1]")
		b.wantExplained("modem_rtt_ms", "1 guess measures: delay, kind: gauge, bad: high")
		b.wantExplained("go_goroutines", "0 profile exporters ignore: true")
		b.wantExplained("L0", "if_ifOperStatus{ifName=b}: it has stopped, and no new series")
		b.wantExplained("L1", "no sample has come")
		if log := b.log.String(); strings.Count(log, "guessed what a metric means") != 1 || !strings.Contains(log, "metric=modem_rtt_ms") {
			t.Errorf("the log is %s", log)
		}
	})
}

func TestAPolledStateThatMightHaveBeenSentOnChangeHasStandbysAndSuccessors(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, row := newBench(t, "", assignment(0, names(0, 1))), `gnmi,name=a,replica=%s,source=%s oper_status="%s"`
		b.wantRows(5, 0, 0, fmt.Sprintf(row, "a", "x", "UP"), fmt.Sprintf(row, "b", "x", "UP"))
		b.wantRows(5, 5, 0, fmt.Sprintf(row, "b", "x", "DOWN"))
		b.wantRows(5, 0, 0, fmt.Sprintf(row, "b", "y", "UP"))
	})
}

// The fault begins while the new collector has no baseline, and the cluster has not seen it.
func TestAnUndeclaredCodeThatIsNotItsAnchorsIsNotHealthy(t *testing.T) {
	t.Parallel()
	for _, c := range [][2]float64{{12, 13}, {200, 199}, {900_000, 950_000}} {
		synctest.Test(t, func(t *testing.T) {
			b := newBenchKeeping(t, "", gauge("cm_state", float32(c[0]), 0))
			b.tell(troubleOf(nil, l3))
			reports := b.feedLevels(60, levels{"cm_state": c[0]}, levels{"cm_state": c[1]})
			wantStory(t, reports, 3, `[?A]+`)
			wantStory(t, reports, 4, `\?*\.+`)
		})
	}
}
