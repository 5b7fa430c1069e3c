package detect

import (
	"math"
	"slices"
)

// networked is the most values that a network sorts.
const networked = 16

// sortValues sorts a window's values. On the usual few, a sorting network has no branch on the data, and beats the library's sort, which mispredicts half of them.
func sortValues(v []float64) {
	if len(v) < 2 {
		return
	}
	if len(v) > networked {
		slices.Sort(v)
		return
	}
	var keys [networked]int64
	for i, x := range v {
		keys[i] = ordered(int64(math.Float64bits(x)))
	}
	for _, pair := range networks[len(v)] {
		a, b := &keys[pair[0]%networked], &keys[pair[1]%networked]
		*a, *b = min(*a, *b), max(*a, *b)
	}
	for i := range v {
		v[i] = math.Float64frombits(uint64(ordered(keys[i])))
	}
}

// networks lists, for each number of values, the pairs of places to put in order. They are those of Batcher's odd-even merge sort.
var networks = func() (all [networked + 1][][2]uint8) {
	for n := range all {
		for merged := 1; merged < n; merged *= 2 {
			for apart := merged; apart > 0; apart /= 2 {
				for first := apart % merged; first+apart < n; first++ {
					if inTurn := (first-apart%merged)/apart%2 == 0; inTurn && first/(2*merged) == (first+apart)/(2*merged) {
						all[n] = append(all[n], [2]uint8{uint8(first), uint8(first + apart)})
					}
				}
			}
		}
	}
	return all
}()

// ordered maps a float's bits to an integer that sorts like the float, and back.
func ordered(bits int64) int64 { return bits ^ int64(uint64(bits>>63)>>1) }
