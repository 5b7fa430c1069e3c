package relay

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator"
	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/kafka"
	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/join"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

const (
	window = 500 * time.Millisecond
	// config has a link that is sent only on change, one that is polled, and one whose polls may be old.
	config = "version: 1\nmetrics:\n  link: {measures: state, healthy: [1], on_change: true}\n  polled: {measures: state, healthy: [1]}\n" +
		"  slow: {measures: state, healthy: [1], max_age: 20m}\n"
)

// A site is a real aggregator, collectors and relays in this process. Its nodes east and west have the lines east-0 to west-3.
type site struct {
	*testing.T
	dir      string
	logger   *slog.Logger
	operator *client.Client
	// kafka, if set, is read by the collectors that start from now on.
	kafka *kafka.Config
	// unconfigured says that those collectors get their config from the cluster.
	unconfigured bool

	mu sync.Mutex
	// stops ends the collectors and relays, by name.
	stops  map[string]func()
	relays map[string]*Relay
	polled map[string]func() string // what each relay is sent in every poll
	writes map[string]http.Handler
}

func linesOf(node string) []string {
	return []string{node + "-0", node + "-1", node + "-2", node + "-3"}
}

func newSite(t *testing.T, collectors, perLine int) *site {
	lengthy.Test(t)
	t.Parallel()
	s := &site{
		T: t, dir: filepath.Join(t.TempDir(), "fleet"), logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
		stops: map[string]func(){}, relays: map[string]*Relay{}, polled: map[string]func() string{}, writes: map[string]http.Handler{},
	}
	inventory := "line,node\n"
	for _, line := range slices.Concat(linesOf("east"), linesOf("west")) {
		inventory += line + "," + line[:4] + "\n"
	}
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	must.Do(folder.Init(s.dir, folder.Options{
		Inventory: must.Get(topology.ReadInventory(strings.NewReader(inventory), nil)), Collectors: placement.SyntheticCollectors(collectors),
		Aggregators: []string{listener.Addr().String()}, Window: window, PerLine: perLine,
	}))
	home := must.Get(folder.LoadAggregator(folder.AggregatorDir(s.dir, 0)))
	s.run("aggregator", func(ctx context.Context) error {
		return aggregator.Run(ctx, aggregator.Config{Folder: home, Data: filepath.Join(s.dir, "data"), Listener: listener, Logger: s.logger, CheckMetricConfig: profile.Check})
	})
	for i := range collectors {
		s.startCollector(i)
	}
	s.run("poller", s.poll)
	s.operator = must.Get(client.New(must.Get(cluster.Access(s.dir, principal.Operator))))
	t.Cleanup(s.operator.Close)
	s.until("the cluster decides", func(*client.Window) bool { return true })
	return s
}

func (s *site) run(name string, serve func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := serve(ctx); ctx.Err() == nil {
			s.Errorf("%s stopped early: %v", name, err)
		}
	})
	s.stops[name] = func() { cancel(); running.Wait() }
	s.Cleanup(s.stops[name])
}

func (s *site) startCollector(i int) {
	name := fmt.Sprint("collector-", i)
	self := must.Get(folder.LoadCollector(folder.CollectorDir(s.dir, name)))
	own := config
	if s.unconfigured {
		own = "version: 1\n"
	}
	c := must.Get(collector.New(collector.Config{
		Uplink: uplink.Config{Credentials: self.Credentials, Seeds: self.Addresses(), Logger: s.logger.With("collector", i)}, Window: window,
		Test: must.Get(detect.ParseConfig([]byte(own))), LocalTest: !s.unconfigured, Data: s.data(name),
	}))
	if s.kafka != nil {
		s.run(name+"'s consumer", must.Get(c.Consumer(*s.kafka)))
	}
	s.run(name, c.Run)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writes[name] = c.Handler(collector.Feeds{Naming: feed.DefaultNaming()})
}

func (s *site) data(name string) string { return filepath.Join(s.dir, "data-of", name) }

// list sets the table, which gives each relay a poller of its own, and starts the relays. Each is written as "NAME NODE...".
func (s *site) list(rows ...string) {
	var table []client.Relay
	for i, address := range must.Get(cluster.FreeAddresses(len(rows))) {
		words := strings.Fields(rows[i])
		table = append(table, client.Relay{Name: words[0], Address: address, Poller: words[0], Nodes: words[1:]})
	}
	must.Get(s.operator.SetRelays(s.Context(), table))
	for _, relay := range table {
		must.Do(s.join(relay.Name, relay.Name))
		s.startRelay(relay.Name)
	}
}

// join makes a folder that of a relay.
func (s *site) join(relay, dir string) error {
	token := must.Get(must.Get(folder.LoadOperator(s.dir)).JoinTokens(time.Hour, relays.Identity(relay).Name))[0]
	return join.Client{Dir: filepath.Join(s.dir, "relays", dir), Logger: s.logger, Dial: new(net.Dialer).DialContext}.Join(s.Context(), token)
}

func (s *site) startRelay(name string) {
	self := must.Get(folder.LoadCollector(filepath.Join(s.dir, "relays", name)))
	r := must.Get(New(Config{Credentials: self.Credentials, Seeds: self.Addresses(), Data: s.data(name), Logger: s.logger.With("relay", name), Dial: new(net.Dialer).DialContext}))
	s.run(name, r.Run)
	s.eventually("the relay has its duty", r.Ready)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.relays[name], s.writes[name] = r, r.Handler(collector.Feeds{Naming: feed.DefaultNaming()})
}

func (s *site) eventually(what string, holds func() bool) {
	s.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			s.Fatalf("it never came about that %s", what)
		}
	}
}

func (s *site) request(relay, method, path, body string) (status int, text string) {
	s.mu.Lock()
	handler := s.writes[relay]
	s.mu.Unlock()
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, httptest.NewRequest(method, path, strings.NewReader(body)))
	return answer.Code, string(must.Get(io.ReadAll(answer.Body)))
}

// write must be confirmed.
func (s *site) write(relay, body string) {
	s.Helper()
	if status, text := s.request(relay, http.MethodPost, "/write", body); status != http.StatusNoContent {
		s.Fatalf("a write got %d: %s", status, text)
	}
}

// samples gives a metric of some lines a value.
func samples(metric string, value int, lines ...string) (body string) {
	for _, line := range lines {
		body += fmt.Sprintf("%s,line=%s value=%d\n", metric, line, value)
	}
	return body
}

// polls says what a relay is sent from now on. The lines that are down must be among the others.
func (s *site) polls(relay string, lines []string, down ...string) {
	up := slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(down, line) })
	s.mu.Lock()
	defer s.mu.Unlock()
	s.polled[relay] = func() string { return samples("polled", 1, up...) + samples("polled", 2, down...) }
}

func (s *site) poll(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(window / 2) {
		s.mu.Lock()
		bodies := map[string]string{}
		for relay, body := range s.polled {
			bodies[relay] = body()
		}
		s.mu.Unlock()
		for relay, body := range bodies {
			s.request(relay, http.MethodPost, "/write", body)
		}
	}
	return nil
}

// until waits for three windows in a row for which something holds.
func (s *site) until(what string, holds func(*client.Window) bool) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), 40*time.Second)
	defer cancel()
	var last *client.Window
	run := 0
	for w, err := range s.operator.Follow(ctx, client.FromLatest) {
		if err != nil {
			break
		}
		last = w
		run++
		if !holds(w) {
			run = 0
		}
		if run == 3 {
			return
		}
	}
	s.Fatalf("it never came about that %s: the last window is %+v", what, last)
}

// shows waits until so many lines are blind, and just these alert.
func (s *site) shows(blind int, alerts ...string) {
	s.Helper()
	s.until(fmt.Sprintf("%d lines are blind, and %v alert", blind, alerts), func(w *client.Window) bool {
		var alerting []string
		for _, alert := range w.Alerts {
			alerting = append(alerting, alert.Line)
		}
		slices.Sort(alerting)
		return w.BlindLines == blind && slices.Equal(alerting, alerts)
	})
}
