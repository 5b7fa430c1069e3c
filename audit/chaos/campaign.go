package chaos

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/audit/check"
	"github.com/quorvet/quorvet/audit/variant"
)

// Build makes the programs of a run in dir, with the named mutant's patches if there is one.
func Build(dir, mutant string) (Config, error) {
	config := Config{Quorvet: filepath.Join(dir, "quorvet"), Recorder: filepath.Join(dir, "recorder")}
	if err := variant.Build(config.Quorvet, "cmd/quorvet", slices.Concat(variant.Rigged, variant.Mutants[mutant])); err != nil {
		return config, err
	}
	return config, variant.Build(config.Recorder, "audit", variant.SkewedCollectors)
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

// Traps holds, for each mutant, the act of an ordinary run that should expose it.
var Traps = map[string]string{"no-fsync": "blackout", "no-guard": "amnesia", "early-serve": "lone-leader"}

// wrongAnswers are the rules that a mutant must break to count as caught. A crash is not enough.
var wrongAnswers = []check.Rule{check.SameBytes, check.Latest, check.InOrder, check.Majority}

// Hunt runs a mutant, built by Build, through its trap. It returns the wrong answers that the checker found.
func Hunt(ctx context.Context, config Config, mutant string) ([]check.Violation, error) {
	config.Acts = slices.Repeat([]string{Traps[mutant]}, 6)
	result, err := Run(ctx, config)
	return slices.DeleteFunc(result.Violations, func(v check.Violation) bool { return !slices.Contains(wrongAnswers, v.Rule) }), err
}
