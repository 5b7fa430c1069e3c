// Package demo joins the simulator's parts: it starts a local cluster and a
// fleet, disturbs them if asked, and scores what readers get.
package demo

import (
	"context"
	"crypto/sha256"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/chance"
	"github.com/quorvet/quorvet/internal/sim/child"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/sim/fleet"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/watch"
)

// startLimit bounds the start of the cluster and the fleet, at any size.
const startLimit = 10 * time.Minute

// mostNames is how many lines' names the fleet may hold, before a committee's members must share theirs. They take 10 GiB.
const mostNames = 100_000_000

type run struct {
	Config
	cluster *cluster.Cluster
	stage   *scenario.Stage
	fleet   []*child.Process
	// linking is how long the fleet took to be ready.
	linking time.Duration

	killedByHand atomic.Int32
}

// Run runs a demo to its last window. If ctx ends once scoring has begun, it
// returns the result so far. It leaves no process behind.
func Run(ctx context.Context, config Config) (*Result, error) {
	if err := config.check(); err != nil {
		return nil, err
	}
	r := &run{Config: config}
	if err := r.create(); err != nil {
		return nil, err
	}
	defer r.cluster.Close()
	running, stop := r.cluster.Supervise(ctx)
	defer stop()
	if err := r.start(running); err != nil {
		return nil, err
	}
	result, err := r.measure(running)
	if running.Err() != nil && ctx.Err() == nil {
		return nil, context.Cause(running)
	}
	return result, err
}

func (r *run) create() (err error) {
	key := placement.Key(sha256.Sum256(fmt.Append(nil, "demo ", r.Scenario.Seed)))
	files, err := openFileLimit()
	if err != nil {
		return err
	}
	mergers, err := r.mergersFor(files)
	if err != nil {
		return err
	}
	inventory, collectors, err := placement.SyntheticRegions(r.Lines, r.Collectors, r.Scenario.Regions)
	if err != nil {
		return err
	}
	r.cluster, err = cluster.Create(cluster.Config{
		Binary: r.Binary, Dir: r.Dir, Aggregators: r.Aggregators, Mergers: mergers, VotersFirst: mergers > 0, Sites: r.Sites, Cores: r.AggregatorCores, Pin: r.Pin, OnKill: r.revive,
		Options: folder.Options{
			Inventory: inventory, Collectors: collectors,
			Voters: r.Voters, Window: r.Window, PerLine: r.PerLine, Key: &key,
		},
	})
	return err
}

// revive starts an aggregator again that somebody has killed by hand.
func (r *run) revive(index int) {
	downtime := min(10*r.Window, 30*time.Second)
	r.killedByHand.Add(1)
	fmt.Fprintf(r.Progress, "Aggregator %d was killed. It starts again in %v.\n", index, downtime)
	time.AfterFunc(downtime, func() {
		if r.cluster.Start(index) == nil { // It fails if the demo is over, or has restarted it already.
			fmt.Fprintf(r.Progress, "Aggregator %d is back, as process %d.\n", index, r.cluster.Aggregator(index).ID())
		}
	})
}

func (r *run) start(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, startLimit+r.hosted().WarmUp(r.Window))
	defer cancel()
	if err := r.cluster.StartAll(); err != nil {
		return err
	}
	if r.stage, err = r.Scenario.Load(r.cluster.Dir, true); err != nil {
		return err
	}
	fmt.Fprintf(r.Progress, "Starting a cluster of %d, and %d collectors for %d lines, %d collectors a line. %d collectors lie (%s).\n",
		len(r.cluster.Aggregators), r.Collectors, r.Lines, r.stage.Epoch.Rule.PerLine, r.stage.Lying.Count(), r.Scenario.Attack)
	if mergers := len(r.cluster.Aggregators.Mergers()); mergers > 0 {
		fmt.Fprintf(r.Progress, "Mergers among its aggregators, numbered last: %d.\n", mergers)
	}
	if r.Real {
		fmt.Fprintf(r.Progress, "The honest ones are real processes, which warm up for %v.\n", r.hosted().WarmUp(r.Window))
	}
	r.warnOfOverload()
	if _, err := r.cluster.Ready(ctx); err != nil {
		return err
	}
	hosted := r.hosted()
	hosted.Dir, hosted.ByCommittee = r.cluster.Dir, r.Lines*r.stage.Epoch.Rule.PerLine > mostNames
	began := time.Now()
	if r.fleet, err = fleet.Spawn(ctx, r.cluster, hosted, r.PerProcess); err != nil {
		return err
	}
	r.linking = time.Since(began)
	return r.announce()
}

// announce says where the running demo can be looked at, and for how long.
func (r *run) announce() error {
	operator, err := r.cluster.Access(principal.Operator)
	if err != nil {
		return err
	}
	var processes []int
	for index := range r.cluster.Aggregators {
		processes = append(processes, r.cluster.Aggregator(index).ID())
	}
	length := "until Ctrl-C"
	if r.Windows > 0 {
		length = fmt.Sprintf("for %d windows of %v. To keep the console up, add --windows 0", r.Windows, r.Window)
	}
	fmt.Fprintf(r.Progress, `Console  https://%s/#token=%s
         The link signs you in. Expect a warning: the demo signs its own certificates.
Folder   %s
Failover Kill an aggregator to try one. Their processes are %v.
It runs %s.

`, operator.Addresses[0], operator.Token, r.cluster.Dir, processes, length)
	return nil
}

// warnOfOverload speaks up if the collectors' tests alone would fill this machine.
func (r *run) warnOfOverload() {
	const perTest = time.Microsecond // one line, one collector, one window
	cores := float64(r.Lines*r.stage.Epoch.Rule.PerLine) * float64(perTest) / float64(r.Window)
	if r.Scenario.Source == scenario.Metrics && cores > 0.75*float64(runtime.NumCPU()) {
		fmt.Fprintf(r.Progress, "The collectors' tests need about %.0f cores. Try --source p-values, or a longer --window.\n", cores)
	}
}

func (r *run) measure(ctx context.Context) (*Result, error) {
	access, err := r.cluster.Access(principal.Reader)
	if err != nil {
		return nil, err
	}
	killer := newKiller(r.cluster, r.Config)
	watcher, err := watch.New(ctx, watch.Config{
		Client: access, Schedule: r.cluster.Schedule, Stage: r.stage, Windows: r.Windows,
		Readers: r.Readers, RecordReaders: r.RecordReaders, Form: r.Form, OnRead: killer.observe, OnWindow: r.OnWindow,
	})
	if err != nil {
		return nil, err
	}
	defer watcher.Close()
	operator, err := r.operator()
	if err != nil {
		return nil, err
	}
	defer operator.Close()
	editor := &editor{cluster: operator, inventory: r.stage.Epoch.Inventory, key: chance.Key(r.Scenario.Seed).Named("edits")}

	before := r.sample()
	following, done := context.WithCancel(ctx)
	defer done()
	group, following := errgroup.WithContext(following)
	group.Go(func() error { return killer.run(following, watcher.From(), r.Windows) })
	group.Go(func() error { return editor.run(following, r.AddressChanges, r.NewLines) })
	group.Go(func() error {
		defer done()
		return watcher.Follow(following)
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	after := r.sample()
	watcher.Compare(ctx)
	scored := watcher.Result()
	result := r.result(scored, killer.failovers(scored.Rows), before, after)
	result.Edits = editor.result()
	return result, nil
}

func (r *run) operator() (*client.Client, error) {
	access, err := r.cluster.Access(principal.Operator)
	if err != nil {
		return nil, err
	}
	return client.New(access)
}
