package routes

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/kafka"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/join"
	"github.com/quorvet/quorvet/internal/relay"
	"github.com/quorvet/quorvet/internal/support/must"
)

const (
	collectorsFile = "collector,host\nc0,c0\nc1,c1\nc2,c2\nc3,c3\nc4,c4\nc5,c5\n"
	broker, topic  = "broker", "telemetry"
)

// A route is a way for samples to reach the collectors. The zero value is direct writes.
type route struct {
	name   string
	relays []string
	kafka  bool
}

var allRoutes = []route{{name: "direct"}, {name: "one", relays: []string{"r0"}}, {name: "three", relays: []string{"r0", "r1", "r2"}}, {name: "kafka", kafka: true}}

// A site is a cluster with real collectors, in two committees of three, and one route to them.
type site struct {
	*simcluster.Cluster
	route
	t        *testing.T
	logger   *slog.Logger
	operator *client.Client
	// programs has the collectors and relays, by their hosts' names.
	programs map[string]*program
	// fed has those of them that the pollers write to.
	fed []*program

	// reports has a report for each seat.
	reports sync.Map

	consuming kafka.Config
	producer  *kgo.Client
	endKafka  func()
}

type program struct {
	outbox
	// stop is nil while it does not run.
	stop func()
}

func openSite(t *testing.T, c *simcluster.Cluster, r route, logger *slog.Logger, consuming kafka.Config) *site {
	s := &site{Cluster: c, route: r, t: t, logger: logger.With("route", r.name), operator: c.Operator(), programs: map[string]*program{}, consuming: consuming, endKafka: func() {}}
	for _, name := range slices.Concat(c.CollectorNames(), r.relays) {
		s.programs[name] = new(program)
		if direct := r.relays == nil && !r.kafka; direct || slices.Contains(r.relays, name) {
			s.fed = append(s.fed, s.programs[name])
		}
	}
	if r.kafka {
		s.startKafka()
	}
	if r.relays != nil {
		s.joinRelays()
	}
	for _, name := range slices.Concat(r.relays, c.CollectorNames()) {
		s.start(name)
	}
	return s
}

func (s *site) close() {
	for name := range s.programs {
		s.stop(name)
	}
	s.endKafka()
	s.operator.Close()
}

// namedListener has the address that a broker gives its clients.
type namedListener struct {
	net.Listener
	address
}

type address string

func (a address) Network() string      { return "tcp" }
func (a address) String() string       { return string(a) }
func (l namedListener) Addr() net.Addr { return l.address }

func (s *site) startKafka() {
	at := broker + ":9092"
	listen := func(_, _ string) (net.Listener, error) {
		return namedListener{s.Network.Start(broker).Listen(at), address(at)}, nil
	}
	brokers := kfake.MustCluster(kfake.ListenFn(listen), kfake.Ports(9092), kfake.SeedTopics(4, topic))
	s.producer = must.Get(kgo.NewClient(kgo.SeedBrokers(at), kgo.Dialer(s.Network.Start("poller").Dial), kgo.ProducerLinger(0), kgo.DefaultProduceTopic(topic)))
	s.endKafka = func() { s.producer.Close(); brokers.Close() }
	s.consuming.Brokers, s.consuming.Topic, s.consuming.Naming, s.consuming.Encrypt = []string{at}, topic, feed.DefaultNaming(), kafka.Never
}

func (s *site) joinRelays() {
	var table []client.Relay
	for _, name := range s.relays {
		table = append(table, client.Relay{Name: name, Address: name + ":7500", Poller: name, Nodes: nodes})
	}
	must.Get(s.operator.SetRelays(s.t.Context(), table))
	for _, name := range s.relays {
		token := must.Get(must.Get(folder.LoadOperator(s.Dir)).JoinTokens(time.Hour, relays.Identity(name).Name))[0]
		must.Do(join.Client{Dir: filepath.Join(s.Dir, "relays", name), Logger: s.logger, Dial: s.Network.Start(name).Dial}.Join(s.t.Context(), token))
	}
}

func (s *site) data(name string) string { return filepath.Join(s.Dir, "data", name) }

func (s *site) start(name string) {
	host, build := s.Network.Start(name), s.newCollector
	if slices.Contains(s.relays, name) {
		build = s.newRelay
	}
	handler, jobs := build(name, host)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, job := range jobs {
		running.Go(func() {
			if err := job(ctx); ctx.Err() == nil {
				s.t.Errorf("%s stopped early: %v", name, err)
			}
		})
	}
	s.programs[name].to.Store(&handler)
	s.programs[name].stop = func() { cancel(); running.Wait(); host.Kill() }
}

func (s *site) stop(name string) {
	if p := s.programs[name]; p.stop != nil {
		p.to.Store(nil)
		p.stop()
		p.stop = nil
	}
}

var feeds = collector.Feeds{Naming: feed.DefaultNaming()}

func (s *site) newCollector(name string, host *simnet.Process) (http.Handler, []func(context.Context) error) {
	self := must.Get(folder.LoadCollector(folder.CollectorDir(s.Dir, name)))
	var c *collector.Collector
	c = must.Get(collector.New(collector.Config{
		OnReport: func(r wire.Report) {
			s.reports.Store(seat{name, r.Window}, report{r, c.Uplink().Assignment().For(r.Window).Lines})
		},
		Uplink: uplink.Config{Credentials: self.Credentials, Seeds: self.Addresses(), Dial: host.Dial, Logger: s.logger.With("collector", name)},
		Window: window, Test: must.Get(detect.ParseConfig([]byte(metricConfig))), LocalTest: true, Data: s.data(name),
	}))
	jobs := []func(context.Context) error{c.Run}
	if s.kafka {
		config := s.consuming
		config.Dial = host.Dial
		jobs = append(jobs, must.Get(c.Consumer(config)))
	}
	return c.Handler(feeds), jobs
}

func (s *site) newRelay(name string, host *simnet.Process) (http.Handler, []func(context.Context) error) {
	self := must.Get(folder.LoadCollector(filepath.Join(s.Dir, "relays", name)))
	r := must.Get(relay.New(relay.Config{
		Credentials: self.Credentials, Seeds: self.Addresses(), Data: s.data(name), Home: filepath.Join(s.Dir, "relays", name),
		Logger: s.logger.With("relay", name), Serve: name + ":7500", Dial: host.Dial,
		Listen: func(_, address string) (net.Listener, error) { return host.Listen(address), nil },
	}))
	return r.Handler(feeds), []func(context.Context) error{r.Run}
}

// feed passes writes on until there are no more, and retries each second.
func (s *site) feed(writes <-chan write) {
	for retry := time.Tick(time.Second); ; {
		select {
		case <-retry:
		case w, more := <-writes:
			if !more {
				return
			}
			if s.kafka {
				must.Do(s.producer.ProduceSync(s.t.Context(), &kgo.Record{Key: []byte(w.node), Value: []byte(w.body)}).FirstErr())
			}
			for _, p := range s.fed {
				p.unsent = append(p.unsent, w)
			}
		}
		for _, p := range s.fed {
			p.flush()
		}
	}
}

// These are the verdicts on a line.
const alerting, blind, healthy = 'A', '?', '.'

// verdicts returns those of a window, in the order of some lines.
func (s *site) verdicts(number int64, lines []*line) string {
	set, unknown := must.Get(s.operator.Await(s.t.Context(), number, time.Minute)), must.Get(s.operator.Blind(s.t.Context(), number))
	var letters []byte
	for _, l := range lines {
		switch {
		case slices.ContainsFunc(set.Alerts, func(a client.Alert) bool { return a.Line == l.name }):
			letters = append(letters, alerting)
		case unknown.All || slices.Contains(unknown.Lines, l.name):
			letters = append(letters, blind)
		default:
			letters = append(letters, healthy)
		}
	}
	return string(letters)
}

type seat struct {
	collector string
	window    int64
}

type report struct {
	wire.Report
	lines []string
}

// members returns each collector's own verdicts in a window, to explain a failure. A line that it does not test has a dash.
func (s *site) members(number int64, lines []*line) string {
	var all []string
	for _, name := range s.CollectorNames() {
		stored, _ := s.reports.LoadAndDelete(seat{name, number})
		r, _ := stored.(report)
		var letters []byte
		for _, l := range lines {
			letters = append(letters, r.verdict(l.name))
		}
		all = append(all, string(letters))
	}
	return strings.Join(all, " ")
}

func (r report) verdict(line string) byte {
	position := slices.Index(r.lines, line)
	switch outlier := slices.Index(r.Lines, uint32(position)); {
	case position < 0:
		return '-'
	case outlier >= 0 && r.P[outlier] >= fdr.Strong:
		return alerting
	case outlier >= 0:
		return 'a'
	case slices.Contains(r.NoData, uint32(position)):
		return blind
	}
	return healthy
}

// A blindness is a collector's reason for giving a line no verdict.
type blindness struct{ collector, line, why string }

var blindRow = regexp.MustCompile(`(?m)^([a-f]) +(.*)`)

// explain returns the present ones.
func (s *site) explain() (all []blindness) {
	for _, name := range s.CollectorNames() {
		answer := httptest.NewRecorder()
		if to := s.programs[name].to.Load(); to != nil {
			(*to).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/explain", nil))
		}
		for _, row := range blindRow.FindAllStringSubmatch(answer.Body.String(), -1) {
			all = append(all, blindness{name, row[1], row[2]})
		}
	}
	return all
}
