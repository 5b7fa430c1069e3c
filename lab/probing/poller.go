package main

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"
	commonpb "go.opentelemetry.io/proto/slim/otlp/common/v1"
	metricspb "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quorvet/quorvet/internal/support/must"
)

var metrics = [...]string{"dsl_snr", "dsl_loss_db", "dsl_rtt", "dsl_errors", "dsl_bytes"}

// A poll has each metric of a line.
type poll struct {
	line   int
	values [len(metrics)]float64
}

// A poller sends the same made-up polls to some ports.
type poller struct {
	*cost
	ports         []int
	topic         *topic // if set, it gets the polls instead
	lines         []noisyLine
	broken, storm atomic.Bool
}

func newPoller(c *cost) *poller {
	p := &poller{cost: c, lines: make([]noisyLine, c.Lines)}
	for i := range p.lines {
		p.lines[i] = newNoisyLine()
	}
	return p
}

// due appends the polls of the lines whose turn it is in some second.
func (p *poller) due(polls []poll, now time.Time, every time.Duration, second int) []poll {
	turns := max(int(every/time.Second), 1)
	for line := second % turns; line < len(p.lines); line += turns {
		polls = append(polls, poll{line, p.lines[line].poll(now, p.storm.Load() || line == brokenLine && p.broken.Load())})
	}
	return polls
}

// In the warm-up, lines are polled once a window at least, or it would take hours. A collector then needs slowingPolls to learn their pace.
const quickPoll, slowingPolls = 10 * time.Second, 8

// run writes, in each second, the lines whose turn it is.
func (p *poller) run() {
	began := time.Now()
	var polls []poll
	second := int(began.Unix())
	for now := range time.Tick(min(p.Every, time.Second)) {
		every := p.Every
		if now.Sub(began) < p.Shared.WarmUp && !p.Shared.Aged {
			every = min(every, quickPoll)
		}
		second++
		polls = p.due(polls[:0], now, every, second)
		if p.topic != nil {
			p.topic.produce(polls, now)
			continue
		}
		if p.Source == "influx" {
			p.post("/write", "text/plain", influxRows(polls, now))
			continue
		}
		for batch := range slices.Chunk(polls, max(1, p.Batch/len(metrics))) {
			switch p.Source {
			case "remote-write":
				p.post("/api/v1/write", "application/x-protobuf", remoteWrite(batch, now))
			case "otlp":
				p.post("/v1/metrics", "application/x-protobuf", must.Get(proto.Marshal(otlpGauges(batch, now))))
			case "otlp-json":
				p.post("/v1/metrics", "application/json", must.Get(protojson.Marshal(otlpGauges(batch, now))))
			}
		}
	}
}

func (p *poller) post(path, contentType string, content []byte) {
	for _, port := range p.ports {
		body(http.Post("http://"+local(port)+path, contentType, bytes.NewReader(content))) //nolint:bodyclose // body closes it.
	}
}

func influxRows(polls []poll, now time.Time) (rows []byte) {
	for _, p := range polls {
		v := p.values
		rows = fmt.Appendf(rows, "dsl,host=poller,line=L%d snr=%.1f,loss_db=%.1f,rtt=%.2f,errors=%.0fi,bytes=%.0fi %d\n", p.line, v[0], v[1], v[2], v[3], v[4], now.UnixNano())
	}
	return rows
}

func otlpGauges(polls []poll, now time.Time) *metricspb.MetricsData {
	attribute := func(key, value string) *commonpb.KeyValue {
		return &commonpb.KeyValue{Key: key, Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: value}}}
	}
	scope := new(metricspb.ScopeMetrics)
	for i, name := range metrics {
		gauge := new(metricspb.Gauge)
		for _, p := range polls {
			gauge.DataPoints = append(gauge.DataPoints, &metricspb.NumberDataPoint{
				Attributes:   []*commonpb.KeyValue{attribute("host", "poller"), attribute("line", fmt.Sprint("L", p.line))},
				TimeUnixNano: uint64(now.UnixNano()), Value: &metricspb.NumberDataPoint_AsDouble{AsDouble: p.values[i]},
			})
		}
		scope.Metrics = append(scope.Metrics, &metricspb.Metric{Name: name, Data: &metricspb.Metric_Gauge{Gauge: gauge}})
	}
	return &metricspb.MetricsData{ResourceMetrics: []*metricspb.ResourceMetrics{{ScopeMetrics: []*metricspb.ScopeMetrics{scope}}}}
}

func remoteWrite(polls []poll, now time.Time) []byte {
	var request []byte
	for _, p := range polls {
		for i, name := range metrics {
			request = append(request, remoteSeries(p.values[i], now, "__name__", name, "instance", address(p.line), "job", "lines", "line", fmt.Sprint("L", p.line))...)
		}
	}
	return snappy.Encode(nil, request)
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
