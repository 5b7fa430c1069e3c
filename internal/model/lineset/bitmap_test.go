package lineset

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestABitmapOrdersIDsAsASortDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.IntRange(1, 300).Draw(t, "limit")
		ids := rapid.SliceOf(rapid.Uint32Max(uint32(limit-1))).Draw(t, "ids")
		set := NewBitmap(limit)
		set.Add(ids...)
		want := slices.Compact(slices.Sorted(slices.Values(ids)))
		if got := set.IDs(); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
		for position, id := range want {
			if got := set.Positions().Of(id); got != position {
				t.Fatalf("id %d is at %d, want %d", id, got, position)
			}
		}
	})
}
