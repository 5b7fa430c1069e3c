package lineset

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestABitmapIsPackedAsItsListIs(t *testing.T) {
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 5))
		limit := []int{0, 1, 64, 1280, 9000, 64_000}[seed%6]
		meanRun, meanGap := 1<<random.IntN(18), 1<<random.IntN(12)
		set := NewBitmap(limit + 64*random.IntN(2))
		for id := random.IntN(meanGap); id < limit; id += random.IntN(2 * meanGap) {
			for end := min(limit, id+1+random.IntN(meanRun)); id < end; id++ {
				set.Add(uint32(id))
			}
		}
		if got, want := set.AppendPacked([]byte{7}), AppendPacked([]byte{7}, set.IDs()); !bytes.Equal(got, want) {
			t.Fatalf("seed %d: got %d bytes, want %d, or others", seed, len(got), len(want))
		}
	}
}
