package lineset

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func sets(limit uint32) *rapid.Generator[[]uint32] {
	return rapid.Map(rapid.SliceOf(rapid.Uint32Range(0, limit-1)), func(ids []uint32) []uint32 {
		slices.Sort(ids)
		return slices.Compact(ids)
	})
}

func TestRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.SampledFrom([]uint32{1, 30, 3500, 1 << 31}).Draw(t, "limit")
		ids := sets(limit).Draw(t, "ids")
		data := append(Append(nil, ids), 7)
		got, rest, err := Decode(nil, data, int(limit))
		if err != nil || !slices.Equal(got, ids) || !slices.Equal(rest, []byte{7}) {
			t.Fatalf("got %v, rest %v, %v", got, rest, err)
		}
		if len(ids) > 0 {
			if _, _, err := Decode(nil, data, int(ids[len(ids)-1])); err == nil {
				t.Fatal("took an id at the limit")
			}
		}
	})
}

func TestXorUndoesItself(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := sets(40).Draw(t, "a"), sets(40).Draw(t, "b")
		if got := Xor(Xor(a, b), b); !slices.Equal(got, a) {
			t.Fatalf("got %v", got)
		}
		if Disjoint(a, b) != (len(Xor(a, b)) == len(a)+len(b)) {
			t.Fatal("Disjoint and Xor disagree")
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(Append(nil, []uint32{0, 1, 2, 9, 400}))
	f.Add([]byte{2, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		ids, _, _ := Decode(nil, data, 500)
		for i, id := range ids {
			if id >= 500 || i > 0 && id <= ids[i-1] {
				t.Fatalf("not an ascending set under the limit: %v", ids)
			}
		}
	})
}
