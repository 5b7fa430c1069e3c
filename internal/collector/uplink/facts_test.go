package uplink

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestFactsNeedNoFetchUnlessSomeWereMissed(t *testing.T) {
	scenario(t, func(c *cluster) { c.next = &wire.Duty{Epoch: 2, Lines: []string{"A", "B"}} }, func(t *testing.T, c *cluster) {
		tell := func(from, to uint64, address string, revision uint64, fetches int, addresses ...string) {
			t.Helper()
			c.locked(func() { c.revision, c.fetches = max(c.revision, to), 0 })
			c.tell("a", wire.Facts{From: from, To: to, Lines: []wire.LineFacts{{Line: "B", Address: address}}}.Frame())
			time.Sleep(2 * time.Second)
			c.locked(func() {
				if got := c.uplink.Assignment(); c.seen[len(c.seen)-1] != revision || c.fetches != fetches || !slices.Equal(got.Next.Addresses, addresses) {
					t.Errorf("facts %d to %d left revision %d with %q, after %d fetches", from, to, got.Revision, got.Next.Addresses, c.fetches)
				}
			})
		}
		first := c.uplink.Assignment()
		tell(1, 5, "192.0.2.5", 5, 0, "", "192.0.2.5")
		tell(1, 3, "192.0.2.3", 5, 0, "", "192.0.2.5")
		tell(3, 7, "192.0.2.7", 7, 0, "", "192.0.2.7")
		tell(8, 9, "192.0.2.9", 9, 1)
		if first.Next.Addresses != nil {
			t.Error("the shared assignment was changed")
		}
	})
}

func TestFactsOfAnySizeNeedNoFetch(t *testing.T) {
	lines := make([]string, 2*wire.MostPlainFacts)
	for i := range lines {
		lines[i] = fmt.Sprint("L", i)
	}
	scenario(t, func(c *cluster) { c.next = &wire.Duty{Epoch: 2, Lines: lines} }, func(t *testing.T, c *cluster) {
		random, want := rand.New(rand.NewPCG(1, 2)), make([]string, len(lines))
		for from := uint64(1); from < 20; from++ {
			told := wire.Facts{From: from, To: from + 1}
			for _, i := range random.Perm(len(lines))[random.IntN(len(lines)):] {
				want[i] = fmt.Sprint("192.0.2.", random.IntN(256))
				told.Lines = append(told.Lines, wire.LineFacts{Line: lines[i], Address: want[i]})
			}
			c.locked(func() { c.revision, c.fetches = told.To, 0 })
			c.tell("a", told.Frame())
			time.Sleep(2 * time.Second)
			c.locked(func() {
				if got := c.uplink.Assignment(); got.Revision != told.To || c.fetches != 0 || !slices.Equal(got.Next.Addresses, want) {
					t.Errorf("facts of %d lines left revision %d of %d with %q, after %d fetches", len(told.Lines), got.Revision, told.To, got.Next.Addresses, c.fetches)
				}
			})
		}
	})
}

// Its next Status may be a window away, and by then it has reported the old addresses as dead.
func TestACollectorThatIgnoresLargeFactsFetchesAtOnce(t *testing.T) {
	scenario(t, func(*cluster) {}, func(t *testing.T, c *cluster) {
		frames := bytes.NewBuffer(wire.Facts{From: 1, To: 2, Lines: make([]wire.LineFacts, wire.MostPlainFacts+1)}.Frame())
		if kind, _, err := wire.ReadFrame(frames, frames.Len()); err != nil || kind != wire.KindLargeFacts {
			t.Fatalf("the first frame is of kind %d: %v", kind, err)
		}
		time.Sleep(2 * wire.StatusDelay)
		c.locked(func() { c.revision = 2 })
		c.tell("a", frames.Bytes())
		time.Sleep(wire.StatusDelay / 2)
		if got := c.uplink.Assignment().Revision; got != 2 {
			t.Errorf("the collector has revision %d", got)
		}
	})
}
