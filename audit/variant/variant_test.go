package variant

import (
	"path"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestPatchesStillFitTheProduct(t *testing.T) {
	for name, patches := range Mutants {
		if _, err := Apply(slices.Concat(Rigged, SkewedCollectors, patches)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestEachMutantCompiles(t *testing.T) {
	lengthy.Test(t)
	for name, patches := range Mutants {
		if err := Build(filepath.Join(t.TempDir(), name), path.Dir(patches[0].File), patches); err != nil {
			t.Error(err)
		}
	}
}
