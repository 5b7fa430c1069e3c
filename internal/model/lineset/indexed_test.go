package lineset

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAnIndexedSetReadsAsItsListInEveryPackedForm(t *testing.T) {
	const limit = 20_000
	random, forms := rand.New(rand.NewPCG(6, 2)), map[byte]bool{}
	for _, share := range []float64{0, 0.0005, 0.02, 0.5, 0.99, 1} {
		var ids []uint32
		for id := range uint32(limit) {
			if random.Float64() < share {
				ids = append(ids, id)
			}
		}
		packed := append(AppendPacked(nil, ids), 7)
		forms[packed[0]] = true
		set, rest, err := DecodePackedSet(packed, limit)
		if err != nil || !slices.Equal(set.IDs(), ids) || !slices.Equal(rest, []byte{7}) {
			t.Fatalf("a share of %v reads as %d of %d ids, and %v: %v", share, set.Len(), len(ids), rest, err)
		}
		indexed := set.Indexed()
		for position, id := range ids {
			if got := indexed.At(position); got != id {
				t.Fatalf("at a share of %v, id number %d is %d, not %d", share, position, got, id)
			}
		}
		if len(ids) == 0 {
			continue
		}
		if _, _, err := DecodePackedSet(packed, int(ids[len(ids)-1])); err == nil {
			t.Errorf("at a share of %v, an id at the limit is taken", share)
		}
		if _, _, err := DecodePackedSet(packed[:len(packed)-2], limit); err == nil {
			t.Errorf("at a share of %v, a set that is cut short is taken", share)
		}
	}
	if !forms[0] || !forms[denseTag] || len(forms) < 3 {
		t.Errorf("only these forms were tried: %v", forms)
	}
}
