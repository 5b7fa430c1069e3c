package lineset

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestARangeIsItsIDs(t *testing.T) {
	const limit = 320
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() (from, to uint32) {
		from = random.Uint32N(limit + 1)
		return from, from + random.Uint32N(limit+1-from)
	}
	for range 2000 {
		got, want := NewBitmap(limit), NewBitmap(limit)
		for range 2 {
			from, to := draw()
			got.AddRange(from, to)
			for id := from; id < to; id++ {
				want.Add(id)
			}
		}
		from, to := draw()
		inside := slices.DeleteFunc(want.IDs(), func(id uint32) bool { return id < from || id >= to })
		if !slices.Equal(got, want) || got.CountRange(from, to) != len(inside) {
			t.Fatalf("got %x, with %d from %d to %d; want %x, with %d", got, got.CountRange(from, to), from, to, want, len(inside))
		}
	}
}
