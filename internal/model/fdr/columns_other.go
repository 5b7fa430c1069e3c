//go:build !amd64

package fdr

func orderVectors(_, _ []P) (done int) { return 0 }

func countVectors(_ []uint16, _ []P, _ P) (done int) { return 0 }
