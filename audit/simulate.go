package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/audit/check"
	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simulate"
	"github.com/quorvet/quorvet/audit/variant"
)

const resultFile = "result.json"

type simulateCommand struct {
	Place place         `embed:""`
	Hours float64       `default:"1" help:"How much simulated time to cover, with one seed after another."`
	Each  time.Duration `default:"30m" help:"How much of it each seed covers."`
	Jobs  int           `default:"4" help:"How many run side by side, on one core each."`
	Acts  []string      `enum:"${simulated_acts}" placeholder:"NAME" help:"Play just these, in turn, from: ${simulated_acts}."`
	Work  string        `enum:",${works}" default:"" placeholder:"NAME" help:"What the operators do, from: ${works}. Each seed draws one by default."`
	With  []string      `enum:"none,${features}" placeholder:"NAME" help:"What the clusters have: none, or any of ${features}. By default each seed draws its own."`
}

// features returns those that were named, or else each in two seeds of three, but for those that must be named.
func (c simulateCommand) features(seed uint64) []string {
	if c.With != nil {
		return c.With
	}
	random := rand.New(rand.NewPCG(seed, 1))
	return slices.DeleteFunc(simulate.Features(), func(feature string) bool {
		return slices.Contains([]string{simulate.WithMergers, simulate.WithHouseholds, simulate.WithPorts}, feature) || random.IntN(3) == 0
	})
}

func (c simulateCommand) Run(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return c.Place.within(func(p place) error {
		began := time.Now()
		total, err := c.run(ctx, self, p)
		fmt.Printf("simulated %.1f hours in %v\n", (time.Duration(total.Windows) * simulate.Window).Hours(), time.Since(began).Round(time.Second))
		return verdict(os.Stdout, total, 3, cmp.Or(err, ctx.Err()))
	})
}

// run has a build of this program play one seed after another. It keeps the folders of those that fail.
func (c simulateCommand) run(ctx context.Context, program string, p place) (total check.Result, _ error) {
	var (
		mu   sync.Mutex
		runs errgroup.Group
	)
	runs.SetLimit(c.Jobs)
	for seed := p.Seed; seed < p.Seed+uint64(math.Ceil(c.Hours/c.Each.Hours())) && ctx.Err() == nil; seed++ {
		name := fmt.Sprint("seed-", seed)
		config := simulate.Config{Seed: seed, Duration: c.Each, Acts: c.Acts, Work: c.Work, With: c.features(seed), Dir: filepath.Join(p.Dir, name)}
		runs.Go(func() error {
			result, err := simulateApart(ctx, program, config)
			mu.Lock()
			defer mu.Unlock()
			if total.Add(name, result); err != nil || len(result.Violations) > 0 {
				fmt.Fprintf(os.Stderr, "%s: %s\n", config.Dir, result.Broken())
				return err
			}
			return os.RemoveAll(config.Dir)
		})
	}
	err := runs.Wait()
	return total, err
}

// simulatedTraps say where mutants should be exposed, and by which rule.
var simulatedTraps = map[string]struct {
	simulateCommand
	rule check.Rule
}{
	"no-undecided":      {simulateCommand{Hours: 0.5, Acts: []string{"one"}}, check.BlindNamed},
	"minority-off":      {simulateCommand{Hours: 0.25, Acts: []string{"one"}, With: []string{simulate.WithHouseholds}}, check.NotInvented},
	"off-is-healthy":    {simulateCommand{Hours: 0.25, Acts: []string{"one"}, With: []string{simulate.WithHouseholds}}, check.BlindNamed},
	"off-is-blind":      {simulateCommand{Hours: 0.25, Acts: []string{"one"}, With: []string{simulate.WithHouseholds}}, check.NotBlinded},
	"minority-place":    {simulateCommand{Hours: 0.25, Acts: []string{"one"}, With: []string{simulate.WithPorts}}, check.NotInvented},
	"no-dead-places":    {simulateCommand{Hours: 0.5, Acts: []string{"one"}, With: []string{simulate.WithPorts}}, check.NotHidden},
	"no-late-alerts":    {simulateCommand{Hours: 0.5, Acts: []string{"one"}}, check.NotHidden},
	"waits-for-all":     {simulateCommand{Hours: 0.5, Acts: []string{"inventory"}}, check.NotHeld},
	"waits-for-backlog": {simulateCommand{Hours: 0.5, Acts: []string{"majority"}}, check.NotHeld},
	"no-backlog":        {simulateCommand{Hours: 0.5, Acts: []string{"majority"}}, check.NotHidden},
	"no-late-ranking":   {simulateCommand{Hours: 1, Acts: []string{"majority"}}, check.WeakFound},
	"unguarded":         {simulateCommand{Hours: 2, Acts: []string{"ambush"}, Work: "settings"}, check.NotUndone},
}

// huntSimulated fails unless the checker catches every mutant that has a trap in simulated time.
func huntSimulated(ctx context.Context, p place) (failures error) {
	for _, mutant := range slices.Sorted(maps.Keys(simulatedTraps)) {
		trap, own := simulatedTraps[mutant], place{Dir: filepath.Join(p.Dir, mutant), Seed: p.Seed}
		program := filepath.Join(own.Dir, "audit")
		if err := variant.Build(program, "audit", variant.Mutants[mutant]); err != nil {
			return err
		}
		trap.Each, trap.Jobs, trap.With = 15*time.Minute, 4, append(trap.With, "none")
		result, err := trap.run(ctx, program, own)
		found := slices.DeleteFunc(result.Violations, func(v check.Violation) bool { return v.Rule != trap.rule })
		failures = errors.Join(failures, caught(mutant, found, err))
	}
	return failures
}

// simulateApart makes one run in a process of its own. One that crashes or hangs leaves its goroutines in the file "output".
func simulateApart(ctx context.Context, program string, config simulate.Config) (result check.Result, err error) {
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return result, err
	}
	argument, _ := json.Marshal(config) // It has only numbers and strings.
	running, cancel := context.WithTimeout(ctx, 5*time.Minute+config.Duration/3)
	defer cancel()
	cmd := exec.CommandContext(running, program, "simulate-one", string(argument))
	cmd.Env, cmd.Cancel = simcluster.Environment(), func() error { return cmd.Process.Signal(syscall.SIGQUIT) }
	output, failure := cmd.CombinedOutput()
	if text, err := os.ReadFile(filepath.Join(config.Dir, resultFile)); err == nil {
		failure = errors.Join(failure, json.Unmarshal(text, &result))
	}
	if failure == nil || ctx.Err() != nil {
		return result, ctx.Err()
	}
	first, _, _ := strings.Cut(string(output), "\n")
	result.Violations = append(result.Violations, check.Violation{Rule: check.ProcessLives, Detail: fmt.Sprintf("%v: %s", failure, first)})
	return result, os.WriteFile(filepath.Join(config.Dir, "output"), output, 0o644)
}

type simulateOneCommand struct {
	Config string `arg:"" help:"The run, as JSON."`
}

// Run never returns. Simulated time is to be had only inside a test.
func (c simulateOneCommand) Run() error {
	var config simulate.Config
	if err := json.Unmarshal([]byte(c.Config), &config); err != nil {
		return err
	}
	os.Args = os.Args[:1]
	testing.Main(func(_, _ string) (bool, error) { return true, nil }, []testing.InternalTest{{Name: "simulate", F: func(t *testing.T) {
		simulate.Run(t, simcluster.RunHere, config, func(t *testing.T, result check.Result) {
			text, _ := json.Marshal(result) // It has only finite numbers and strings.
			if err := os.WriteFile(filepath.Join(config.Dir, resultFile), text, 0o644); err != nil {
				t.Fatal(err)
			}
		})
	}}}, nil, nil)
	return nil
}
