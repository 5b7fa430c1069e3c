package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/support/must"
)

type cost struct {
	Source   string        `arg:"" enum:"icmp,tcp,prometheus,influx,remote-write,otlp,otlp-json" help:"icmp, tcp, prometheus, influx, remote-write, otlp or otlp-json. The last four send 5 metrics of each line."`
	Lines    int           `default:"3500"`
	Seats    int           `default:"21" help:"With icmp or tcp, the collectors that share a line's probes. All run, and the first is measured."`
	Trains   bool          `help:"With icmp or tcp, measure every modem first, as on a first start. That takes 6 to 17 minutes."`
	Every    time.Duration `default:"1s" help:"The time between a poller's polls of a line."`
	Batch    int           `default:"10000" help:"Samples in one write of remote write or OTLP, as in the shipped config. By default Prometheus 3 sends 2000, and 2.42 sends 500."`
	WarmUp   time.Duration `default:"11m" help:"Until then a collector learns and saves more than it does later."`
	Measure  time.Duration `default:"5m" help:"Baselines are saved once in 5m."`
	Floor    bool          `help:"Also measure a program that only moves the same packets or bytes."`
	Victoria string        `type:"existingfile" placeholder:"PROGRAM" help:"With influx or remote-write, also measure this VictoriaMetrics on the same feed."`

	feed *poller // nil unless the source is one
}

const (
	floorPort    = 9479
	victoriaPort = 8428
	// brokenLine fails once the measurement is over, to show that the collector was doing its job.
	brokenLine = 7
)

func (c *cost) Run(r *rig) error {
	pids, fail := c.start(r)
	time.Sleep(c.WarmUp)
	if c.feed != nil && c.Every > quickPoll {
		time.Sleep(slowingPolls * c.Every)
	}
	before := map[string]usage{}
	for name, pid := range pids {
		before[name] = usageOf(pid)
	}
	// Memory rises and falls with garbage, so it is read all along.
	const readings = 101
	private := map[string][]float64{}
	for range readings {
		time.Sleep(c.Measure / readings)
		for name, pid := range pids {
			private[name] = append(private[name], usageOf(pid).private)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(pids)) {
		was, now := before[name], usageOf(pids[name])
		seconds := now.at.Sub(was.at).Seconds()
		slices.Sort(private[name])
		fmt.Printf("%s, %s: %.2f%% of a core, %.0f wake-ups a second, %.1f MiB private (at most %.1f), %.1f resident at its peak, writes %.2f GB a day\n", c.Source, name,
			100*(now.cpu-was.cpu)/seconds, (now.wakes-was.wakes)/seconds, private[name][readings/2], private[name][readings-1], now.peak, (now.written-was.written)/seconds*86400/1e9)
	}
	fmt.Printf("from a close to its report: %s\n", timeToReport())
	counts := regexp.MustCompile(`(?m)^quorvet_collector_(samples_total\S* [^0].*|(no_data|outlier)_lines .*)`)
	fmt.Printf("%s\n", bytes.Join(counts.FindAll(get("http://"+local(collectorPort)+"/metrics"), -1), []byte("\n")))
	if err := r.expectAlert(fail); err != nil || c.feed == nil {
		return err
	}
	c.feed.storm.Store(true)
	time.Sleep(2*c.Every + quickPoll)
	fmt.Printf("in a storm: %s\n", timeToReport())
	return nil
}

// timeToReport follows five windows.
func timeToReport() string {
	pattern := regexp.MustCompile(`(?m)^quorvet_collector_test_seconds (.*)`)
	var took []float64
	for range 5 {
		time.Sleep(quickPoll)
		text := pattern.FindSubmatch(get("http://" + local(collectorPort) + "/metrics"))[1]
		took = append(took, 1000*must.Get(strconv.ParseFloat(string(text), 64)))
	}
	slices.Sort(took)
	return fmt.Sprintf("%.1f ms (at most %.1f)", took[len(took)/2], took[len(took)-1])
}

// start returns the processes to measure, and a function that makes brokenLine fail.
func (c *cost) start(r *rig) (pids map[string]int, fail func()) {
	pids, fail = map[string]int{}, func() {
		r.nft("table ip faults { chain input { type filter hook input priority 0; }; }")
		r.breakLine(brokenLine, "dead")
	}
	self := must.Get(os.Executable())
	switch c.Source {
	case "icmp", "tcp":
		r.wire()
		r.found(inventoryOf(c.Lines, map[string]string{"tcp": ":80"}[c.Source]), c.Seats, 1, 0)
		r.start("server", "ip", "netns", "exec", "lines", self, "floor", "accept")
		for i := c.Seats - 1; i >= 0; i-- {
			if !c.Trains {
				r.knowModems(i, c.Lines)
			}
			pids["collector"] = r.collector(i, "--probe", c.Source)
		}
		if c.Floor && c.Source == "icmp" {
			pids["floor"] = r.start("floor", self, "floor", "ping", fmt.Sprint(c.Lines), (time.Duration(c.Seats) * time.Second).String())
		}
	case "prometheus":
		r.cluster(c.Lines, 1, 0)
		pids["collector"] = r.collector(0)
		pids["prometheus"], pids["exporter"] = r.poller(0, c.Every, "")
	default:
		r.cluster(c.Lines, 1, 0)
		p := &poller{cost: c, ports: []int{collectorPort}}
		c.feed = p
		if c.Floor {
			pids["floor"], p.ports = r.start("floor", self, "floor", "read"), append(p.ports, floorPort)
		}
		if c.Victoria != "" {
			pids["VictoriaMetrics"], p.ports = r.start("victoria", c.Victoria, "-httpListenAddr", local(victoriaPort)), append(p.ports, victoriaPort)
		}
		pids["collector"], fail = r.collector(0), func() { p.broken.Store(true) }
		time.AfterFunc(5*time.Second, p.run) // By then the others listen too.
	}
	return pids, fail
}

// knowModems gives a collector the file that its first trains would leave, since every target here answers all their pings.
func (r *rig) knowModems(collector, lines int) {
	learnt := map[string]probe.Learnt{}
	for line := range lines {
		learnt[fmt.Sprint("L", line)] = probe.Learnt{Rate: 25, At: time.Now().Unix()}
	}
	data := filepath.Join(r.folder(collector), "data")
	must.Do(os.MkdirAll(data, 0o700))
	must.Do(os.WriteFile(filepath.Join(data, "ping_limits.json"), must.Get(json.Marshal(map[string]any{"version": 1, "lines": learnt})), 0o600))
}

// expectAlert makes a line fail, and waits until it alerts.
func (r *rig) expectAlert(fail func()) error {
	alerts := func() []string {
		return lineName.FindAllString(string(r.output(r.program, "alerts", "fleet")), -1)
	}
	fmt.Println("false alerts:", len(alerts()))
	fail()
	for began := time.Now(); time.Since(began) < 3*time.Minute; time.Sleep(2 * time.Second) {
		if slices.Contains(alerts(), fmt.Sprint("L", brokenLine)) {
			fmt.Printf("a planted fault alerted after %.0f s\n", time.Since(began).Seconds())
			return nil
		}
	}
	return fmt.Errorf("a fault on L%d did not alert, so this run does not count", brokenLine)
}

// A usage is what a process has consumed by some time. Its memory is in MiB.
type usage struct {
	at                                 time.Time
	cpu, wakes, written, private, peak float64
}

func usageOf(pid int) usage {
	process := must.Get(procfs.NewProc(pid))
	status := must.Get(process.NewStatus())
	u := usage{at: time.Now(), written: float64(must.Get(process.IO()).WriteBytes), private: float64(status.RssAnon) / (1 << 20), peak: float64(status.VmHWM) / (1 << 20)}
	for _, thread := range must.Get(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))) { // These are finer than the process's ticks.
		var ran, waited, wakes float64
		must.Get(fmt.Sscan(string(must.Get(os.ReadFile(thread))), &ran, &waited, &wakes))
		u.cpu, u.wakes = u.cpu+ran/1e9, u.wakes+wakes
	}
	return u
}
