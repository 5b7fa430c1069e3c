package collector

import (
	"bytes"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/collector/feed"
)

// Feeds configures a collector's HTTP side.
type Feeds struct {
	Naming feed.Naming
	// Token, if set, guards everything but health and metrics.
	Token string
	// CertFile and KeyFile, if set, are for TLS. Without them, a collector that listens beyond loopback makes its own, unless Plain is set.
	CertFile, KeyFile string
	Plain             bool
}

// Handler serves the feeds, the assigned lines, health and metrics.
func (c *Collector) Handler(feeds Feeds) http.Handler {
	guarded := http.NewServeMux()
	feed.Register(guarded, feeds.Naming, loggingSink{c})
	guarded.HandleFunc("GET /lines", c.withRoster(func(w http.ResponseWriter, r lineTable) {
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		_, _ = w.Write(r.text())
	}))
	guarded.HandleFunc("GET /targets", func(w http.ResponseWriter, request *http.Request) {
		c.withRoster(func(w http.ResponseWriter, r lineTable) {
			r.serveTargets(w, request.FormValue("by"), feeds.Naming.Line)
		})(w, request)
	})
	guarded.HandleFunc("GET /explain", c.explain)

	return feeds.Guard(guarded, c.metricsHandler(), c.withRoster(func(w http.ResponseWriter, _ lineTable) {
		if c.uplink.Linked() == 0 {
			http.Error(w, "no link to any aggregator", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}))
}

// Guard puts the token before some routes, and adds those that need none.
func (feeds Feeds) Guard(guarded, metrics, ready http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", requireToken(feeds.Token, admitting(guarded)))
	feed.RegisterProbes(mux)
	mux.Handle("GET /metrics", metrics)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.Handle("GET /readyz", ready)
	// Loopback alone does not keep out a web page that is open on this machine.
	return http.NewCrossOriginProtection().Handler(mux)
}

// explain lists what each metric is taken for, and why lines are blind. It holds the lock only while it fills a buffer.
func (c *Collector) explain(w http.ResponseWriter, _ *http.Request) {
	var text bytes.Buffer
	c.mu.Lock()
	_ = c.detector.Explain(&text, c.memory.Why) // A buffer takes any write.
	for _, line := range slices.Sorted(maps.Keys(c.lineTable.displaced)) {
		fmt.Fprintf(&text, "%s is blind: its address was given to another line\n", line)
	}
	c.mu.Unlock()
	c.lateness().explain(&text)
	for _, line := range slices.Sorted(maps.Keys(c.sought())) {
		fmt.Fprintf(&text, "%s is blind: %s\n", line, whySought)
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	_, _ = text.WriteTo(w)
}

// withRoster answers 503 until the lines are known: an empty list would make a poller drop its targets.
func (c *Collector) withRoster(serve func(http.ResponseWriter, lineTable)) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if r := c.currentLineTable(); r.assignment != nil {
			serve(w, r)
		} else {
			http.Error(w, "the collector has no assignment yet", http.StatusServiceUnavailable)
		}
	}
}

// requireToken takes the token as Prometheus (Bearer), Influx 2 (Token) and Influx 1
// (a password, in a header or the query) send it.
func requireToken(token string, next http.Handler) http.Handler {
	if token == "" {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, given, basic := r.BasicAuth()
		if !basic {
			_, given, _ = strings.Cut(r.Header.Get("Authorization"), " ")
		}
		if given == "" {
			given = r.URL.Query().Get("p")
		}
		if subtle.ConstantTimeCompare([]byte(given), []byte(token)) != 1 {
			feed.Unauthorized(w, r, "this collector needs its feed token")
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Serve serves Handler until ctx ends, and closes the listener.
func (c *Collector) Serve(ctx context.Context, listener net.Listener, feeds Feeds) error {
	return c.front().Serve(ctx, listener, c.Handler(feeds))
}

// Serve serves a handler from Feeds.Guard until ctx ends, and closes the listener.
func (f Front) Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	var open connections
	server := &http.Server{
		Handler:           handler,
		ConnContext:       open.add,
		ConnState:         open.follow,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       30 * time.Second,
		WriteTimeout:      time.Minute,
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          log.New(&seldomWarner{logger: f.logger, pace: rate.Sometimes{Interval: 10 * time.Second}}, "", 0),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	scheme := "http://"
	if _, secure := listener.(secureListener); secure {
		scheme = "https://"
	}
	f.logger.Info("taking samples", "url", scheme+listener.Addr().String())
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// seldomWarner logs a few of the HTTP server's complaints, since any stranger can cause one with a failed handshake.
type seldomWarner struct {
	logger *slog.Logger
	pace   rate.Sometimes
}

func (w *seldomWarner) Write(line []byte) (int, error) {
	w.pace.Do(func() { w.logger.Warn(string(bytes.TrimSpace(line))) })
	return len(line), nil
}
