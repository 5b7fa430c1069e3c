package main

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/procfs"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorvet/quorvet/internal/support/must"
)

type cost struct {
	Source  string        `arg:"" enum:"icmp,tcp,prometheus,influx,remote-write" help:"icmp, tcp, prometheus, influx or remote-write. The last two send 5 metrics of each line."`
	Lines   int           `default:"3500"`
	Every   time.Duration `default:"1s" help:"The time between polls of a line."`
	Batch   int           `default:"10000" help:"Samples in one remote write, as in the shipped config. By default Prometheus 3 sends 2000, and 2.42 sends 500."`
	WarmUp  time.Duration `default:"4m"`
	Measure time.Duration `default:"5m"`
	Floor   bool          `help:"Also measure a program that only moves the same packets or bytes."`
}

const floorPort = 9479

func (c *cost) Run(r *rig) error {
	r.cluster(c.Lines, 1, 0, map[string]string{"tcp": ":80"}[c.Source])
	pids := map[string]int{}
	switch c.Source {
	case "icmp", "tcp":
		r.start("server", "ip", "netns", "exec", "lines", must.Get(os.Executable()), "floor", "accept")
		pids["collector"] = r.collector(0, "--probe", c.Source, "--probe-every", c.Every.String())
	case "prometheus":
		pids["collector"] = r.collector(0)
		pids["prometheus"], pids["exporter"] = r.poller(0, c.Every, "")
	default:
		pids["collector"] = r.collector(0)
		go c.send(collectorPort)
	}
	if c.Floor && c.Source == "icmp" {
		pids["floor"] = r.start("floor", must.Get(os.Executable()), "floor", "ping", fmt.Sprint(c.Lines), c.Every.String())
	} else if c.Floor {
		pids["floor"] = r.start("floor", must.Get(os.Executable()), "floor", "read")
		go c.send(floorPort)
	}
	time.Sleep(c.WarmUp)
	before := map[string]float64{}
	for name, pid := range pids {
		before[name] = cpuSeconds(pid)
	}
	time.Sleep(c.Measure)
	for name, pid := range pids {
		status := must.Get(must.Get(procfs.NewProc(pid)).NewStatus())
		fmt.Printf("%s, %s: %.2f%% of a core, %.1f MiB resident and %.1f at its peak\n", c.Source, name,
			100*(cpuSeconds(pid)-before[name])/c.Measure.Seconds(), float64(status.VmRSS)/(1<<20), float64(status.VmHWM)/(1<<20))
	}
	counts := regexp.MustCompile(`(?m)^quorvet_collector_(samples_total\S* [^0].*|(no_data|outlier)_lines .*)`)
	fmt.Printf("%s\n", bytes.Join(counts.FindAll(get("http://"+local(collectorPort)+"/metrics"), -1), []byte("\n")))
	return nil
}

func cpuSeconds(pid int) float64 { return must.Get(must.Get(procfs.NewProc(pid)).Stat()).CPUTime() }

var metrics = [...]string{"snr", "loss_db", "rtt", "errors", "bytes"}

// send plays a poller.
func (c *cost) send(port int) {
	post := func(path, contentType string, content []byte) {
		body(http.Post("http://"+local(port)+path, contentType, bytes.NewReader(content))) //nolint:bodyclose // body closes it.
	}
	for now := range time.Tick(c.Every) {
		var rows []byte
		var series [][]byte
		for line := range c.Lines {
			values := [len(metrics)]float64{30 + rand.Float64(), 12 + rand.Float64(), 9 + rand.ExpFloat64(), float64(rand.N(50) / 49), float64(now.UnixMilli()%1e9 + rand.N[int64](500))}
			rows = fmt.Appendf(rows, "dsl,host=poller,line=L%d snr=%.1f,loss_db=%.1f,rtt=%.2f,errors=%.0fi,bytes=%.0fi %d\n",
				line, values[0], values[1], values[2], values[3], values[4], now.UnixNano())
			for i := 0; i < len(values) && c.Source == "remote-write"; i++ {
				series = append(series, remoteSeries(values[i], now, "__name__", "dsl_"+metrics[i], "instance", address(line), "job", "lines", "line", fmt.Sprint("L", line)))
			}
		}
		if c.Source == "influx" {
			post("/write", "text/plain", rows)
		}
		for batch := range slices.Chunk(series, c.Batch) {
			post("/api/v1/write", "application/x-protobuf", snappy.Encode(nil, slices.Concat(batch...)))
		}
	}
}

func remoteSeries(value float64, at time.Time, labels ...string) []byte {
	nest := func(to []byte, id protowire.Number, body []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(to, id, protowire.BytesType), body)
	}
	var series []byte
	for pair := range slices.Chunk(labels, 2) {
		series = nest(series, 1, nest(nest(nil, 1, []byte(pair[0])), 2, []byte(pair[1])))
	}
	sample := protowire.AppendFixed64(protowire.AppendTag(nil, 1, protowire.Fixed64Type), math.Float64bits(value))
	return nest(nil, 1, nest(series, 2, protowire.AppendVarint(protowire.AppendTag(sample, 2, protowire.VarintType), uint64(at.UnixMilli()))))
}
