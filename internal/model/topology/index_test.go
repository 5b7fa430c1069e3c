package topology

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestALookupNeverWaitsForAnIndexThatGivesWay(t *testing.T) {
	const lines = 3*idsPerStep + 5
	stopped := errors.New("stopped")
	for stepsFirst := range 4 {
		v, steps := SyntheticInventory(lines), 0
		err := v.IndexNames(func() error {
			if steps++; steps <= stepsFirst {
				return nil
			}
			for line := range uint32(lines) {
				if id, found := v.Lookup("line-" + strconv.Itoa(int(line))); !found || id != line {
					t.Fatalf("after %d steps, line %d is found as %d: %t", stepsFirst, line, id, found)
				}
			}
			return stopped
		})
		if !errors.Is(err, stopped) || v.IndexNames(func() error { return stopped }) != nil {
			t.Errorf("after %d steps it ended with %v, or it gives way with nothing left to do", stepsFirst, err)
		}
	}
}

// Layers of all sizes begin at all ids, so that an id needs any number of a slot's bits.
func TestALookupFindsTheLatestIDInAnyLayer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	v, latest := new(Inventory), map[string]uint32{}
	for range 200 {
		next := v.Amend()
		for range random.IntN(1 << random.IntN(9)) {
			name := strconv.Itoa(random.IntN(5000))
			latest[name] = next.Issue(name)
		}
		v = next.Done()
		for number := range 5000 {
			name := strconv.Itoa(number)
			want, issued := latest[name]
			if id, found := v.Lookup(name); id != want || found != issued {
				t.Fatalf("among %d ids, %s is %d (%t), not %d (%t)", v.Len(), name, id, found, want, issued)
			}
		}
	}
}
