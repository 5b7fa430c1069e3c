package fdr

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestColumnsMatchPlainLoops(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 9))
	for rows := range 100 {
		least := pick(rng, 0, 1, 32767, 32768, Strong, 65535)
		draw := func() P { return pick(rng, 0, 65535, least-1, least, least+1, P(rng.Uint32())) }
		// One more row on each side shows a write out of bounds.
		a, b, counts := make([]P, rows+2), make([]P, rows+2), make([]uint16, rows+2)
		for i := range a {
			a[i], b[i], counts[i] = draw(), draw(), uint16(rng.IntN(255))
		}
		wantA, wantB, wantCounts := slices.Clone(a), slices.Clone(b), slices.Clone(counts)
		for i := 1; i <= rows; i++ {
			if a[i] >= least {
				wantCounts[i]++
			}
			if a[i] > b[i] {
				wantA[i], wantB[i] = b[i], a[i]
			}
		}
		countAtLeast(counts[1:rows+1], a[1:], least)
		order(a[1:rows+1], b[1:])
		if !slices.Equal(a, wantA) || !slices.Equal(b, wantB) || !slices.Equal(counts, wantCounts) {
			t.Fatalf("%d rows, least %d: got %v, %v and %v", rows, least, a, b, counts)
		}
	}
}
