package topology

import (
	"strconv"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestNumbersHoldAcrossPagesAndGrowth(t *testing.T) {
	var numbering Numbering
	const count = 3*namesPerPage + 7
	for range 2 {
		for want := range uint32(count) {
			name := strconv.Itoa(int(want))
			if got := must.Get(numbering.Number(name)); got != want || numbering.Name(got) != name {
				t.Fatalf("%q has number %d, which names %q", name, got, numbering.Name(got))
			}
		}
	}
	if numbering.Len() != count {
		t.Errorf("%d names, want %d", numbering.Len(), count)
	}
}
