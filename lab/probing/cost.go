package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/support/must"
)

// costFlags are those that one run shares with a table of them.
type costFlags struct {
	WarmUp   time.Duration `default:"11m" help:"Until then a collector learns and saves more than it does later."`
	Aged     bool          `help:"Start a fed collector with the baselines of 400 windows or polls, as it has for most of its life. The release cannot read them. A warm-up of 6m then serves."`
	Measure  time.Duration `default:"5m" help:"Baselines are saved once in 5m."`
	Lag      time.Duration `help:"A fed cluster's lag. One of 2s lets a collector test before the close, and holds more samples."`
	Beside   []string      `type:"existingfile" placeholder:"PROGRAM" help:"Also measure this build, such as the release, on the same feed."`
	Victoria string        `type:"existingfile" placeholder:"PROGRAM" help:"With influx or remote-write, also measure this VictoriaMetrics on the same feed."`
}

type cost struct {
	Source string        `arg:"" enum:"icmp,tcp,prometheus,influx,remote-write,otlp,otlp-json,kafka" help:"icmp, tcp, prometheus, influx, remote-write, otlp, otlp-json or kafka. The last five send 5 metrics of each line."`
	Lines  int           `default:"3500"`
	Seats  int           `default:"21" help:"With icmp or tcp, the collectors that share a line's probes. All run, and the first is measured."`
	Trains bool          `help:"With icmp or tcp, measure every modem first, as on a first start. That takes 6 to 17 minutes."`
	Every  time.Duration `default:"1s" help:"The time between a poller's polls of a line."`
	Batch  int           `default:"10000" help:"Samples in one write of remote write or OTLP, as in the shipped config. By default Prometheus 3 sends 2000, and 2.42 sends 500."`
	Floor  bool          `help:"Also measure a program that only moves the same packets or bytes."`
	Lost   float64       `help:"With icmp or tcp, the share of probes that healthy lines lose."`
	Topic  topicFlags    `embed:""`
	Shared costFlags     `embed:""`

	feed *poller // nil unless the source is one
}

const (
	floorPort    = 9479
	victoriaPort = 8428
	// brokenLine fails once the measurement is over, to show that the collector was doing its job.
	brokenLine = 7
	// costHeading begins a table of subjects' rows.
	costHeading = "| feed | program | % of a core | wake-ups a second | private MiB (at most) | GB written a day | ms from a close to its report (at most) | in a storm |\n" +
		"| --- | --- | --- | --- | --- | --- | --- | --- |"
)

// A subject is a process that is measured.
type subject struct {
	name string
	pid  int
	rig  *rig // nil unless it is a collector

	before, after usage
	private       []float64
	calm, storm   string
}

func (c *cost) Run(r *rig) error {
	subjects, fail := c.start(r)
	time.Sleep(c.Shared.WarmUp)
	if c.feed != nil && c.Every > quickPoll && !c.Shared.Aged {
		time.Sleep(slowingPolls * c.Every)
	}
	measure(subjects, c.Shared.Measure)
	for _, s := range subjects {
		fmt.Printf("%s: %s\n", s.name, s.costs())
	}
	collectors := slices.DeleteFunc(slices.Clone(subjects), func(s *subject) bool { return s.rig == nil })
	if c.feed != nil {
		took := timeReports(c.Shared.Lag)
		for _, s := range collectors {
			s.calm = s.among(took)
		}
	}
	if err := c.expectAlert(collectors, fail); err != nil {
		return err
	}
	if c.feed != nil {
		c.feed.storm.Store(true)
		time.Sleep(2*c.Every + quickPoll)
		took := timeReports(c.Shared.Lag)
		for _, s := range collectors {
			s.storm = s.among(took)
		}
	}
	fmt.Println(costHeading)
	for _, s := range subjects {
		fmt.Printf("| %s | %s | %s | %s | %s |\n", c.title(), s.name, s.costs(), s.calm, s.storm)
	}
	return nil
}

func (c *cost) title() string {
	if c.feed == nil {
		return fmt.Sprintf("%s, %d lines", c.Source, c.Lines)
	}
	return fmt.Sprintf("%s, %d lines, every %.0f s", c.Source, c.Lines, c.Every.Seconds())
}

// measure reads memory all along, since it rises and falls with garbage.
func measure(subjects []*subject, length time.Duration) {
	const readings = 101
	for _, s := range subjects {
		s.before = usageOf(s.pid)
	}
	for range readings {
		time.Sleep(length / readings)
		for _, s := range subjects {
			s.after = usageOf(s.pid)
			s.private = append(s.private, s.after.private)
		}
	}
}

func (s *subject) costs() string {
	was, now, private := s.before, s.after, slices.Sorted(slices.Values(s.private))
	seconds := now.at.Sub(was.at).Seconds()
	return fmt.Sprintf("%.3f | %.0f | %.1f (%.1f) | %.2f",
		100*(now.cpu-was.cpu)/seconds, (now.wakes-was.wakes)/seconds, private[len(private)/2], slices.Max(private), (now.written-was.written)/seconds*86400/1e9)
}

// among describes the times of a collector's own reports.
func (s *subject) among(took map[int][]time.Duration) string {
	own := took[aggregatorPort+s.rig.shift]
	if len(own) == 0 {
		return "none"
	}
	return fmt.Sprintf("%d (%d)", own[len(own)/2].Milliseconds(), slices.Max(own).Milliseconds())
}

// start returns the processes to measure, and a function that makes brokenLine fail.
func (c *cost) start(r *rig) (subjects []*subject, fail func()) {
	r.wire()
	builds := []*subject{{name: "this build", rig: r}}
	for i, program := range c.Shared.Beside {
		builds = append(builds, &subject{name: filepath.Base(program), rig: r.beside(i+1, program)})
	}
	dropPackets := func() {
		r.nft("table ip faults { chain input { type filter hook input priority 0; }; }")
		r.breakLine(brokenLine, "dead")
	}
	switch c.Source {
	case "icmp", "tcp":
		return c.startProbers(r, builds), dropPackets
	case "prometheus":
		r.found(inventoryOf(c.Lines, ""), 1, 1, 0)
		builds[0].pid = r.collector(0)
		prometheus, exporter := r.poller(0, c.Every, "")
		return []*subject{builds[0], {name: "Prometheus", pid: prometheus}, {name: "its exporter", pid: exporter}}, dropPackets
	}
	return c.startFeed(r, builds), func() { c.feed.broken.Store(true) }
}

func (c *cost) startProbers(r *rig, builds []*subject) []*subject {
	self := must.Get(os.Executable())
	r.start("server", "ip", "netns", "exec", "lines", self, "floor", "accept")
	if c.Lost > 0 {
		r.nft(fmt.Sprintf("table ip healthy { chain input { type filter hook input priority 0; numgen random mod 10000 < %.0f drop; }; }", 10000*c.Lost))
	}
	for _, b := range builds {
		b.rig.found(inventoryOnNodes(c.Lines, func(line int) string { return address(line) + map[string]string{"tcp": ":80"}[c.Source] }), c.Seats, 1, 0)
		for i := c.Seats - 1; i >= 0; i-- {
			if !c.Trains {
				b.rig.knowModems(i, c.Lines)
			}
			b.pid = b.rig.collector(i, "--probe", c.Source)
		}
	}
	if !c.Floor || c.Source != "icmp" {
		return builds
	}
	return append(builds, &subject{name: "the floor", pid: r.start("floor", self, "floor", "ping", fmt.Sprint(c.Lines), (time.Duration(c.Seats) * time.Second).String())})
}

func (c *cost) startFeed(r *rig, subjects []*subject) []*subject {
	p := newPoller(c)
	c.feed = p
	var flags []string
	if c.Source == "kafka" {
		p.topic = newTopic(c.Topic, c.Lines)
		flags = p.topic.flags()
		subjects = slices.DeleteFunc(subjects, func(b *subject) bool { // 0.6.0 searched for its partitions, which is other work.
			return !bytes.Contains(r.output(b.rig.program, "collector", "--help"), []byte("--kafka-hash"))
		})
	}
	var aged []byte
	if c.Shared.Aged {
		aged = p.age()
	}
	for _, b := range subjects {
		b.rig.found(inventoryOnNodes(c.Lines, func(int) string { return "" }), 1, 1, c.Shared.Lag)
		if aged != nil {
			b.rig.plantBaselines(aged)
		}
		b.pid, p.ports = b.rig.collector(0, flags...), append(p.ports, collectorPort+b.rig.shift)
	}
	if c.Floor {
		subjects = append(subjects, &subject{name: "the floor", pid: r.start("floor", must.Get(os.Executable()), "floor", "read")})
		p.ports = append(p.ports, floorPort)
	}
	if c.Shared.Victoria != "" && (c.Source == "influx" || c.Source == "remote-write") {
		subjects = append(subjects, &subject{name: "VictoriaMetrics", pid: r.start("victoria", c.Shared.Victoria, "-httpListenAddr", local(victoriaPort))})
		p.ports = append(p.ports, victoriaPort)
	}
	time.AfterFunc(5*time.Second, p.run) // By then the others listen too.
	return subjects
}

// These are the sizes of the places in a measured collector's inventory.
const linesOnANode, linesOnAPort = 875, 48

func nodeName(node int) string { return fmt.Sprint("olt-", node) }

func inventoryOnNodes(lines int, address func(line int) string) string {
	var inventory strings.Builder
	inventory.WriteString("line,node,port,address\n")
	for line := range lines {
		fmt.Fprintf(&inventory, "L%d,%s,p%d,%s\n", line, nodeName(line/linesOnANode), line%linesOnANode/linesOnAPort, address(line))
	}
	return inventory.String()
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

// expectAlert makes a line fail, and waits until it alerts in each collector's cluster.
func (c *cost) expectAlert(collectors []*subject, fail func()) error {
	alerts := func(r *rig) []string {
		return lineName.FindAllString(string(r.output(r.program, "alerts", "fleet")), -1)
	}
	counts := regexp.MustCompile(`(?m)(samples_total{\S* [^0].*|(no_data|outlier)_lines \d+)$`)
	for _, s := range collectors {
		metrics := get("http://" + local(collectorPort+s.rig.shift) + "/metrics")
		fmt.Printf("%s, %s: %d false alerts, %s\n", c.title(), s.name, len(alerts(s.rig)), bytes.Join(counts.FindAll(metrics, -1), []byte(", ")))
	}
	fail()
	began := time.Now()
	for _, s := range collectors {
		for ; !slices.Contains(alerts(s.rig), fmt.Sprint("L", brokenLine)); time.Sleep(2 * time.Second) {
			if time.Since(began) > 3*time.Minute+2*c.Every {
				return fmt.Errorf("a fault on L%d did not alert with %s, so this run does not count", brokenLine, s.name)
			}
		}
		fmt.Printf("%s, %s: a planted fault alerted within %.0f s\n", c.title(), s.name, time.Since(began).Seconds())
	}
	return nil
}
