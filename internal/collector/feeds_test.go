//go:build integration

package collector_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	influx "github.com/influxdata/influxdb-client-go/v2"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator"
	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The feeders keep their own batching. Windows and polls are sped up, unless -window=10s.
var window = flag.Duration("window", 500*time.Millisecond, "the cluster's window")

// Debian has neither of these programs, so their tests run only if a flag names one.
var (
	telegrafPath    = flag.String("telegraf", "", "a Telegraf to test with")
	prometheus3Path = flag.String("prometheus3", "", "a Prometheus 3 to test with")
)

const (
	lines      = 40
	collectors = 3
	faulty     = "line-7"
)

// A site is a real aggregator and collectors, and the lines that feeders poll for them.
type site struct {
	t         *testing.T
	operator  *client.Client
	ca        []byte
	addresses []string // the collectors'
	broken    atomic.Bool
	running   sync.WaitGroup
}

func (s *site) run(serve func(context.Context) error) {
	s.running.Go(func() {
		if err := serve(s.t.Context()); s.t.Context().Err() == nil {
			s.t.Errorf("stopped early: %v", err)
		}
	})
}

func newSite(t *testing.T, lag time.Duration) *site {
	dir, listener := filepath.Join(t.TempDir(), "fleet"), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	s := &site{t: t}
	t.Cleanup(s.running.Wait)
	err := folder.Init(dir, folder.Options{
		Inventory: topology.SyntheticInventory(lines), Collectors: placement.SyntheticCollectors(collectors),
		Aggregators: []string{listener.Addr().String()}, Window: *window, Lag: lag, PerLine: collectors,
	})
	if err != nil {
		t.Fatal(err)
	}
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	home := must.Get(folder.LoadAggregator(folder.AggregatorDir(dir, 0)))
	s.run(func(ctx context.Context) error {
		return aggregator.Run(ctx, aggregator.Config{Folder: home, Data: filepath.Join(dir, "data"), Listener: listener, Logger: logger})
	})
	for i := range collectors {
		self := must.Get(folder.LoadCollector(folder.CollectorDir(dir, fmt.Sprint("collector-", i))))
		c := must.Get(collector.New(collector.Config{
			Uplink: uplink.Config{Credentials: self.Credentials, Seeds: self.Addresses(), Logger: logger}, Window: *window,
		}))
		feeds := collector.Feeds{Naming: feed.DefaultNaming()}
		listener := must.Get(c.Listen("127.0.0.1:0", feeds))
		s.addresses = append(s.addresses, listener.Addr().String())
		s.run(c.Run)
		s.run(func(ctx context.Context) error { return c.Serve(ctx, listener, feeds) })
		for !c.Ready() && !t.Failed() {
			time.Sleep(10 * time.Millisecond)
		}
	}
	access := must.Get(folder.LoadClient(dir, principal.Operator))
	s.operator = must.Get(client.New(client.Config{Addresses: access.Addresses, CA: access.CA, Token: access.Token}))
	s.ca = access.CA
	t.Cleanup(s.operator.Close)
	return s
}

func (s *site) snr(line string) float64 {
	if line == faulty && s.broken.Load() {
		return 3 + 0.3*rand.NormFloat64()
	}
	return 30 + 0.3*rand.NormFloat64()
}

// await waits for so many windows in a row that have no blind line and exactly these alerts.
func (s *site) await(windows int, limit time.Duration, alerts ...string) {
	s.t.Helper()
	began := time.Now()
	ctx, cancel := context.WithTimeout(s.t.Context(), limit)
	defer cancel()
	var last *client.Window
	run := 0
	for w, err := range s.operator.Follow(ctx, client.FromLatest) {
		if err != nil {
			break
		}
		last = w
		if run++; w.BlindLines > 0 || !slices.EqualFunc(w.Alerts, alerts, func(a client.Alert, line string) bool { return a.Line == line }) {
			run = 0
		}
		if run == 1 {
			s.t.Logf("alerts %v and no blind line after %v", alerts, time.Since(began).Round(time.Second/10))
		}
		if run == windows {
			return
		}
	}
	s.t.Fatalf("no %d windows in a row with alerts %v within %v; the last: %+v", windows, alerts, limit, last)
}

// drill waits for the lines to warm up, breaks one, and expects it alone to alert in every window.
func (s *site) drill(poll time.Duration) (warmUp time.Duration) {
	warmUp = 2*detect.WarmUp*max(poll, *window) + time.Minute
	s.await(20, warmUp)
	s.broken.Store(true)
	s.await(20, warmUp, faulty)
	return warmUp
}

// feedInflux polls with the official client. Each collector's poller has its own phase.
func (s *site) feedInflux(poll time.Duration, options *influx.Options) {
	for i, address := range s.addresses {
		sender := influx.NewClientWithOptions("http://"+address, "any", options) // The first one writes to the options.
		s.run(func(ctx context.Context) error {
			defer sender.Close()
			writer := sender.WriteAPI("org", "bucket")
			time.Sleep(poll * time.Duration(i) / collectors)
			for tick := time.Tick(poll); ctx.Err() == nil; <-tick {
				for n := range lines {
					line := fmt.Sprint("line-", n)
					fields := map[string]any{"snr": s.snr(line), "errors": 0, "state": "showtime"}
					writer.WritePoint(influx.NewPoint("dsl", map[string]string{"line": line}, fields, time.Now()))
				}
			}
			return nil
		})
	}
}

// feedPrometheus runs a Prometheus for each collector, with the shipped configuration but the default batching, and more after it.
func (s *site) feedPrometheus(program string, poll time.Duration, more string) {
	exporter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "dsl_snr %v\ndsl_errors_total 12\n", s.snr(r.FormValue("target")))
	}))
	s.t.Cleanup(exporter.Close)
	shipped := string(must.Get(os.ReadFile(deploy + "prometheus/feed.yml")))
	for _, address := range s.addresses {
		config := strings.NewReplacer("127.0.0.1:9480", address, "127.0.0.1:9115", exporter.Listener.Addr().String(),
			"queue_config:", "# queue_config:", "interval: 2s", fmt.Sprintf("interval: %dms", poll.Milliseconds())).Replace(shipped)
		s.launch(config+more, program, "--config.file=config", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0", "--log.level=warn")
	}
}

// feedTelegraf runs a Telegraf for each collector. Its lines have a tag in Latin-1, and fields of every type.
func (s *site) feedTelegraf(output string, poll time.Duration) {
	devices := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for n := range lines {
			line := fmt.Sprint("line-", n)
			fmt.Fprintf(w, "dsl,line=%s,town=K\xf6ln\\ 1 snr=%v,errors=0i,octets=7u,trained=true,state=\"show\\\"time\"\n", line, s.snr(line))
		}
	}))
	s.t.Cleanup(devices.Close)
	const config = "[agent]\ninterval = %q\n[[inputs.http]]\nurls = [%q]\ndata_format = \"influx\"\n[[outputs.%s]]\nurls = [%q]\n"
	for _, address := range s.addresses {
		s.launch(fmt.Sprintf(config, poll, devices.URL, output, "http://"+address), *telegrafPath, "--config=config", "--quiet")
	}
}

// launch runs a program in a folder that holds a file called config.
func (s *site) launch(config, program string, args ...string) {
	dir := s.t.TempDir()
	must.Do(os.WriteFile(filepath.Join(dir, "config"), []byte(config), 0o600))
	s.run(func(ctx context.Context) error {
		cmd := exec.CommandContext(ctx, program, args...)
		cmd.Dir, cmd.Stderr = dir, s.t.Output()
		return cmd.Run()
	})
	s.t.Cleanup(s.running.Wait) // Before the folder goes.
}

func TestTelegraf(t *testing.T) {
	if *telegrafPath == "" {
		t.Skip("no -telegraf")
	}
	t.Parallel()
	for _, output := range []string{"influxdb", "influxdb_v2"} {
		for _, lag := range []time.Duration{0, 12 * time.Second} {
			t.Run(fmt.Sprint(output, " with a lag of ", lag), func(t *testing.T) {
				t.Parallel()
				s := newSite(t, lag)
				s.feedTelegraf(output, *window)
				s.drill(10 * time.Second) // It flushes that often.
			})
		}
	}
}

func TestPrometheus3(t *testing.T) {
	if *prometheus3Path == "" {
		t.Skip("no -prometheus3")
	}
	t.Parallel()
	for _, message := range []string{"prometheus.WriteRequest", "io.prometheus.write.v2.Request"} {
		t.Run(message, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 0)
			s.feedPrometheus(*prometheus3Path, *window/5, "    protobuf_message: "+message+"\n")
			s.drill(*window)
		})
	}
}

func TestRealFeeders(t *testing.T) {
	telegraf := func() *influx.Options { // It gzips, and flushes once a default window.
		return influx.DefaultOptions().SetUseGZip(true).SetFlushInterval(uint(window.Milliseconds()))
	}
	for name, c := range map[string]struct {
		poll, lag time.Duration
		influx    *influx.Options // nil for Prometheus
	}{
		"Prometheus":             {poll: *window / 5},
		"Prometheus with lag":    {poll: *window / 5, lag: 7 * time.Second},
		"Prometheus, rare polls": {poll: 6 * *window},
		"Influx client with lag": {poll: *window / 10, lag: 2 * time.Second, influx: influx.DefaultOptions()},
		"Telegraf's way":         {poll: *window, influx: telegraf()},
		"Telegraf's way, rare":   {poll: 6 * *window, influx: telegraf()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, c.lag)
			if c.influx != nil {
				s.feedInflux(c.poll, c.influx)
			} else {
				s.feedPrometheus("prometheus", c.poll, "")
			}
			s.drill(c.poll)
		})
	}

	t.Run("an accepted change stops alerting", func(t *testing.T) {
		t.Parallel()
		s := newSite(t, 2*time.Second)
		s.feedInflux(*window/10, influx.DefaultOptions())
		warmUp := s.drill(*window)
		if err := s.operator.Accept(t.Context(), client.Acceptance{Lines: []string{faulty, "misspelt"}}); err == nil {
			t.Error("an unknown line was accepted")
		}
		s.await(10, warmUp, faulty)
		if err := s.operator.Accept(t.Context(), client.Acceptance{Lines: []string{faulty}}); err != nil {
			t.Fatal(err)
		}
		s.await(20, warmUp)
	})
}
