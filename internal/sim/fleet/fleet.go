// Package fleet hosts simulated collectors, honest and lying. Each has its own
// identity and its own connections, so the aggregators cannot tell a fleet from
// as many machines.
package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// Config says which collectors to host, and how they behave.
type Config struct {
	// Dir is the folder that init made, or a copy with the first aggregator's
	// folder and those of the hosted collectors.
	Dir      string
	Scenario scenario.Scenario
	Span     Span
	// ByCommittee counts the span committee by committee. Members in one process share their list of lines.
	ByCommittee bool
	// ReconnectEvery, if set, drops every connection at once in each Nth window.
	ReconnectEvery int
	// Live feeds real collectors their samples as they are measured, and not a window's at once, ahead of time.
	Live bool
	// Real makes each collector that runs the test a process of this program, which is polled so many times a window.
	Real  bool
	Polls int
	// LogDir, if set, gets a CSV file of what was sent in each window.
	LogDir string
}

// A member is one hosted collector.
type member struct {
	id     uint32
	name   string
	folder *folder.Collector
	uplink reporter
	run    func(context.Context) error
	warm   atomic.Bool // its test, if it runs one, is warm and on time
	played []played    // only play uses it
}

// A reporter is what the fleet needs of an [uplink.Uplink].
type reporter interface {
	Assignment() *wire.Assignment
	Now() time.Time
	Linked() int
	Decided() int64
	Prepare(wire.Report) (send func(), wait time.Duration)
	SendTo(rank int, report wire.Report)
}

type fleet struct {
	Config
	stage    *scenario.Stage
	schedule wire.Schedule
	owners   int // the links that each collector keeps
	logger   *slog.Logger
	dialer   dialer
	sent     *sentLog
	pollers  *pollers
	members  []*member
	feeders  []*feeder
	windows  recent[*world.Window]
	past     past
}

// Run hosts the collectors in this process until ctx ends. It calls ready once
// all of them are connected and reporting.
func Run(ctx context.Context, config Config, logger *slog.Logger, ready func()) error {
	f, err := load(config, logger)
	if err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	for _, m := range f.members {
		group.Go(func() error { return m.run(groupCtx) })
	}
	if len(f.feeders) > 0 {
		group.Go(func() error { return f.runReal(groupCtx) })
	}
	group.Go(func() error {
		if err := f.await(groupCtx, "get a first link", f.assigned); err != nil {
			return err
		}
		f.logger.Info("every collector has a link")
		if len(f.members) > 0 {
			group.Go(func() error { return f.play(groupCtx) })
		}
		if err := f.await(groupCtx, "connect", f.connected); err != nil {
			return err
		}
		if err := f.await(groupCtx, "warm up", f.warmed); err != nil {
			return err
		}
		if err := pace.Until(groupCtx, func() bool { return !slices.ContainsFunc(f.feeders, func(fd *feeder) bool { return !fd.warm.Load() }) }); err != nil {
			return err
		}
		ready()
		group.Go(func() error { return f.lose(groupCtx) })
		for _, m := range f.members {
			f.pester(groupCtx, group, m)
		}
		if f.ReconnectEvery > 0 {
			return f.reconnect(groupCtx)
		}
		return nil
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func load(config Config, logger *slog.Logger) (*fleet, error) {
	if err := config.CheckReal(); err != nil {
		return nil, err
	}
	stage, err := config.Scenario.Load(config.Dir, config.Scenario.Attack == liar.AllKnowing)
	if err != nil {
		return nil, err
	}
	cluster, err := folder.LoadCluster(folder.AggregatorDir(config.Dir, 0))
	if err != nil {
		return nil, err
	}
	ids, err := config.Span.of(stage.Epoch, config.ByCommittee)
	if err != nil {
		return nil, err
	}
	f := &fleet{
		Config: config, stage: stage, schedule: cluster.Schedule, owners: min(wire.Owners, len(cluster.Aggregators)),
		logger: logger, pollers: newPollers(stage.World, cluster.Schedule.Window),
	}
	for _, id := range ids {
		if f.isReal(id) {
			f.feeders = append(f.feeders, &feeder{fleet: f, id: id, dir: folder.CollectorDir(f.Dir, stage.Epoch.Collectors[id].Name)})
		}
	}
	ids = slices.DeleteFunc(slices.Clone(ids), f.isReal)
	f.members = make([]*member, len(ids))
	f.past.first = f.schedule.At(time.Now())
	if f.sent, err = newSentLog(config.LogDir, config.Span); err != nil {
		return nil, err
	}
	return f, inParallel(len(ids), func(i int) (err error) {
		f.members[i], err = f.enlist(ids[i], i == 0)
		return err
	})
}

// enlist prepares a member. One that logs is enough: thousands would all tell of the same outage.
func (f *fleet) enlist(id uint32, logs bool) (*member, error) {
	m := &member{id: id, name: f.stage.Epoch.Collectors[id].Name}
	own, err := folder.LoadCollector(folder.CollectorDir(f.Dir, m.name))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", m.name, err)
	}
	m.folder = own
	link := uplink.Config{Credentials: own.Credentials, Seeds: own.Addresses(), First: own.First, NoFacts: true}
	link.Dial = func(ctx context.Context, _, address string) (net.Conn, error) { return f.dialer.dial(ctx, id, address) }
	if logs {
		link.Logger = f.logger.With("collector", m.name)
	}
	link.Graph = func(line string, query wire.GraphQuery) wire.Graph { return f.graph(m, line, query) }
	if f.tests(m) {
		return m, f.equip(m, link)
	}
	link.Why = func(window int64, line string) []wire.Reason { return f.why(m, window, line) }
	up := uplink.New(link)
	up.SetAbout(wire.About{Version: "simulated"})
	m.uplink = up
	m.run = func(ctx context.Context) error {
		up.Run(ctx)
		return nil
	}
	return m, nil
}

// tests reports whether a member runs the real collector and its test.
func (f *fleet) tests(m *member) bool {
	ailment := f.stage.Ailment(m.id)
	return f.Scenario.Source == scenario.Metrics && !f.stage.Lying.Has(m.id) && ailment != scenario.Hung && ailment != scenario.BadUplink
}

func (*fleet) assigned(m *member) bool { return m.uplink.Assignment() != nil }

func (f *fleet) connected(m *member) bool { return m.uplink.Linked() >= f.owners }

func (f *fleet) warmed(m *member) bool { return !f.tests(m) || m.warm.Load() }

// await waits until each member has been seen to have done something.
func (f *fleet) await(ctx context.Context, what string, done func(*member) bool) error {
	waiting, logged := slices.Clone(f.members), time.Now()
	return pace.Until(ctx, func() bool {
		if waiting = slices.DeleteFunc(waiting, done); len(waiting) > 0 && time.Since(logged) > 15*time.Second {
			logged = time.Now()
			f.logger.Info("waiting for collectors to "+what, "collectors", len(waiting), "first", waiting[0].name)
		}
		return len(waiting) == 0
	})
}

// inParallel calls do for each number under n, on every core.
func inParallel(n int, do func(int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}
