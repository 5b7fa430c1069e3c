package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/audit/check"
	"github.com/quorvet/quorvet/audit/variant"
)

// Build makes the programs of a run in dir, with the named mutant's patches if there is one.
func Build(dir, mutant string) (Config, error) {
	config := programsIn(dir)
	if err := variant.Build(config.Quorvet, "cmd/quorvet", slices.Concat(variant.Rigged, variant.Mutants[mutant])); err != nil {
		return config, err
	}
	return config, variant.Build(config.Recorder, "audit", variant.SkewedCollectors)
}

// BuildOlder has the source tree of an earlier release make its own programs, in dir.
func BuildOlder(dir, tree string) (*Config, error) {
	cmd := exec.Command("go", "run", "-buildvcs=false", "./audit", "chaos", "--clusters=0", "--dir", dir)
	cmd.Dir = tree
	if output, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("building %s: %w\n%s", tree, err, output)
	}
	config := programsIn(dir)
	return &config, nil
}

func programsIn(dir string) Config {
	return Config{Quorvet: filepath.Join(dir, "quorvet"), Recorder: filepath.Join(dir, "recorder")}
}

// SideBySide makes so many runs at once, on successive seeds, in folders under config.Dir.
func SideBySide(ctx context.Context, config Config, clusters int) (total check.Result, err error) {
	results, errs := make([]check.Result, clusters), make([]error, clusters)
	name := func(i int) string { return fmt.Sprint("seed-", config.Seed+uint64(i)) }
	var runs sync.WaitGroup
	for i := range clusters {
		one := config
		one.Seed, one.Dir = config.Seed+uint64(i), filepath.Join(config.Dir, name(i))
		one.Vouch = config.Vouch && i%2 == 0 // The others end whole, for `quorvet verify`.
		runs.Go(func() { results[i], errs[i] = Run(ctx, one) })
	}
	runs.Wait()
	for i, result := range results {
		total.Add(name(i), result)
	}
	return total, errors.Join(errs...)
}

// A trap is where a mutant should be exposed: an ordinary act, or else a scenario. Only its rules count; a crash is not enough.
type trap struct {
	act, scenario string
	rules         []check.Rule
}

var wrongAnswers = []check.Rule{check.SameBytes, check.Latest, check.InOrder, check.Majority}

var traps = map[string]trap{
	"no-fsync":         {act: "blackout", rules: wrongAnswers},
	"no-guard":         {act: "amnesia", rules: wrongAnswers},
	"early-serve":      {act: "lone-leader", rules: wrongAnswers},
	"early-confirm":    {scenario: "clients", rules: []check.Rule{check.Confirmed}},
	"hides-ack":        {scenario: "clients", rules: []check.Rule{check.Confirmed}},
	"false-label":      {scenario: "late-epoch", rules: []check.Rule{check.TrueLabel}},
	"json-all-clear":   {scenario: "clients", rules: []check.Rule{check.BlindNamed}},
	"no-clock-warning": {scenario: "clients", rules: []check.Rule{check.ClockNamed}},
	"no-quarantine":    {scenario: "collectors", rules: []check.Rule{check.BlindNamed}},
	"decides-again":    {scenario: "restore", rules: []check.Rule{check.StaysLost}},
}

// Mutants returns the names of the mutants that scenarios expose, or of those that ordinary acts do.
func Mutants(ofScenarios bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(traps)), func(name string) bool { return (traps[name].scenario != "") != ofScenarios })
}

// Hunt runs a mutant, built by Build, through its trap. It returns the wrong answers that the checker found.
func Hunt(ctx context.Context, config Config, mutant string) ([]check.Violation, error) {
	trap := traps[mutant]
	if config.Scenario, config.hunting = trap.scenario, true; trap.act != "" {
		config.Acts = slices.Repeat([]string{trap.act}, 6)
	}
	result, err := Run(ctx, config)
	return slices.DeleteFunc(result.Violations, func(v check.Violation) bool { return !slices.Contains(trap.rules, v.Rule) }), err
}
