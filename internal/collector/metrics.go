package collector

import (
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/quorvet/quorvet/internal/collector/memory"
)

// stats describes the reports so far, and the last of them.
type stats struct {
	reports                 uint64
	lines, outliers, noData int
	testTime                time.Duration
}

func (c *Collector) metricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(prometheus.WrapRegistererWithPrefix("quorvet_collector_", registry))
	gauge := func(name, help string, read func() float64) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, c.locked(read))
	}
	counter := func(name, help string, read func() float64) {
		add.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, c.locked(read))
	}

	for o := range outcomeCount {
		add.NewCounterFunc(prometheus.CounterOpts{
			Name: "samples_total", Help: "Samples received, by what became of them.",
			ConstLabels: prometheus.Labels{"outcome": outcomes[o].name},
		}, func() float64 { return float64(c.tally.of(o)) })
	}
	counter("reports_total", "Windows reported.", func() float64 { return float64(c.stats.reports) })
	counter("refusals_total", "Times that an aggregator refused a report for good.", func() float64 { return float64(c.uplink.Refused()) })
	counter("save_failures_total", "Times that the baselines could not be saved.", func() float64 { return float64(c.saveFailures) })
	gauge("save_failing", "1 if the last save of the baselines failed.", func() float64 {
		if c.saveFailing {
			return 1
		}
		return 0
	})
	gauge("lines", "Lines covered by the last report.", func() float64 { return float64(c.stats.lines) })
	gauge("outlier_lines", "Lines at or under the cut in the last report.", func() float64 { return float64(c.stats.outliers) })
	gauge("no_data_lines", "Lines without a verdict in the last report.", func() float64 { return float64(c.stats.noData) })
	for _, reason := range memory.Reasons {
		add.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "withheld_lines", Help: "Lines that the collector may not call healthy, whatever its test says, by reason.",
			ConstLabels: prometheus.Labels{"reason": string(reason)},
		}, c.locked(func() float64 { return float64(c.memory.Count(reason)) }))
	}
	gauge("test_seconds", "Time from starting on the last close to having its report.", func() float64 { return c.stats.testTime.Seconds() })
	gauge("aggregator_links", "Open links to aggregators.", func() float64 { return float64(c.uplink.Linked()) })
	gauge("pending_reports", "Reports whose windows are not known to be decided.", func() float64 { return float64(c.uplink.Pending()) })
	gauge("clock_skew_seconds", "The cluster's clock less this machine's.", func() float64 { return measureSkew(c.now()).Seconds() })
	if expiring, ok := c.config.Uplink.Credentials.(interface{ Expires() time.Time }); ok {
		gauge("certificate_expiry_timestamp_seconds", "When the collector's certificate expires.", func() float64 { return float64(expiring.Expires().Unix()) })
	}
	c.addKafkaMetrics(add)
	c.addRelayMetrics(add)
	var gathering sync.Mutex // Anyone may ask, so all of them together get one core at most.
	inTurn := prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		gathering.Lock()
		defer gathering.Unlock()
		return registry.Gather()
	})
	return promhttp.HandlerFor(inTurn, promhttp.HandlerOpts{DisableCompression: true})
}

func (c *Collector) locked(read func() float64) func() float64 {
	return func() float64 {
		c.mu.Lock()
		defer c.mu.Unlock()
		return read()
	}
}
