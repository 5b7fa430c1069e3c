package detect

import (
	"math"

	"gonum.org/v1/gonum/floats"
)

// Scores are counted in 16 bins an octave from a quarter up, straight from their IEEE bits.
const (
	bins     = 28 * 16
	binShift = 19
	firstBin = 0x3e800000 >> binShift
	maxScore = 1 << 27
)

// binOf returns a score's bin. Bin 0 also takes everything below it.
func binOf(z float32) int {
	return max(0, min(int(int32(math.Float32bits(z))>>binShift)-firstBin, bins-1))
}

// edgeOf returns the least score of a bin.
func edgeOf(bin int) float64 {
	return float64(math.Float32frombits(uint32(bin+firstBin) << binShift))
}

type histogram struct {
	Counts [bins]float64
	Total  float64
}

func (h *histogram) add(bin int) {
	h.Counts[bin]++
	h.Total++
}

func (h *histogram) halve() {
	h.Total = 0
	for bin, count := range h.Counts {
		if count /= 2; count < 0.1 {
			count = 0
		}
		h.Counts[bin] = count
		h.Total += count
	}
}

// atLeast returns, for each bin, the count in it and above it.
func (h *histogram) atLeast() (above [bins]float64) {
	sum := 0.0
	for bin := bins - 1; bin >= 0; bin-- {
		sum += h.Counts[bin]
		above[bin] = sum
	}
	return above
}

// events returns how many scores of counts that are mostly zero were not.
func (h *histogram) events() float64 { return floats.Sum(h.Counts[binOf(1):]) }
