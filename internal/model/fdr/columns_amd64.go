package fdr

import "golang.org/x/sys/cpu"

// vectorRows returns how many of so many rows fill whole AVX2 registers.
func vectorRows(rows int) int {
	if !cpu.X86.HasAVX2 {
		return 0
	}
	return rows &^ 15
}

func orderVectors(weak, strong []P) (done int) {
	if done = vectorRows(len(weak)); done > 0 {
		orderAVX2(&weak[0], &strong[0], done)
	}
	return done
}

func countVectors(counts []uint16, column []P, least P) (done int) {
	if done = vectorRows(len(counts)); done > 0 {
		countAVX2(&counts[0], &column[0], done, least)
	}
	return done
}

//go:noescape
func orderAVX2(weak, strong *P, rows int)

//go:noescape
func countAVX2(counts *uint16, column *P, rows int, least P)
