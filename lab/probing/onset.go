package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

type onset struct {
	Source    string        `arg:"" enum:"probes,prometheus" help:"What measures the lines: probes or prometheus."`
	Fault     string        `arg:"" enum:"dead,loss,flapping" help:"dead, loss (of 30%) or flapping (down for 15 s in every 30)."`
	Lines     int           `default:"64"`
	Lossy     bool          `help:"The last of the nine lines is not timed: it loses 30% of its probes from halfway through the healthy time."`
	Every     time.Duration `help:"A fixed time between each collector's probes of a line. By default, the budget, or 1s with prometheus."`
	Config    string        `type:"existingfile" placeholder:"FILE" help:"The collectors' config."`
	Lag       time.Duration `default:"0s" help:"The cluster's lag. With prometheus and 2s or more, quorvet detect must give the same p-values."`
	Healthy   time.Duration `default:"5m" help:"How long all lines are well at first."`
	Faulty    time.Duration `default:"3m" help:"How long the faults last."`
	GroupWait time.Duration `default:"0s" help:"Alertmanager's group_wait."`
}

const (
	window = 10 * time.Second
	// The first nine lines fail, evenly over a window. Ten would be taken for one incident.
	faults     = 9
	collectors = 3
	pager      = "127.0.0.1:9099"
)

// The plain rules run in the first collector's Prometheus.
const (
	alerting = `
global: {evaluation_interval: 1s}
rule_files: [rules.yml]
alerting: {alertmanagers: [{static_configs: [{targets: ["` + alertmanager + `"]}]}]}
`
	rules = `groups: [{name: plain, rules: [
  {alert: "DownFor5s", expr: "probe_success == 0", for: 5s},
  {alert: "Lost15PercentOf30s", expr: "avg_over_time(probe_success[30s]) < 0.85"}]}]
`
	routing = `route: {receiver: pager, group_by: ["..."], group_wait: %v}
receivers: [{name: pager, webhook_configs: [{url: "http://` + pager + `"}]}]
`
)

func (o *onset) Run(r *rig) error {
	r.cluster(o.Lines, collectors, o.Lag)
	pages := listenForPages()
	r.start("alertmanager", "prometheus-alertmanager", "--web.listen-address", alertmanager, "--cluster.listen-address=",
		"--storage.path", "alertmanager", "--config.file", r.write("alertmanager.yml", fmt.Sprintf(routing, o.GroupWait)))
	r.write("rules.yml", rules)
	for i := range collectors {
		if o.Source == "probes" {
			r.collector(i, "--config", o.Config, "--probe", "icmp", "--probe-every", o.Every.String())
		} else {
			r.collector(i, "--config", o.Config)
			r.poller(i, cmp.Or(o.Every, time.Second), map[int]string{0: alerting}[i])
		}
	}
	r.nft("table ip faults { chain input { type filter hook input priority 0; }; }")
	time.Sleep(o.Healthy / 2)
	onsets := make([]time.Time, faults)
	if o.Lossy {
		onsets = onsets[:faults-1]
		r.breakLine(faults-1, "loss")
	}
	time.Sleep(o.Healthy / 2)

	began := time.Now()
	for line := range onsets {
		time.Sleep(time.Until(began.Add(window * time.Duration(line) / faults)))
		r.breakLine(line, o.Fault)
		onsets[line] = time.Now()
	}
	seen := r.watchEvidence(o.Faulty)
	pages.report(o.Source+" "+o.Fault, onsets)
	if o.Source == "prometheus" {
		r.compareWithDetect(seen, o.Config)
	}
	return nil
}

func (r *rig) nft(script string) { r.output("ip", "netns", "exec", "lines", "nft", script) }

func (r *rig) breakLine(line int, fault string) {
	chain := fmt.Sprint("ip faults line", line)
	drop := map[string]string{"loss": "numgen random mod 10 < 3"}[fault]
	rule := fmt.Sprintf("add rule %s %s drop", chain, drop)
	r.nft(fmt.Sprintf("add chain %s; %s; add rule ip faults input ip daddr %s jump line%d", chain, rule, address(line), line))
	if fault == "flapping" {
		go func() {
			turns := []string{"flush chain " + chain, rule}
			for range time.Tick(15 * time.Second) {
				r.nft(turns[0])
				slices.Reverse(turns)
			}
		}()
	}
}

// pages holds when Alertmanager first called its receiver, by the alert's name and then by line, or -1 for none.
type pages struct {
	sync.Mutex
	first map[string]map[int]time.Time
}

var lineName = regexp.MustCompile(`\bL(\d+)\b`)

func listenForPages() *pages {
	p := &pages{first: map[string]map[int]time.Time{}}
	listener := must.Get(net.Listen("tcp", pager))
	go func() { must.Do((&http.Server{Handler: p, ReadHeaderTimeout: time.Second}).Serve(listener)) }()
	return p
}

func (p *pages) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var page struct{ CommonLabels, CommonAnnotations map[string]string }
	must.Do(json.NewDecoder(r.Body).Decode(&page))
	name, line := page.CommonLabels["alertname"], -1
	_, _ = fmt.Sscanf(lineName.FindString(page.CommonLabels["line"]+" "+page.CommonAnnotations["scope"]), "L%d", &line)
	p.Lock()
	defer p.Unlock()
	if p.first[name] == nil {
		p.first[name] = map[int]time.Time{}
	}
	if p.first[name][line].IsZero() {
		p.first[name][line] = time.Now()
	}
}

func (p *pages) report(title string, onsets []time.Time) {
	p.Lock()
	defer p.Unlock()
	if len(p.first) == 0 {
		fmt.Println(title, "raised no alert")
	}
	for name, first := range p.first {
		delays, others := slices.Repeat([]float64{math.Inf(1)}, len(onsets)), 0
		for line, at := range first {
			if line >= 0 && line < len(onsets) && at.After(onsets[line]) {
				delays[line] = at.Sub(onsets[line]).Seconds()
			} else {
				others++
			}
		}
		slices.Sort(delays)
		fmt.Printf("%s: %s after a median of %.1f s %.1f, and %d other alerts\n", title, name, delays[len(delays)/2], delays, others)
	}
}
