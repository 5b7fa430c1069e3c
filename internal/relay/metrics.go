package relay

import (
	"cmp"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/quorvet/quorvet/internal/collector/feed"
)

// An outcome is what became of a sample. They have the names of a collector's.
type outcome int

const (
	taken outcome = iota
	unassigned
	overflow
	malformed
	unnamed
	ignored
	outcomeCount
)

var outcomeNames = [outcomeCount]string{"taken", "unassigned", "overflow", "malformed", "unnamed", "ignored"}

// warnEvery is how often an example of each outcome is logged.
const warnEvery = 10 * time.Minute

type counts struct {
	samples [outcomeCount]atomic.Uint64
	// warned is when each outcome was last logged, and heard when an aggregator last answered. Both are in Unix milliseconds.
	warned [outcomeCount]atomic.Int64
	heard  atomic.Int64
	// ended counts the members' connections that were refused or failed.
	ended atomic.Uint64
}

// account counts some samples. example describes one of them.
func (r *Relay) account(what outcome, n int, example string) {
	c := &r.counts
	c.samples[what].Add(uint64(n))
	if n == 0 || what == taken || what == ignored {
		return
	}
	now, last := time.Now().UnixMilli(), c.warned[what].Load()
	if now-last >= warnEvery.Milliseconds() && c.warned[what].CompareAndSwap(last, now) {
		r.config.Logger.Warn("samples are not passed on", "outcome", outcomeNames[what], "example", example)
	}
}

// Drop implements feed.Sink.
func (r *Relay) Drop(problem feed.Problem, n int, detail string) {
	r.account([...]outcome{feed.Malformed: malformed, feed.Unnamed: unnamed, feed.Ignored: ignored, feed.Stale: ignored, feed.Overflow: overflow}[problem], n, detail)
}

func (r *Relay) metricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(prometheus.WrapRegistererWithPrefix("quorvet_relay_", registry))
	gauge := func(name, help string, read func() int) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			r.mu.Lock()
			defer r.mu.Unlock()
			return float64(read())
		})
	}
	for what, name := range outcomeNames {
		add.NewCounterFunc(prometheus.CounterOpts{Name: "samples_total", Help: "Samples received, by what became of them.", ConstLabels: prometheus.Labels{"outcome": name}},
			func() float64 { return float64(r.counts.samples[what].Load()) })
	}
	add.NewCounterFunc(prometheus.CounterOpts{Name: "failed_connections_total", Help: "Collectors' connections that were refused, or failed."},
		func() float64 { return float64(r.counts.ended.Load()) })
	add.NewCounterFunc(prometheus.CounterOpts{Name: "evicted_series_total", Help: "Series that were dropped for want of room, and may not have been dead."},
		func() float64 { return float64(r.evicted.Load()) })
	gauge("series", "Series whose last values are held.", func() int { return r.count })
	gauge("queue_bytes", "Samples that are kept for collectors that are away.", func() int { return r.queued })
	gauge("seats", "Seats that it should feed.", func() int { return len(cmp.Or(r.duty.Load(), new(duty)).paces) })
	gauge("connected_seats", "Seats whose collectors are connected.", func() (connected int) {
		for _, s := range r.streams {
			connected += len(s.readers)
		}
		return connected
	})
	gauge("duty_timestamp_seconds", "When an aggregator last confirmed its duty, or 0.", func() int { return int(r.counts.heard.Load() / 1000) })
	gauge("certificate_expiry_timestamp_seconds", "When its certificate ends.", func() int { return int(r.config.Credentials.Expires().Unix()) })
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}
