//go:build integration && linux

package chaos

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func prepare(t *testing.T, mutant string) Config {
	t.Helper()
	dir, err := os.MkdirTemp("", "chaos")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { // A run in real time cannot be repeated, so a failure's record is all there is to go on.
		if t.Failed() {
			t.Log("the logs and the record are in", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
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
