//go:build integration && linux

package regions

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/must"
)

// accessDevices has one line on a device of each kind. The first value is its state, which is left for the test to fill in.
var accessDevices = []struct {
	kind, line string
	up, down   int
	values     []string
	metrics    string
}{
	{"gpon_huawei", "GPON 0/1/0/5", 1, 2, []string{
		huawei + ".46.1.15.4194312192.5", huawei + ".46.1.24.4194312192.5 integer 2", huawei + ".51.1.4.4194312192.5 integer -1900", ifName + `.4194312192 octet_str "GPON 0/1/0"`,
	}, "hwGponDeviceOntControlRunStatus hwGponDeviceOntControlLastDownCause hwGponOntOpticalDdmRxPower"},
	{"gpon_zte", "gpon_1/2/1/5", 4, 2, []string{
		"1.3.6.1.4.1.3902.1082.500.10.2.3.8.1.4.285278721.5", "1.3.6.1.4.1.3902.1082.500.20.2.2.2.1.10.285278721.5.1 integer 5000", ifName + ".285278721 octet_str gpon_1/2/1",
	}, "zxAnGponSrvOnuPhaseStatus zxAnGponRmAniRxOptLevel"},
	{"docsis", "00:1A:2B:3C:4D:5E", 8, 1, []string{
		"1.3.6.1.4.1.4491.2.1.20.1.3.1.6.77", "1.3.6.1.4.1.4491.2.1.20.1.3.1.2.77 octet_str 0x001A2B3C4D5E", "1.3.6.1.4.1.4491.2.1.20.1.4.1.3.77.9 integer -5",
		"1.3.6.1.4.1.4491.2.1.20.1.4.1.4.77.9 integer 361", "1.3.6.1.4.1.4491.2.1.20.1.4.1.9.77.9 counter 12",
		// These two left between the walk of the states and that of the addresses.
		"1.3.6.1.4.1.4491.2.1.20.1.3.1.6.78 integer 8", "1.3.6.1.4.1.4491.2.1.20.1.3.1.6.79 integer 1",
	}, "docsIf3CmtsCmRegStatusValue docsIf3CmtsCmUsStatusRxPower docsIf3CmtsCmUsStatusSignalNoise docsIf3CmtsCmUsStatusUncorrectables"},
	{"dsl", "dsl1/1", 1, 2, []string{
		"1.3.6.1.2.1.2.2.1.8.1001", ifName + ".1001 octet_str dsl1/1", "1.3.6.1.2.1.10.94.1.1.2.1.4.1001 integer 90", "1.3.6.1.2.1.10.94.1.1.3.1.4.1001 integer 120",
		"1.3.6.1.2.1.10.251.1.1.2.1.2.1001.2 uinteger 210", "1.3.6.1.2.1.10.251.1.1.2.1.4.1001.2 integer 120",
		// These are no lines. Two have no name, and two share one.
		"1.3.6.1.2.1.2.2.1.8.1 integer 1", "1.3.6.1.2.1.2.2.1.8.2 integer 2",
		"1.3.6.1.2.1.2.2.1.8.3 integer 1", "1.3.6.1.2.1.2.2.1.8.4 integer 2", ifName + ".3 octet_str uplink", ifName + ".4 octet_str uplink",
	}, "ifOperStatus adslAtucCurrSnrMgn adslAturCurrSnrMgn xdsl2LineBandStatusLnAtten xdsl2LineBandStatusSnrMargin"},
}

func TestEachAccessModuleNamesItsLinesAndFeedsItsProfile(t *testing.T) {
	onACarrier(t, func(c *carrier) {
		jobs, writes, _ := strings.Cut(strings.SplitAfter(relayFeed(), "scrape_configs:\n")[1], "remote_write:")
		config, inventory, table := "scrape_configs:\n", "line,node\n", "relay,address,node\n"
		var devices []*device
		var lines []string
		set := func(i, state int) {
			devices[i].answer(append([]string{fmt.Sprint(accessDevices[i].values[0], " integer ", state)}, accessDevices[i].values[1:]...)...)
		}
		for i, kind := range accessDevices {
			devices = append(devices, &device{carrier: c, region: i})
			node := devices[i].address()
			set(i, kind.up)
			lines = append(lines, node+"/"+kind.line)
			inventory, table = inventory+lines[i]+","+node+"\n", table+"north,127.0.0.1:7500,"+node+"\n"
			// This is what the config's own comment says to do.
			config += strings.NewReplacer("gpon_huawei", kind.kind, "job_name: ", "job_name: "+kind.kind,
				" relabel_configs:\n", " relabel_configs:\n        - {source_labels: [node], regex: '"+node+"', action: keep}\n").Replace(jobs)
		}
		c.run(c.program, "init", c.dir, "--lines", c.file(inventory), "--collectors", "1", "--per-line", "1", "--window", window.String(), "--aggregators", "10.0.0.1:7400")
		c.launch("aggregator", folder.AggregatorDir(c.dir, 0))
		c.launch("collector", folder.CollectorDir(c.dir, "collector-0"), "--listen", "127.0.0.1:9600")
		c.eventually("relays", "set", c.file(table), c.dir)
		c.launch("relay", filepath.Join(c.dir, "north"), "--join", c.eventually("relays", "token", "north", c.dir))
		c.startExporter()
		c.startPrometheus(config + "remote_write:" + writes)
		c.reader = must.Get(client.New(must.Get(cluster.Access(c.dir, principal.Reader))))

		c.until("the collector has every metric, and no line is blind", func(w *client.Window) bool {
			explained := fetch("http://127.0.0.1:9600/explain")
			for _, kind := range accessDevices {
				for metric := range strings.FieldsSeq(kind.metrics) {
					if !strings.Contains(explained, metric) {
						return false
					}
				}
			}
			return w.BlindLines == 0 && w.AlertCount == 0
		})
		if explained := fetch("http://127.0.0.1:9600/explain"); strings.Count(explained, " profile ") != strings.Count(strings.TrimSpace(explained), "\n") {
			c.Errorf("some metric has no profile:\n%s", explained)
		}
		for i, kind := range accessDevices {
			set(i, kind.down)
		}
		c.until("every line alerts", func(w *client.Window) bool { return slices.Equal(alerting(w), lines) })
	})
}

func alerting(w *client.Window) (lines []string) {
	for _, alert := range w.Alerts {
		lines = append(lines, alert.Line)
	}
	slices.Sort(lines)
	return lines
}
