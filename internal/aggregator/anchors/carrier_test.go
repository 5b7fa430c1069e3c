package anchors_test

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A carrier is a simulated cluster with real collectors, on which some lines are always faulty and some are off.
type carrier struct {
	*simcluster.Cluster
	t        *testing.T
	operator *client.Client
	source   telemetry.Source
	window   int64 // the last that was read

	faulty, off []string
	faults      sync.Map // a line's name to its telemetry.Fault
	liars       sync.Map // the names of collectors that see nothing wrong
	// slow gives every line a second metric, polled once in so many windows, and broken names the lines on which it has failed.
	// The polls are spread over those windows, unless together is set.
	slow     atomic.Int64
	together atomic.Bool
	broken   sync.Map
	// probed gives every line a probe, and loss has the share that some lines lose.
	probed atomic.Bool
	loss   sync.Map
	data   map[string]string // the folders of the collectors that have one
	stops  map[string]func()
	// Collectors that start take config, and model in place of all other feeds if it is set.
	config detect.Config
	model  func(d *detect.Detector, lines []string, window int64, random *rand.Rand)
	// poller, if set, runs beside each collector that starts, and is its only feed.
	poller func(ctx context.Context, name string, collector http.Handler)
}

// onCarrier warms a cluster up, and then breaks some lines and switches others off.
func onCarrier(t *testing.T, config simcluster.Config, source telemetry.Source, faulty, off int, test func(*carrier)) {
	config.Aggregators, config.Log = 3, io.Discard
	simcluster.Run(t, config, func(t *testing.T, cluster *simcluster.Cluster) {
		c := &carrier{Cluster: cluster, t: t, operator: cluster.Operator(), source: source, config: telemetry.Config(), stops: map[string]func(){}}
		c.source.Window = c.Schedule.Window
		defer c.stopAll()
		for _, name := range c.CollectorNames() {
			c.start(name)
		}
		c.window = c.Schedule.At(time.Now())
		c.skip(2 * detect.WarmUp)
		for i := range faulty + off {
			name := fmt.Sprint("line-", i*config.Lines/(faulty+off))
			if i%((faulty+off)/faulty) == 0 && len(c.faulty) < faulty {
				c.faulty = append(c.faulty, name)
				c.set(telemetry.Collapse, name)
			} else {
				c.off = append(c.off, name)
				c.set(telemetry.Silent, name)
			}
		}
		c.skip(5)
		test(c)
	})
}

func (c *carrier) set(kind telemetry.FaultKind, lines ...string) {
	for _, line := range lines {
		c.faults.Store(line, telemetry.Fault{Kind: kind, Since: c.window + 1})
	}
}

// start runs a collector, which has no baselines unless it has a folder.
func (c *carrier) start(name string) {
	home := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, name)))
	model := c.model
	config := collector.Config{
		Uplink: uplink.Config{Credentials: home.Credentials, Seeds: home.Addresses(), Dial: c.Network.Start(name).Dial},
		Window: c.Schedule.Window, Test: c.config, Data: c.data[name],
		Poll: func(window int64, lines []string, d *detect.Detector) {
			ids := make([]uint32, len(lines))
			for i, line := range lines {
				ids[i] = uint32(must.Get(strconv.Atoi(strings.TrimPrefix(line, "line-"))))
			}
			random := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(name))), uint64(window)))
			if model != nil {
				model(d, lines, window, random)
				return
			}
			c.pollSlowly(d, lines, ids, window, random)
			c.probe(d, lines, window, random)
			_, lying := c.liars.Load(name)
			c.source.Feed(d, ids, window, func(id uint32) telemetry.Fault {
				if fault, found := c.faults.Load(fmt.Sprint("line-", id)); found && !lying {
					return fault.(telemetry.Fault)
				}
				return telemetry.Fault{}
			})
		},
	}
	if c.poller != nil {
		config.Poll = nil
	}
	running := must.Get(collector.New(config))
	var done sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	if c.poller != nil {
		done.Go(func() { c.poller(ctx, name, running.Handler(collector.Feeds{Naming: feed.DefaultNaming()})) })
	}
	done.Go(func() { _ = running.Run(ctx) })
	c.stops[name] = func() { cancel(); done.Wait() }
}

func (c *carrier) pollSlowly(d *detect.Detector, lines []string, ids []uint32, window int64, random *rand.Rand) {
	every := c.slow.Load()
	if every == 0 {
		return
	}
	metric, _ := d.Metric("slow")
	for position, line := range lines {
		turn := window
		if !c.together.Load() {
			turn += int64(ids[position])
		}
		if turn%every != 0 {
			continue
		}
		value := 30 + 0.1*random.NormFloat64()
		if _, broken := c.broken.Load(line); broken {
			value = 0
		}
		if fault, _ := c.faults.Load(line); fault == nil || fault.(telemetry.Fault).Kind != telemetry.Silent {
			d.Observe(position, metric, c.Schedule.Start(window), value)
		}
	}
}

func (c *carrier) probe(d *detect.Detector, lines []string, window int64, random *rand.Rand) {
	if !c.probed.Load() {
		return
	}
	metric, _ := d.Metric("probe_success")
	for position, line := range lines {
		loss, _ := c.loss.LoadOrStore(line, 0.0)
		for second := range time.Duration(10) {
			success := 1.0
			if random.Float64() < loss.(float64) {
				success = 0
			}
			d.Observe(position, metric, c.Schedule.Start(window).Add(second*time.Second), success)
		}
	}
}

func (c *carrier) stopAll() {
	for _, stop := range c.stops {
		stop()
	}
}

// forget stops the collectors, and has the cluster drop all that it knows of the lines, which are about to get other levels.
func (c *carrier) forget(lines int) {
	c.stopAll()
	var all client.Acceptance
	for id := range lines {
		all.Lines = append(all.Lines, fmt.Sprint("line-", id))
	}
	must.Do(c.operator.Accept(c.t.Context(), all))
}

// next reads the next window: its alerts and its blind lines.
func (c *carrier) next() (alerts, blind []string) {
	c.window++
	time.Sleep(time.Until(c.Schedule.Close(c.window)))
	w := must.Get(c.operator.Await(c.t.Context(), c.window, time.Minute))
	for _, alert := range w.Alerts {
		alerts = append(alerts, alert.Line)
	}
	var answer struct{ Lines []string }
	must.Do(json.Unmarshal(must.Get(c.operator.Raw(c.t.Context(), fmt.Sprint("/v1/windows/", c.window, "/blind"))), &answer))
	return alerts, answer.Lines
}

func (c *carrier) skip(windows int) {
	c.window += int64(windows) - 1
	c.next()
}

func without(lines, others []string) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(others, line) })
}

// expect checks that in each of the next windows some lines alert, and that just some others are blind.
// Healthy lines may alert by chance, but not those that are named as well.
func (c *carrier) expect(windows int, alerting, blind, well []string) {
	c.t.Helper()
	for range windows {
		alerts, gotBlind := c.next()
		if len(without(alerting, alerts))+len(without(blind, gotBlind))+len(without(gotBlind, blind)) > 0 || len(without(well, alerts)) < len(well) {
			c.t.Fatalf("window %d: %v do not alert, %v are not blind, %v are blind, and %v alert", c.window,
				without(alerting, alerts), without(blind, gotBlind), without(gotBlind, blind), without(alerts, alerting))
		}
	}
}

// begin asks for a change, starts the collectors that it enrols, and returns the number of steps planned.
func (c *carrier) begin(request client.ChangeRequest) int {
	request.AcceptRisks = true // These fleets are too small to be safe.
	plan := must.Get(c.operator.Change(c.t.Context(), request))
	must.Do(must.Get(folder.LoadOperator(c.Dir)).WriteCollectors(plan.Enrolled))
	for _, name := range plan.Enrolled {
		c.start(name)
	}
	return plan.Steps
}

// change carries a change through within a number of windows, in each of which every fault must alert.
func (c *carrier) change(request client.ChangeRequest, most int) {
	c.t.Helper()
	steps := c.begin(request)
	for took := 0; ; took += 5 {
		progress := must.Get(c.operator.Progress(c.t.Context()))
		if progress.Done {
			c.t.Logf("%d steps were planned, and they took %d windows", steps, took)
			return
		} else if took > most {
			c.t.Fatalf("after %d windows: %+v", took, progress)
		}
		c.expect(5, c.faulty, c.off, nil)
		for _, enrolment := range request.Enrol { // One that is retired would keep dialling.
			if progress.Leaving.Count > 0 && !slices.Contains(progress.Leaving.First, enrolment.Replaces) {
				c.stops[enrolment.Replaces]()
			}
		}
	}
}

// finish checks what the collectors now make of the lines. Half of the faults are repaired and
// the others accepted, and half of the lines that were off come back faulty and the others well.
func (c *carrier) finish() {
	c.t.Helper()
	c.expect(40, c.faulty, c.off, nil)
	repaired, accepted := c.faulty[:len(c.faulty)/2], c.faulty[len(c.faulty)/2:]
	broken, back := c.off[:len(c.off)/2], c.off[len(c.off)/2:]
	c.set(telemetry.Healthy, slices.Concat(repaired, back)...)
	c.set(telemetry.Collapse, broken...)
	c.skip(4)
	c.expect(40, slices.Concat(accepted, broken), nil, slices.Concat(repaired, back))

	must.Do(c.operator.Accept(c.t.Context(), client.Acceptance{Lines: accepted}))
	c.set(telemetry.Collapse, repaired...) // They are judged by their healthy levels again.
	c.skip(detect.WarmUp + 5)
	c.expect(10, slices.Concat(repaired, broken), nil, slices.Concat(accepted, back))
}

func (c *carrier) members(committee int) (names []string) {
	for found, err := range c.operator.Committees(c.t.Context()) {
		for _, member := range must.Get(found, err).Members {
			if found.Index == committee {
				names = append(names, member.Name)
			}
		}
	}
	return names
}

var oneMetric = telemetry.Source{Seed: 1, OneMetric: true}

func TestFaultsOutliveTheClosingOfTheirCommittee(t *testing.T) {
	lengthy.Test(t)
	onCarrier(t, simcluster.Config{Lines: 200, Collectors: 6}, oneMetric, 8, 8, func(c *carrier) {
		c.liars.Store(c.members(1)[1], true)
		c.change(client.ChangeRequest{Remove: c.members(1)[:1]}, 100)
		c.finish()
	})
}

func TestFaultsOutliveTheLossOfEveryBaseline(t *testing.T) {
	lengthy.Test(t)
	onCarrier(t, simcluster.Config{Lines: 100, Collectors: 3}, oneMetric, 4, 4, func(c *carrier) {
		c.expect(70, c.faulty, c.off, nil)
		c.stopAll()
		for _, a := range c.Aggregators {
			a.Kill()
			a.Start()
		}
		c.Await("the cluster to be whole", c.Whole)
		c.wipe()
		c.finish()
	})
}

// A new collector cannot tell a line that died from one that never answered.
func TestADeadLineAlertsAfterAMove(t *testing.T) {
	lengthy.Test(t)
	onCarrier(t, simcluster.Config{Lines: 100, Collectors: 6}, oneMetric, 1, 1, func(c *carrier) {
		died, unreachable := []string{"line-1", "line-2", "line-3", "line-4", "line-5", "line-6"}, []string{"line-7", "line-8", "line-9", "line-10"}
		for _, line := range unreachable {
			c.loss.Store(line, 1.0)
		}
		c.probed.Store(true)
		c.skip(5)
		for _, line := range died {
			c.loss.Store(line, 1.0)
		}
		c.skip(5)
		noSignal := c.off // It answers its probe, but its declared signal is due.
		c.faulty, c.off = append(c.faulty, died...), slices.Concat(noSignal, unreachable)
		c.change(client.ChangeRequest{Remove: c.members(1)[:1]}, 100)
		c.expect(40, c.faulty, c.off, nil)
		c.loss.Clear()
		c.skip(5)
		c.expect(10, c.faulty[:1], noSignal, slices.Concat(died, unreachable))
	})
}
