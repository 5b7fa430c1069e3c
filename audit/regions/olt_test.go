//go:build integration && linux

package regions

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

const (
	ifName = "1.3.6.1.2.1.31.1.1.1.1"
	huawei = "1.3.6.1.4.1.2011.6.128.1.1.2"
)

// A device is a real snmpd, in the namespace of some region's lines.
type device struct {
	*carrier
	region int
	agent  *exec.Cmd
}

func (d *device) address() string { return fmt.Sprintf("10.10%d.0.1", d.region) }

// answer restarts it with some values, each written as "OID TYPE VALUE".
func (d *device) answer(values ...string) {
	if d.agent != nil {
		must.Do(d.agent.Process.Kill())
		_ = d.agent.Wait() // It was killed.
	}
	config := d.file("rocommunity public\noverride ." + strings.Join(values, "\noverride .") + "\n")
	d.agent = exec.Command("ip", "netns", "exec", fmt.Sprint("lines", d.region), "snmpd", "-f", "-C", "-c", config, "-Lf", os.DevNull, "udp:"+d.address())
	d.agent.Env = append(os.Environ(), "MIBS=", "SNMP_PERSISTENT_DIR="+d.TempDir())
	must.Do(d.agent.Start())
}

func (c *carrier) startExporter() {
	must.Do(exec.Command("prometheus-snmp-exporter", "--config.file", deploy+"snmp-access.yml", "--web.listen-address", "127.0.0.1:9116").Start())
}

// relayFeed returns the shipped config, sped up.
func relayFeed() string {
	return strings.NewReplacer("10s", "1s", "20s", "1s", "5m", "2s", "4m", "2s", "deadline: 1s", "deadline: 100ms").Replace(string(must.Get(os.ReadFile(deploy + "relay-feed.yml"))))
}

func (c *carrier) startPrometheus(config string) {
	must.Do(exec.Command("prometheus", "--config.file", c.file(config), "--storage.tsdb.path", c.TempDir(), "--web.listen-address", "127.0.0.1:0").Start())
}

// launch starts a command of the program's, whose log goes with the test's.
func (c *carrier) launch(args ...string) *exec.Cmd {
	command := exec.Command(c.program, append(args, "--log-level", "error")...)
	command.Stderr = os.Stderr
	must.Do(command.Start())
	return command
}

// eventually runs a command of the program's until it works, and returns what it prints.
func (c *carrier) eventually(args ...string) string {
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		output, err := exec.Command(c.program, args...).Output()
		if err == nil {
			return string(output)
		} else if time.Since(began) > 30*time.Second {
			c.Fatalf("%s: %v", args, err)
		}
	}
}

func fetch(url string) string {
	answer, err := http.Get(url)
	must.Do(err)
	defer answer.Body.Close()
	return string(must.Get(io.ReadAll(answer.Body)))
}
