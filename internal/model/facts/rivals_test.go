package facts

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

// Each amendment readdresses a line of one of many pages.
func TestEveryLeaseOfTheLatestAmendmentsIsFound(t *testing.T) {
	t.Parallel()
	random, table := rand.New(rand.NewPCG(1, 1)), (*Table)(nil)
	index, lines := NewIndex(table), random.Perm(20 * pageLines)[:60]
	lease := func(line, number int) []Edit {
		return []Edit{{Line: uint32(line), Patch: Patch{Address: new(must.Get(ParseAddress(fmt.Sprint("192.0.2.", 1+number))))}}}
	}
	for latest, line := range lines {
		table = must.Get(table.Amend(index, uint64(1+latest), slices.Values(lease(line, latest)))).Table
		for number, holder := range lines[:latest+1] {
			_, loser, found := table.FirstTaking(slices.Values(lease(20*pageLines, number)), latest+1-number, func(uint32) bool { return true })
			if !found || int(loser) != holder {
				t.Fatalf("lease %d of %d was not found", number, latest)
			}
		}
	}
}
