package facts

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestScanningGivesTheSameRowsInAnyOrder(t *testing.T) {
	t.Parallel()
	random, draft := rand.New(rand.NewPCG(1, 2)), NewDraft()
	for line := range uint32(400) {
		if line/pageLines != 2 && random.IntN(4) > 0 {
			must.Do(draft.Put(line, Patch{Labels: []Label{{"note", strings.Repeat("x", random.IntN(300))}}}))
		}
	}
	table := draft.Table()
	scanning, line := table.Scanning(), uint32(0)
	for range 10_000 {
		if got, want := scanning.row(line), table.row(line); got != want {
			t.Fatalf("line %d has %v, want %v", line, got, want)
		}
		line = (line + [...]uint32{0, 1, 1, 1, 5, 70, 499}[random.IntN(7)]) % 500
	}
}
