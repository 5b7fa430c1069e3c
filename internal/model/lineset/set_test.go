package lineset

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// drawRuns draws ascending ids that come in runs, some longer than a word.
func drawRuns(t *rapid.T) (ids []uint32) {
	next := uint32(0)
	for _, n := range rapid.SliceOfN(rapid.Uint32Max(200*200), 0, 60).Draw(t, "runs") {
		next += n / 200
		for range n % 200 {
			ids, next = append(ids, next), next+1
		}
	}
	return ids
}

func TestASetAgreesWithItsList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := drawRuns(t), drawRuns(t)
		x, y := SetOf(a...), SetOf(b...)
		for name, pair := range map[string][2][]uint32{
			"ids":     {x.IDs(), a},
			"union":   {x.Union(y).IDs(), slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))},
			"without": {x.Without(y).IDs(), Without(a, b)},
			"in":      {x.In(y.Word).IDs(), Without(a, Without(a, b))},
			"where":   {x.Where(y.Has).IDs(), Without(a, Without(a, b))},
		} {
			if !slices.Equal(pair[0], pair[1]) {
				t.Fatalf("%s: got %v, want %v", name, pair[0], pair[1])
			}
		}
		if x.Len() != len(a) || x.CountIn(y.Word) != len(a)-len(Without(a, b)) || !bytes.Equal(x.Append(nil), Append(nil, a)) {
			t.Fatal("its counts or its encoding differ")
		}
	})
}

func FuzzDecodeSet(f *testing.F) {
	f.Add(Append(nil, []uint32{1, 63, 64, 65, 900}))
	f.Add(append(Append(nil, []uint32{0, 1, 2}), 7))
	f.Add([]byte{3, 1, 9})
	f.Fuzz(func(t *testing.T, data []byte) {
		want, wantRest, wantErr := Decode(nil, data, 5000)
		got, rest, err := DecodeSet(data, 5000)
		if (err == nil) != (wantErr == nil) || !slices.Equal(got.IDs(), want) || !bytes.Equal(rest, wantRest) {
			t.Fatalf("got %v, %v; want %v, %v", got.IDs(), err, want, wantErr)
		}
	})
}
