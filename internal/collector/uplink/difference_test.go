package uplink

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestADifferenceIsAppliedAndOneInDoubtIsReplacedByTheWhole(t *testing.T) {
	scenario(t, func(c *cluster) { c.next = &wire.Duty{Epoch: 2, Lines: []string{"A", "B"}} }, func(t *testing.T, c *cluster) {
		answer := func(body []byte, fetches int, lines ...string) {
			t.Helper()
			c.locked(func() { c.revision, c.fetches, c.difference = c.revision+1, 0, body })
			time.Sleep(2 * wire.PingInterval)
			c.locked(func() {
				if got := c.uplink.Assignment(); got.Revision != c.revision || c.fetches != fetches || !slices.Equal(got.Next.Lines, lines) {
					t.Errorf("revision %d left %d with %q, after %d fetches", c.revision, got.Revision, got.Next.Lines, c.fetches)
				}
			})
		}
		swap := func(revision uint64) []byte {
			want := wire.Duty{Lines: []string{"B", "C"}}
			return must.Get(wire.EncodeDifference(&wire.Difference{
				Rest:    wire.Assignment{Duty: wire.Duty{Epoch: 1, Aggregators: c.order}, WindowMS: 10_000, Revision: revision, Next: &wire.Duty{Epoch: 2}},
				Changes: [2]*wire.ListChange{1: {Was: 2, Retired: []int{0}, Added: []wire.LineFacts{{Line: "C"}}, Names: want.NamesDigest(), Facts: want.FactsDigest()}},
			}))
		}
		answer(swap(2), 1, "B", "C")
		answer(swap(3), 2, "A", "B")
		answer([]byte("garbled"), 2, "A", "B")
	})
}
