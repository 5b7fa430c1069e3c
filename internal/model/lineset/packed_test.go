package lineset

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPackedSetsReadBackAndAreNeverMuchLonger(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var ids []uint32
		span := uint32(math.MaxInt32) >> random.IntN(31)
		for range random.IntN(300) {
			// Most are crowded at one end, so that some gaps are far above the mean.
			ids = append(ids, random.Uint32N(span)>>(random.IntN(2)*random.IntN(20)))
		}
		slices.Sort(ids)
		ids = slices.Compact(ids)
		data := append(AppendPacked([]byte("head"), ids), "tail"...)[4:]
		got, rest, err := DecodePacked(nil, data, math.MaxInt32)
		if err != nil || !slices.Equal(got, ids) || string(rest) != "tail" || len(data)-4 > len(Append(nil, ids))+1 {
			t.Fatalf("%v reads back from %d bytes as %v: %v", ids, len(data)-4, got, err)
		}
		for _, id := range append(ids, 0, random.Uint32N(span), span) {
			position, size, rest, err := FindPacked(data, id)
			if err != nil || position != slices.Index(ids, id) || size != len(ids) || string(rest) != "tail" {
				t.Fatalf("%d is found at %d of %d in %v: %v", id, position, size, ids, err)
			}
		}
	}
}

func TestScatteredLinesPackIntoUnderTwoBytesEach(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var ids []uint32
	for id := 0.0; len(ids) < 1000; id += 1 + 15_000*random.ExpFloat64() {
		ids = append(ids, uint32(id))
	}
	if size := len(AppendPacked(nil, ids)); size >= 2*len(ids) {
		t.Fatalf("they take %d bytes", size)
	}
}

func TestPackedFormatIsFixed(t *testing.T) {
	ids, want := []uint32{1, 3, 6, 8, 12, 14}, []byte{1, 6, 2, 0b0100_1010, 0b0101_0001}
	if got := AppendPacked(nil, ids); !bytes.Equal(got, want) {
		t.Fatalf("it is %08b", got)
	}
}

func FuzzDecodePacked(f *testing.F) {
	f.Add(AppendPacked(nil, []uint32{1, 3, 6, 8, 12, 14}))
	f.Add([]byte{32, 8, 1, 0})
	f.Add(appendDense(nil, []uint32{1, 7, 90}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _, _, _ = FindPacked(data, 7)
		ids, _, err := DecodePacked(nil, data, 1000)
		if err == nil && (!slices.IsSorted(ids) || len(ids) > 0 && ids[len(ids)-1] >= 1000) {
			t.Fatalf("it decodes as %v", ids)
		}
	})
}

func TestADenseScatteredSetIsABitmap(t *testing.T) {
	const span = 10_000
	random := rand.New(rand.NewPCG(7, 8))
	var ids []uint32
	for id := range uint32(span) {
		if random.IntN(2) == 0 {
			ids = append(ids, id)
		}
	}
	data := append(AppendPacked(nil, ids), "tail"...)
	got, rest, err := DecodePacked(nil, data, span)
	if err != nil || !slices.Equal(got, ids) || string(rest) != "tail" || data[0] != denseTag || len(data) > span/8+20 {
		t.Fatalf("%d bytes read back differently: %v", len(data), err)
	}
	for id := range uint32(span + 100) {
		if position, size, _, err := FindPacked(data, id); err != nil || position != slices.Index(ids, id) || size != len(ids) {
			t.Fatalf("%d is found at %d of %d: %v", id, position, size, err)
		}
	}
	if _, _, err := DecodePacked(nil, data, int(ids[len(ids)-1])); err == nil {
		t.Error("took a line out of range")
	}
}
