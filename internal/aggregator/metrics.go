package aggregator

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/quorvet/quorvet/internal/aggregator/admin"
	"github.com/quorvet/quorvet/internal/aggregator/window"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// metrics name no line and no collector, so /metrics needs no token.
type metrics struct {
	registry         *prometheus.Registry
	auto             promauto.Factory
	reports, refused *prometheus.CounterVec
	windows          *prometheus.CounterVec
	gather, publish  prometheus.Histogram
	merged           prometheus.Gauge
}

func newMetrics(s *node) *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.auto = promauto.With(prometheus.WrapRegistererWithPrefix("quorvet_", m.registry))
	m.reports = m.counter("reports_total", "code", "Reports received, by the HTTP status of their answer.")
	m.refused = m.counter("connections_refused_total", "reason", "Connections turned away.")
	m.refused.WithLabelValues("crowded")

	m.gauge("takes_reports", "1 while this aggregator takes reports.", func() float64 { return number(s.ready()) })
	m.gauge("collector_links", "Open connections from collectors.", func() float64 { return float64(s.ingest.Links()) })
	m.gauge("clock_offset_seconds", "This machine's clock less the cluster's.", func() float64 { return s.clock.Wall().Sub(s.Now()).Seconds() })
	m.gauge("certificate_expiry_timestamp_seconds", "When this aggregator's certificate expires.", func() float64 {
		return float64(s.Folder.Credentials.Expires().Unix())
	})
	return m
}

func (m *metrics) counter(name, label, help string) *prometheus.CounterVec {
	return m.auto.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
}

func (m *metrics) gauge(name, help string, value func() float64) {
	m.auto.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
}

// wireMetrics adds those that a merger lacks.
func (s *Server) wireMetrics() {
	m, auto, gauge := s.metrics, s.metrics.auto, s.metrics.gauge
	histogram := func(name, help string) prometheus.Histogram {
		return auto.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: []float64{.05, .1, .25, .5, .75, 1, 2, 3, 5, 10, 15}})
	}
	m.windows = m.counter("windows_total", "status", "Windows that this aggregator gathered and committed as leader.")
	m.windows.WithLabelValues(wire.Published.String())
	m.windows.WithLabelValues(wire.Deferred.String())
	m.gather = histogram("gather_seconds", "Time from a window's close until its set was ranked, on the leader.")
	m.publish = histogram("publish_seconds", "Time from a window's close until it was readable on the leader.")
	m.merged = auto.NewGauge(prometheus.GaugeOpts{Name: "window_reports", Help: "Reports merged in the last window that this aggregator led."})
	latest := func(name, help string, value func(wire.Summary) int) {
		gauge(name, help, func() (v float64) {
			window := s.store.Head().Latest
			_ = s.store.Summaries(window, window+1, false, func(summary wire.Summary) bool { // 0 until it can be read.
				v = float64(value(summary))
				return false
			})
			return v
		})
	}
	gauge("serving", "1 once this aggregator has caught up.", func() float64 { return number(s.Serving()) })
	gauge("leader", "1 on the leader.", func() float64 { return number(s.raftLog.Status().Leader == s.id) })
	gauge("term", "The log's election term.", func() float64 { return float64(s.raftLog.Status().Term) })
	gauge("disk_damaged", "1 while a corrupt block awaits repair.", func() float64 { return number(s.raftLog.Status().Damaged) })
	auto.NewCounterFunc(prometheus.CounterOpts{Name: "disk_rebuilds_total", Help: "Damaged stores that were set aside, at the start too."},
		func() float64 { return float64(s.raftLog.Rebuilds()) })
	gauge("backlog_windows", "Missed windows whose late lists are still open.", func() float64 { return float64(len(s.store.Head().Backlog())) })
	gauge("undecided_seconds", "How long ago the oldest undecided window closed, or 0.", func() float64 {
		if age, ok := s.undecidedFor(); ok {
			return max(0, age.Seconds())
		}
		return 0
	})
	gauge("lines", "Lines in the inventory.", func() float64 {
		if active := s.store.Head().Current; active != nil {
			return float64(active.Inventory.Count())
		}
		return 0
	})
	gauge("change_stuck", "1 while a staged change is overdue.", func() float64 { return number(admin.Stuck(s.store.Head())) })
	gauge("capture_probability", "The chance that liars hold half of some committee.", func() float64 {
		if active := s.store.Head().Current; active != nil {
			return active.Capture()
		}
		return 0
	})
	latest("alert_lines", "Alerts in the latest window.", func(w wire.Summary) int { return w.AlertLines })
	latest("blind_lines", "Blind lines in the latest window.", func(w wire.Summary) int { return w.BlindLines })
	latest("off_lines", "Lines that are off in the latest window.", func(w wire.Summary) int { return w.Link.OffLines })
	latest("degraded_lines", "Degraded lines in the latest window.", func(w wire.Summary) int { return w.DegradedLines })
}

func number(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (m *metrics) handler() http.Handler {
	// With a timeout, the answer is buffered, so a caller that does not read it holds neither of the two places.
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 2, Timeout: 10 * time.Second})
}

func (m *metrics) report(code int) { m.reports.WithLabelValues(strconv.Itoa(code)).Inc() }

func (m *metrics) connection(reason string) { m.refused.WithLabelValues(reason).Inc() }

func (m *metrics) published(o window.Outcome) {
	m.windows.WithLabelValues(o.Label.String()).Inc()
	m.merged.Set(float64(o.Reports))
	m.gather.Observe(o.Ranked.Seconds())
	m.publish.Observe(o.Readable.Seconds())
}
