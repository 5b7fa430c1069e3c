package variant

import (
	"slices"
	"testing"
)

func TestPatchesStillFitTheProduct(t *testing.T) {
	for name, patches := range Mutants {
		if _, err := Apply(slices.Concat(Rigged, SkewedCollectors, patches)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
