package detect

import (
	"slices"
	"testing"
)

// A network that sorts every list of zeros and ones sorts any list.
func TestNetworksSort(t *testing.T) {
	for size := range networked + 1 {
		values := make([]float64, size)
		for pattern := range 1 << size {
			for i := range values {
				values[i] = float64(pattern>>i&1) - 0.5
			}
			if sortValues(values); !slices.IsSorted(values) {
				t.Fatalf("%b gives %v", pattern, values)
			}
		}
	}
}
