// Package chaos runs a cluster of real processes under a recorder, fails it in
// every way that the promises allow for, and has the record checked. It needs
// Linux, whose loopback has addresses to spare, and no privileges.
package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/audit/check"
	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/audit/rig"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
)

// The cluster is small and its windows are short, so that many fit on one machine.
const (
	aggregators = 5
	collectors  = 28
	perLine     = 7
	lines       = 1200
	window      = 500 * time.Millisecond

	// settleTimeout is how long a cluster may take to be whole again after an act.
	settleTimeout = 40 * time.Second
	// Slack is how far the cluster's time may be from this machine's.
	Slack = 250 * time.Millisecond
)

// Config describes one run.
type Config struct {
	// Quorvet is a rigged build, and Recorder a build of this program with skewed collectors.
	Quorvet, Recorder string
	// Dir gets the cluster, its logs and the record. It must be absent or empty.
	Dir string
	// Seed fixes the acts and their victims, though not the timing.
	Seed uint64
	// The run ends after Duration, or after Acts if they are named.
	Duration time.Duration
	Acts     []string
	// Vouch ends the run with a power cut from which one voter never returns.
	Vouch bool
	// Scenario, if named, adds its own acts to the ordinary ones.
	Scenario string
	// Older has the programs of an earlier release, for the scenario that upgrades from it.
	Older *Config
	// hunting says that the build is a mutant.
	hunting bool
}

// run is used by one goroutine.
type run struct {
	Config
	ctx     context.Context
	abort   context.CancelCauseFunc
	logger  *slog.Logger
	random  *rand.Rand
	network *network
	cluster *cluster.Cluster
	// reader is made anew when its token is.
	reader *client.Client
	// scenario is empty in an ordinary run.
	scenario scenario
	// public has the address of every aggregator, also of those that are yet to be added.
	public []string

	members    []int
	upgraded   bool
	leader     int
	oldTokens  []string
	skewed     bool
	changes    int
	spoiled    int // disks that are bad, or were made so in this act
	lost       []int
	faults     record.Faults
	retired    record.Retirements
	violations []check.Violation
}

// Run makes one run and checks it. An error means that it could not be made.
func Run(ctx context.Context, config Config) (check.Result, error) {
	r := &run{Config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), network: newNetwork(), scenario: scenarios[config.Scenario]}
	r.ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	if err := r.create(); err != nil {
		return check.Result{}, err
	}
	defer r.cluster.Close()
	r.reader = r.cluster.Reader()
	log, err := os.Create(r.cluster.LogPath("chaos"))
	if err != nil {
		return check.Result{}, err
	}
	defer log.Close()
	r.logger = slog.New(slog.NewTextHandler(log, nil))

	if err := r.perform(); err != nil {
		return check.Result{}, fmt.Errorf("%s: %w", r.Dir, err)
	}
	recorded, err := record.Load(r.recordDir())
	if err != nil {
		return check.Result{}, err
	}
	result := check.Check(recorded, Slack)
	result.Violations = append(result.Violations, r.violations...)
	if r.scenario.tested != nil && !r.scenario.tested(result) {
		result.Violations = append(result.Violations, check.Violation{Rule: check.WholeRecord, Detail: "the scenario did not come to what it is meant to test"})
	}
	return result, nil
}

func (r *run) create() (err error) {
	r.public = make([]string, aggregators+r.scenario.spares)
	private := make([]string, len(r.public))
	for node := range r.public {
		if node < aggregators {
			r.members = append(r.members, node)
		}
		if r.public[node], private[node], err = r.network.front(r.ctx, r.abort, node); err != nil {
			return err
		}
	}
	r.install() // In an upgrade, the earlier release makes the folders.
	r.cluster, err = cluster.Create(cluster.Config{
		Binary: r.program(), Dir: r.Dir, Cores: 2, Earlier: r.scenario.upgrades,
		Options: folder.Options{
			Inventory: topology.SyntheticInventory(lines), Collectors: placement.SyntheticCollectors(collectors),
			Aggregators: r.public[:aggregators], Window: window, PerLine: perLine,
		},
		Flags: func(node int) []string { return []string{"--listen", private[node]} },
	})
	return err
}

func (r *run) perform() error {
	all := r.except(nil)
	for _, node := range all {
		r.setSource(node)
	}
	if r.start(all); !r.settle() {
		return errors.Join(errors.New("the cluster did not start"), context.Cause(r.ctx))
	}
	if r.scenario.upgrades {
		r.upgrade()
	}
	restart := r.stop(all)
	for _, node := range all {
		r.must(r.keepCopy(node)) // These are the first old disks.
	}
	restart()
	r.faults = nil
	r.settle()
	for node := aggregators; node < len(r.public); node++ {
		r.note(absent, record.Down, []int{node}, nil)
	}
	recorders := r.startRecorders()
	r.note("collector-skew", record.None, nil, nil)
	if r.sleep(3 * time.Second); r.hunting {
		r.catchUp()
	}

	if r.playActs() && r.Vouch {
		r.neverReturn()
		r.settle()
	}
	r.sleep(4 * time.Second)
	if err := context.Cause(r.ctx); err != nil {
		return err
	}
	var stopping sync.WaitGroup
	for _, recorder := range recorders {
		stopping.Go(recorder.Stop)
	}
	stopping.Wait()
	r.verify()
	return errors.Join(r.faults.Save(r.recordDir()), r.retired.Save(r.recordDir()))
}

// playActs reports whether the cluster is whole at the end.
func (r *run) playActs() bool {
	if r.scenario.play != nil {
		return r.playScenario()
	}
	var deck []act
	for _, name := range r.Acts {
		deck = append(deck, acts[slices.Index(Acts(), name)])
	}
	for end := time.Now().Add(r.Duration); r.settle(); deck = deck[1:] {
		if r.Acts != nil && len(deck) == 0 || r.Acts == nil && time.Now().After(end) {
			return true
		}
		if len(deck) == 0 {
			deck = r.shuffle()
		}
		r.logger.Info("act", "name", deck[0].name, "leader", r.leader)
		deck[0].play(r)
	}
	return false
}

func (r *run) shuffle() (deck []act) {
	for _, a := range acts {
		deck = append(deck, slices.Repeat([]act{a}, a.cards)...)
	}
	r.random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	return deck
}

// verify wants the product's own comparison of the replicas to agree with the checker's.
func (r *run) verify() {
	if len(r.lost) > 0 {
		return // It rightly fails while a replica does not answer.
	}
	// The last reads may find a bit that was flipped long before. That replica cannot be verified until
	// it is repaired. A difference between replicas has another message, and fails at once.
	var output []byte
	var err error
	flipped := func(node int) bool { return bytes.Contains(output, []byte(r.public[node]+" was not verified")) }
	r.until(settleTimeout, func(context.Context) bool {
		output, err = r.cluster.Command("verify", r.Dir).CombinedOutput()
		return !slices.ContainsFunc(r.faults, func(f record.Fault) bool { return f.Name == corruptBlock && slices.ContainsFunc(f.Nodes, flipped) })
	})
	if err != nil {
		r.violate(check.Chain, "quorvet verify failed: %s", output)
	}
}

func (r *run) start(nodes []int) {
	r.install()
	for _, node := range nodes {
		r.must(r.cluster.Start(node))
	}
}

// setSource has a node dial from the address by which the proxies know it.
func (r *run) setSource(node int) {
	r.must(r.controls(node).Set(rig.Source, r.network.ip(aggregatorAt(node)).String()))
}

// must ends the run at a failure of the audit's own.
func (r *run) must(err error) {
	if err != nil {
		r.abort(err)
	}
}

func (r *run) violate(rule check.Rule, format string, args ...any) {
	detail := fmt.Sprintf("at %v: ", record.At(time.Now())) + fmt.Sprintf(format, args...)
	r.logger.Error(detail)
	r.violations = append(r.violations, check.Violation{Rule: rule, Detail: detail})
}

func (r *run) recordDir() string              { return filepath.Join(r.Dir, "record") }
func (r *run) controls(node int) rig.Controls { return rig.Of(folder.AggregatorDir(r.Dir, node)) }
func (r *run) data(node int) string           { return filepath.Join(folder.AggregatorDir(r.Dir, node), "data") }
func (r *run) store(node int) string          { return filepath.Join(r.data(node), "store") }
