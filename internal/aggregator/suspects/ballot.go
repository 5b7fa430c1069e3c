package suspects

import (
	"math"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// Levels of evidence besides the cut and fdr.Strong.
const (
	marked   fdr.P = 20 << 10 // p = 2^-20, about 1e-6
	flagrant       = fdr.Flagrant
)

// A ballot is one report, by position/64.
type ballot []votes

// votes has the lines, out of 64, that reach each level of evidence, and those without data.
type votes struct{ listed, marked, strong, flagrant, noData uint64 }

// fill takes a report on so many lines, or nil.
func (b *ballot) fill(lines int, report *fdr.Report, cut fdr.P) {
	if *b = append((*b)[:0], make(ballot, (lines+63)/64)...); report == nil {
		return
	}
	words, positions, values := *b, report.Lines, report.P
	for len(positions) > 0 {
		first, taken := positions[0], 64
		if first%64 == 0 && len(positions) >= 64 && positions[63] == first+63 {
			words[first/64] = allVotes((*[64]fdr.P)(values), cut)
		} else {
			words[first/64], taken = someVotes(positions, values, cut)
		}
		positions, values = positions[taken:], values[taken:]
	}
	for _, line := range report.NoData {
		words[line/64].noData |= 1 << (line % 64)
	}
}

// someVotes takes the first positions, as far as they share a word.
func someVotes(positions []uint32, values []fdr.P, cut fdr.P) (v votes, taken int) {
	for end := positions[0] | 63; taken < len(positions) && positions[taken] <= end; taken++ {
		bit, value := uint64(1)<<(positions[taken]%64), int64(values[taken])
		reaches := func(level fdr.P) uint64 { return bit &^ uint64((value-int64(level))>>63) }
		v.listed, v.marked = v.listed|reaches(cut), v.marked|reaches(marked)
		v.strong, v.flagrant = v.strong|reaches(fdr.Strong), v.flagrant|reaches(flagrant)
	}
	return v, taken
}

// allVotes takes a value for each line of a word. Most levels are reached by all of them or by none.
func allVotes(values *[64]fdr.P, cut fdr.P) votes {
	least, most := uint32(math.MaxUint16), uint32(0)
	for i := 0; i < len(values); i += 4 {
		a, b, c, d := uint32(values[i]), uint32(values[i+1]), uint32(values[i+2]), uint32(values[i+3])
		least, most = min(least, min(min(a, b), min(c, d))), max(most, max(max(a, b), max(c, d)))
	}
	reach := func(level fdr.P) (lines uint64) {
		if least >= uint32(level) {
			return math.MaxUint64
		}
		for i := 0; most >= uint32(level) && i < len(values); i++ {
			lines = lines>>1 | (uint64(level)-1-uint64(values[i]))&(1<<63)
		}
		return lines
	}
	return votes{listed: reach(cut), marked: reach(marked), strong: reach(fdr.Strong), flagrant: reach(flagrant)}
}
