// Package simulate fails a whole cluster in simulated time, under the audit's
// recorder, and has the record checked. A seed draws the cluster, its operators' work and its faults.
package simulate

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/check"
	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/audit/recorder"
	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The fleet is small, so that an hour takes little time.
const (
	collectors = 21
	perLine    = 7
	lines      = 1000

	// Window is the length of the simulated clusters' windows.
	Window = 10 * time.Second

	// slack is how far the cluster's time may be from the true time.
	slack = 250 * time.Millisecond
	// settleTimeout is how long a cluster may take to be whole again after an act.
	settleTimeout = time.Minute
)

// Config describes one run.
type Config struct {
	Seed uint64
	// Duration is for how much simulated time acts begin.
	Duration time.Duration
	// Acts, if named, are the only ones, and are played in turn, each at least once.
	Acts []string
	// Work, if named, is what the operators do. The default is drawn.
	Work string
	// With names the cluster's features.
	With []string
	// Dir gets the log and the record.
	Dir string
}

// run is used by one goroutine.
type run struct {
	*simcluster.Cluster
	Config
	ctx     context.Context
	random  *rand.Rand
	logger  *slog.Logger
	work    work
	network simnet.Conditions
	setup   record.Setup
	// witnesses draws whom to ask whether the cluster is whole. How often that is asked is no part of the plan.
	witnesses *rand.Rand
	// bans has the quarantines and releases that acts have made.
	bans []record.Change
	// attempts has the replicas to which operators are about to send changes.
	attempts chan int
	// rewiring is that of the recorder.
	rewiring chan struct{}

	// members are the replicas in the cluster, and voters those of them that vote. Mergers are no members.
	members, voters, mergers []int
	// spare may replace a voter. The record wants the replicas' indexes first, so a cluster that was founded with mergers has none.
	spare *simcluster.Aggregator
	// old has a disk that each aggregator once had.
	old map[int]*simcluster.Disk
	// spoiled counts the disks that this act has replaced.
	spoiled    int
	changes    int
	leader     int
	dark       darkness
	faults     record.Faults
	retired    record.Retirements
	violations []check.Violation
}

// Runner is simcluster.Run or simcluster.RunHere.
type Runner func(*testing.T, simcluster.Config, func(*testing.T, *simcluster.Cluster))

// Run makes one run, and passes what the checker found to judge.
func Run(t *testing.T, start Runner, config Config, judge func(*testing.T, check.Result)) {
	r := &run{Config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), old: map[int]*simcluster.Disk{}}
	log := must.Get(os.Create(filepath.Join(config.Dir, "log")))
	defer log.Close()
	r.logger = slog.New(slog.NewTextHandler(log, nil))
	cluster := simcluster.Config{
		Aggregators: draw(r, 5, 5, 7), Voters: 5, Collectors: collectors, PerLine: perLine, Lines: lines, Window: Window, Seed: config.Seed, Log: log,
		Network: draw(r, simnet.Conditions{RoundTrip: time.Millisecond}, simnet.Conditions{RoundTrip: 30 * time.Millisecond, Loss: 0.001}),
	}
	if r.work = draw(r, works...); config.Work != "" {
		r.work = works[slices.Index(Works(), config.Work)]
	}
	r.setup = record.Setup{Simulated: true, Lossless: cluster.Network.Loss == 0, Founded: r.rows(0, lines)}
	if r.has(withRegions) {
		r.setup.Vantages, cluster.CollectorsFile = vantages()
		cluster.LinesFile, cluster.PerLine = linesFile(r.setup.Founded), regionalPerLine
		r.work.config.LyingRegion = draw(r, "", regionName(r.random.IntN(len(collectorsOfRegion))))
	}
	if r.has(withSites) {
		cluster.Aggregators, cluster.Voters, cluster.Sites = votersOnSites, votersOnSites, sites
	}
	mergers := 0
	if r.has(WithMergers) {
		if mergers = r.mergerCount(cluster.Aggregators); !slices.Contains(r.Acts, "replace") {
			cluster.Mergers = draw(r, 0, mergers)
		}
	}
	start(t, cluster, func(t *testing.T, c *simcluster.Cluster) {
		r.Cluster, r.ctx, r.network, r.attempts, r.rewiring = c, t.Context(), cluster.Network, make(chan int), make(chan struct{}, 1)
		r.logger.Info("simulating", "seed", r.Seed, "aggregators", cluster.Aggregators, "mergers", mergers, "network", cluster.Network, "work", r.work.name,
			"with", r.With, "lying", r.work.config.LyingRegion)
		r.members, r.voters, r.mergers = r.Indexes()[:cluster.Aggregators], r.Indexes()[:cluster.Voters], r.Indexes()[cluster.Aggregators:]
		r.perform(mergers - cluster.Mergers)
		recorded, err := record.Load(r.recordDir())
		if err != nil {
			t.Fatal(err, r.violations)
		}
		r.supplement(recorded)
		result := check.Check(must.Get(record.Load(r.recordDir())), slack)
		result.Violations = append(result.Violations, r.violations...)
		judge(t, result)
	})
}

// supplement saves what no recorder saw, so that a kept record gets the same verdict. That is the
// acts' quarantines, and the reports that a lost packet held up on the way to their first owner.
func (r *run) supplement(recorded *record.Record) {
	out := must.Get(record.Create(filepath.Join(r.recordDir(), "simulator"+record.Extension), recorded.Header))
	for _, ban := range r.bans {
		out.Write(record.Event{Change: &ban})
	}
	losses := map[simnet.Flow][]simnet.Loss{}
	for _, loss := range r.Network.Losses() {
		losses[loss.Flow] = append(losses[loss.Flow], loss)
	}
	for _, report := range recorded.Reports {
		if len(report.Owners) == 0 {
			continue
		}
		flow := simnet.Flow{From: report.Collector, To: simcluster.Hosts(report.Owners[0])[0], Dialer: report.Collector}
		if slices.ContainsFunc(losses[flow], func(loss simnet.Loss) bool {
			return record.At(loss.Written) <= report.Sent.Add(r.network.RoundTrip) && report.Sent < record.At(loss.Arrived)
		}) {
			out.Write(record.Event{HeldUp: &record.Report{Collector: report.Collector, Window: report.Window, Sent: report.Sent}})
		}
	}
	out.Write(record.Event{Span: &record.Span{First: recorded.First, Last: recorded.Last}})
	must.Do(out.Close())
}

func draw[T any](r *run, from ...T) T { return from[r.random.IntN(len(from))] }

func (r *run) between(least, most time.Duration) time.Duration {
	return least + time.Duration(r.random.Int64N(int64(most-least)))
}

func (r *run) recordDir() string { return filepath.Join(r.Config.Dir, "record") }

func (r *run) perform(newMergers int) {
	deck := r.deck()
	if len(r.mergers) == 0 && slices.ContainsFunc(deck, func(a act) bool { return a.name == "replace" }) {
		r.spare = r.newSpare()
	}
	if r.has(WithMergers) {
		r.addMergers(newMergers)
		r.newSpare().Merger = true
	}
	stop := r.startRecorder()
	time.Sleep(30 * time.Second)
	r.witnesses = rand.New(rand.NewPCG(r.random.Uint64(), 0))
	for end, turn := time.Now().Add(r.Duration), 0; r.settle() && (turn < len(r.Acts) || time.Now().Before(end)); turn++ {
		if turn > 0 { // How much an act draws can depend on the scheduler. That must not change the next.
			r.random = rand.New(rand.NewPCG(r.Seed, uint64(turn)<<32))
		}
		next := deck[turn%len(deck)]
		if r.Acts == nil {
			next = draw(r, deck...)
		}
		r.logger.Info("act", "name", next.name, "leader", r.leader)
		next.play(r)
		time.Sleep(draw(r, 0, r.between(0, 20*time.Second), r.between(0, min(r.Duration/5, 4*time.Minute))))
	}
	time.Sleep(time.Minute)
	stop()
	must.Do(r.faults.Save(r.recordDir()))
	must.Do(r.retired.Save(r.recordDir()))
}

// startRecorder returns once the collectors are connected.
func (r *run) startRecorder() (stop func()) {
	config := r.work.config
	config.Dir, config.Out, config.Seed, config.Liars, config.Parts = r.Cluster.Dir, r.recordDir(), r.Seed, 0.1, 1
	config.Carrier, config.Revise, config.Alertmanager, config.Attempts = true, true, simcluster.AlertmanagerAddress, r.attempts
	config.Setup, config.Dead = r.setup, r.dark.dead
	config.Households, config.Ports = r.has(WithHouseholds), r.has(WithPorts)
	config.Edit, config.Rewiring = r.has(withEdits), r.rewiring
	config.Dial = func(host string) recorder.Dialer { return r.Network.Start(host).Dial }
	for _, a := range r.Aggregators {
		if a.Merger {
			config.Mergers = append(config.Mergers, a.Address)
		} else {
			config.Aggregators = append(config.Aggregators, a.Address)
		}
		if r.has(withSites) {
			config.Setup.Sites = append(config.Setup.Sites, r.siteOf(a.Index))
		}
	}
	ctx, cancel := context.WithCancel(r.ctx)
	ready, ended := make(chan struct{}), make(chan error, 1)
	go func() { ended <- recorder.Run(ctx, config, func() { close(ready) }) }()
	select {
	case <-ready:
	case err := <-ended:
		ended <- err
	}
	return func() {
		cancel()
		if err := <-ended; err != nil {
			r.violate(check.WholeRecord, "the recorder failed: %v", err)
		}
	}
}

// settle waits until every aggregator serves and one leads, and reports whether they do.
// It does not wait for windows, so faults also strike during a catch-up.
func (r *run) settle() bool {
	for began := time.Now(); time.Since(began) < settleTimeout; time.Sleep(time.Second) {
		for _, node := range r.everyone() {
			if a := r.Aggregators[node]; !a.Running() {
				r.violate(check.ProcessLives, "aggregator %d stopped by itself: %v", node, a.Err())
				a.Start()
			}
		}
		if leader, whole := r.whole(); whole {
			r.leader, r.spoiled = leader, 0
			return true
		}
	}
	r.violate(check.Recovers, "the cluster was not whole %v after its faults were undone", settleTimeout)
	return false
}

func (r *run) whole() (leader int, _ bool) {
	status, _ := r.Aggregators[r.members[r.witnesses.IntN(len(r.members))]].Status()
	return status.Leader, slices.Contains(r.members, status.Leader) && !slices.ContainsFunc(r.everyone(), func(node int) bool {
		row, _ := status.Aggregator(node)
		return !row.Serving
	})
}

// note lists a fault as starting now, and returns the function that lists its end.
func (r *run) note(name string, effect record.Effect, nodes, others []int) (ended func()) {
	r.logger.Info("fault", "name", name, "nodes", nodes, "others", others)
	end := r.faults.Begin(record.Fault{Name: name, Effect: effect, Nodes: nodes, Others: others}, r.leader)
	return func() {
		r.logger.Info("undone", "name", name, "nodes", nodes)
		end()
	}
}

func (r *run) violate(rule check.Rule, format string, args ...any) {
	detail := fmt.Sprintf("at %v: %s", record.At(time.Now()), fmt.Sprintf(format, args...))
	r.logger.Error(detail)
	r.violations = append(r.violations, check.Violation{Rule: rule, Detail: detail})
}
