//go:build integration && linux

package regions

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/must"
)

const deploy = "../../deploy/prometheus/"

// Two devices have eight lines each, and there are two committees of one. So each collector has one device.
func TestTheShippedSNMPConfigWalksWholeDevices(t *testing.T) {
	onACarrier(t, func(c *carrier) {
		devices, lines := []string{"10.100.0.1", "10.101.0.1"}, "line,node,port\n"
		for r, device := range devices {
			for port := range 8 {
				c.run("bash", "-ec", fmt.Sprintf("ip -n lines%[1]d link add dsl%[2]d up type veth peer modem%[2]d; ip -n lines%[1]d link set modem%[2]d up", r, port))
				lines += fmt.Sprintf("%[1]s/dsl%[2]d,%[1]s,dsl%[2]d\n", device, port)
			}
			agent := exec.Command("ip", "netns", "exec", fmt.Sprint("lines", r), "snmpd", "-f", "-C", "-c", c.file("rocommunity public\n"), "-Lf", os.DevNull, "udp:"+device)
			agent.Env = append(os.Environ(), "MIBS=", "SNMP_PERSISTENT_DIR="+c.TempDir())
			must.Do(agent.Start())
		}
		c.run(c.program, "init", c.dir, "--lines", c.file(lines), "--collectors", "2", "--per-line", "1", "--window", window.String(), "--aggregators", "10.0.0.1:7400")
		must.Do(exec.Command(c.program, "aggregator", folder.AggregatorDir(c.dir, 0)).Start())
		must.Do(exec.Command("prometheus-snmp-exporter", "--config.file", deploy+"snmp-exporter.yml", "--web.listen-address", "127.0.0.1:9116").Start())
		feeds := []string{"127.0.0.1:9480", "127.0.0.1:9481"}
		for i, feed := range feeds {
			must.Do(exec.Command(c.program, "collector", folder.CollectorDir(c.dir, fmt.Sprint("collector-", i)), "--listen", feed, "--line-label", "node,ifName").Start())
			config := strings.NewReplacer(feeds[0], feed, "interval: 10s", "interval: 1s", "interval: 20s", "interval: 2s").Replace(string(must.Get(os.ReadFile(deploy + "snmp-feed.yml"))))
			must.Do(exec.Command("prometheus", "--config.file", c.file(config), "--storage.tsdb.path", c.TempDir(), "--web.listen-address", "127.0.0.1:0").Start())
		}
		c.reader = must.Get(client.New(must.Get(cluster.Access(c.dir, principal.Reader))))
		c.until("no line is blind", func(w *client.Window) bool { return w.BlindLines == 0 && w.AlertCount == 0 })

		var walked []string
		for _, feed := range feeds {
			answer, err := http.Get("http://" + feed + "/targets?by=node")
			must.Do(err)
			walked = append(walked, regexp.MustCompile(`"targets":\["(.*?)"\]`).FindAllString(string(must.Get(io.ReadAll(answer.Body))), -1)...)
			must.Do(answer.Body.Close())
		}
		if len(walked) != len(devices) {
			c.Errorf("the collectors walk %s", walked)
		}
		c.run("ip", "-n", "lines1", "link", "set", "modem5", "down")
		c.until("only that line alerts", func(w *client.Window) bool {
			return w.BlindLines == 0 && slices.EqualFunc(w.Alerts, []string{"10.101.0.1/dsl5"}, func(a client.Alert, line string) bool { return a.Line == line })
		})
	})
}
