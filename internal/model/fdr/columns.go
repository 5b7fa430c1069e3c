package fdr

// The merge's two passes over whole columns. A processor's vector unit takes
// as much of a column as it can, and the loops here take the rest.

// order leaves the weaker of each row's two p-values in weak.
func order(weak, strong []P) {
	done := orderVectors(weak, strong[:len(weak)])
	orderScalars(weak[done:], strong[done:])
}

// countAtLeast adds one to the count of each row whose p-value is at least as strong as least.
func countAtLeast(counts []uint16, column []P, least P) {
	done := countVectors(counts, column[:len(counts)], least)
	countScalars(counts[done:], column[done:], least)
}

func orderScalars(weak, strong []P) {
	strong = strong[:len(weak)]
	for i, a := range weak {
		weak[i], strong[i] = min(a, strong[i]), max(a, strong[i])
	}
}

func countScalars(counts []uint16, column []P, least P) {
	for i, p := range column[:len(counts)] {
		counts[i] += atLeast(p, least)
	}
}

// atLeast returns 1 or 0, with no branch.
func atLeast(p, least P) uint16 { return uint16(uint32(int32(least)-1-int32(p)) >> 31) }
