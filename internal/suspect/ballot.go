package suspect

import (
	"math"

	"github.com/quorvet/quorvet/internal/evidence"
)

// Levels of evidence besides the cut and evidence.Strong.
const (
	marked   evidence.P = 20 << 10 // p = 2^-20, about 1e-6
	flagrant evidence.P = 60 << 10 // p = 2^-60, about 1e-18
)

// A ballot is one report, by position/64.
type ballot []votes

// votes has the lines, out of 64, that reach each level of evidence, and those without data.
type votes struct{ listed, marked, strong, flagrant, noData uint64 }

// fill takes a report on so many lines, or nil.
func (b *ballot) fill(lines int, report *evidence.Report, cut evidence.P) {
	if *b = append((*b)[:0], make(ballot, (lines+63)/64)...); report == nil {
		return
	}
	words, positions, values := *b, report.Lines, report.P
	for len(positions) > 0 {
		line, taken := positions[0], 1
		if v := &words[line/64]; line%64 == 0 && len(positions) >= 64 && positions[63] == line+63 {
			v.fill((*[64]evidence.P)(values), cut)
			taken = 64
		} else {
			reaches := func(level evidence.P) uint64 { return uint64(one(values[0] >= level)) << (line % 64) }
			v.listed, v.marked = v.listed|reaches(cut), v.marked|reaches(marked)
			v.strong, v.flagrant = v.strong|reaches(evidence.Strong), v.flagrant|reaches(flagrant)
		}
		positions, values = positions[taken:], values[taken:]
	}
	for _, line := range report.NoData {
		words[line/64].noData |= 1 << (line % 64)
	}
}

// fill takes a value for every line. Most levels are reached by all of them or by none.
func (v *votes) fill(values *[64]evidence.P, cut evidence.P) {
	least, most := uint32(math.MaxUint16), uint32(0)
	for i := 0; i < len(values); i += 4 {
		a, b, c, d := uint32(values[i]), uint32(values[i+1]), uint32(values[i+2]), uint32(values[i+3])
		least, most = min(least, min(min(a, b), min(c, d))), max(most, max(max(a, b), max(c, d)))
	}
	reach := func(level evidence.P) (lines uint64) {
		if least >= uint32(level) {
			return math.MaxUint64
		}
		for i := 0; most >= uint32(level) && i < len(values); i++ {
			lines = lines>>1 | (uint64(level)-1-uint64(values[i]))&(1<<63)
		}
		return lines
	}
	v.listed, v.marked, v.strong, v.flagrant = reach(cut), reach(marked), reach(evidence.Strong), reach(flagrant)
}
