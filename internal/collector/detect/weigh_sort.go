package detect

import (
	"math"
	"slices"
)

// sortValues sorts a window's values. On the usual few, an insertion sort with
// no branch on the data beats the library's, which mispredicts half of them.
func sortValues(v []float64) {
	if len(v) > 16 {
		slices.Sort(v)
		return
	}
	var keys [16]int64
	for i, x := range v {
		key := ordered(int64(math.Float64bits(x)))
		for j, other := range keys[:i] {
			keys[j], key = min(other, key), max(other, key)
		}
		keys[i] = key
	}
	for i := range v {
		v[i] = math.Float64frombits(uint64(ordered(keys[i])))
	}
}

// ordered maps a float's bits to an integer that sorts like the float, and back.
func ordered(bits int64) int64 { return bits ^ int64(uint64(bits>>63)>>1) }
