//go:build integration && linux

package chaos

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/audit/keep"
)

func prepare(t *testing.T, mutant string) Config {
	t.Helper()
	dir := keep.OnFailure(t)
	config, err := Build(dir, mutant)
	if err != nil {
		t.Fatal(err)
	}
	config.Dir, config.Seed = filepath.Join(dir, "run"), 1
	return config
}

func TestEveryActKeepsThePromises(t *testing.T) {
	t.Parallel()
	config := prepare(t, "")
	config.Acts, config.Vouch = append([]string{"inventory"}, Acts()...), true
	result, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	var report strings.Builder
	result.Print(&report, 10)
	t.Log("\n" + report.String())
	if len(result.Violations) > 0 || result.ClearFaults == 0 || result.BlindLines == 0 {
		t.Error("a promise was broken, or was not put to the test")
	}
}

func TestTheCheckerCatchesEachMutant(t *testing.T) {
	t.Parallel()
	for _, mutant := range Mutants(false) {
		t.Run(mutant, func(t *testing.T) {
			t.Parallel()
			if found, err := Hunt(t.Context(), prepare(t, mutant), mutant); err != nil || len(found) == 0 {
				t.Errorf("not caught: %v", err)
			}
		})
	}
}
