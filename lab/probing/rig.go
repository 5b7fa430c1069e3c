package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The namespace "lines" answers for all of 10.1.0.0/16, but for what its chain of faults drops.
const topology = `
mount -t tmpfs none /run
ip link set lo up
echo 0 0 >/proc/sys/net/ipv4/ping_group_range
ip netns add lines
ip link add near type veth peer far netns lines
ip address add 10.0.0.1/30 dev near; ip link set near up
ip -n lines address add 10.0.0.2/30 dev far; ip -n lines link set far up; ip -n lines link set lo up
ip -n lines route add local 10.1.0.0/16 dev lo
ip route add 10.1.0.0/16 via 10.0.0.2
`

// The first ports of each kind of program. The namespace is the lab's own, so they are free.
const (
	aggregatorPort = 7400
	collectorPort  = 9480
	prometheusPort = 9200
	exporterPort   = 9300
	alertmanager   = "127.0.0.1:9093"
)

// A rig starts programs in the lab's namespace. It panics if anything fails.
type rig struct {
	work, program string
	// shift is added to the ports of its aggregators and collectors.
	shift int
}

// beside returns a rig for the nth other build, which has a cluster of its own in the same namespace.
func (r *rig) beside(n int, program string) *rig {
	other := &rig{work: filepath.Join(r.work, fmt.Sprint("beside", n)), program: program, shift: 100 * n}
	must.Do(os.Mkdir(other.work, 0o700))
	return other
}

func local(port int) string { return fmt.Sprint("127.0.0.1:", port) }

func address(line int) string { return access.Address(line).String() }

func (r *rig) output(name string, args ...string) []byte {
	var log strings.Builder
	command := exec.Command(name, args...)
	command.Dir, command.Stderr = r.work, &log
	output, err := command.Output()
	if err != nil {
		panic(fmt.Sprintf("%v: %v\n%s", command, err, &log))
	}
	return output
}

// start returns the id of a process that logs to a file of this name.
func (r *rig) start(log, name string, args ...string) int {
	command := exec.Command(name, args...)
	command.Dir, command.Stderr = r.work, must.Get(os.Create(filepath.Join(r.work, log+".log")))
	must.Do(command.Start())
	return command.Process.Pid
}

func (r *rig) write(name, text string) string {
	must.Do(os.WriteFile(filepath.Join(r.work, name), []byte(text), 0o600))
	return name
}

// cluster starts the targets, and so many aggregators for as many collectors, each of which watches every line.
func (r *rig) cluster(lines, size int, lag time.Duration) {
	r.wire()
	r.found(inventoryOf(lines, ""), size, size, lag)
}

func (r *rig) wire() { r.output("bash", "-ec", topology) }

func inventoryOf(lines int, port string) string {
	var inventory strings.Builder
	inventory.WriteString("line,address\n")
	for line := range lines {
		fmt.Fprintf(&inventory, "L%d,%s%s\n", line, address(line), port)
	}
	return inventory.String()
}

// found makes a cluster with one committee of so many seats, and starts its aggregators.
func (r *rig) found(inventory string, seats, size int, lag time.Duration) {
	var aggregators []string
	for i := range size {
		aggregators = append(aggregators, local(aggregatorPort+r.shift+i))
	}
	r.output(r.program, "init", "fleet", "--lines", r.write("lines.csv", inventory), "--lag", lag.String(),
		"--collectors", fmt.Sprint(seats), "--per-line", fmt.Sprint(seats), "--aggregators", strings.Join(aggregators, ","))
	for i := range size {
		r.start(fmt.Sprint("aggregator", i), r.program, "aggregator", fmt.Sprint("fleet/aggregators/", i), "--alertmanager", "http://"+alertmanager)
	}
}

func (r *rig) folder(collector int) string {
	return must.Get(filepath.Glob(filepath.Join(r.work, "fleet/collectors/*")))[collector]
}

func (r *rig) collector(i int, flags ...string) int {
	pid := r.start(fmt.Sprint("collector", i), r.program,
		append([]string{"collector", r.folder(i), "--listen", local(collectorPort + r.shift + i)}, flags...)...)
	for patience := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if response, err := http.Get("http://" + local(collectorPort+r.shift+i) + "/readyz"); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			return pid
		}
		if time.Now().After(patience) {
			panic("the collector is not ready: run with --keep, and read its log")
		}
	}
}

// poller starts a Prometheus and an exporter for a collector, with the shipped config and anything more.
func (r *rig) poller(i int, every time.Duration, more string) (prometheus, exporter int) {
	config := strings.NewReplacer(
		"scrape_interval: 2s", "scrape_interval: "+every.String(), local(9480), local(collectorPort+i), local(9115), local(exporterPort+i),
	).Replace(string(must.Get(os.ReadFile("deploy/prometheus/feed.yml"))))
	name := fmt.Sprint("prometheus", i)
	exporter = r.start(fmt.Sprint("exporter", i), "prometheus-blackbox-exporter", "--web.listen-address", local(exporterPort+i),
		"--config.file", r.write(name+"-exporter.yml", "modules: {icmp: {prober: icmp, icmp: {preferred_ip_protocol: ip4}}}"))
	return r.start(name, "prometheus", "--web.listen-address", local(prometheusPort+i),
		"--storage.tsdb.path", name, "--config.file", r.write(name+".yml", config+more)), exporter
}

// body reads the answer to a request.
func body(response *http.Response, err error) []byte {
	must.Do(err)
	defer response.Body.Close()
	return must.Get(io.ReadAll(response.Body))
}

func get(url string) []byte { return body(http.Get(url)) } //nolint:bodyclose // body closes it.
