package wire

import (
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// The first byte of a report's values says how the rest are written.
const (
	// exactValues take two bytes each.
	exactValues = iota
	// coarseValues take one: an fdr.Coarse.
	coarseValues
	// usualValues are the commonest fdr.Coarse, a packed set of the indexes that have another, and theirs.
	// The dead lines of a storm all have the same, and so take no room.
	usualValues
)

var errFewValues = errors.New("fewer p-values than lines")

// appendValues picks the shortest way that loses nothing. Only a report that was coarsened has a choice.
func appendValues(dst []byte, values []fdr.P) []byte {
	start := len(dst)
	dst = slices.Grow(append(dst, coarseValues), len(values))
	var counts [256]int
	for _, p := range values {
		level, ok := p.Coarse()
		if !ok || level.P() != p {
			return appendExact(append(dst[:start], exactValues), values)
		}
		dst = append(dst, byte(level))
		counts[level]++
	}
	most := slices.Max(counts[:])
	if 2*most <= len(values) {
		return dst
	}
	usual := byte(slices.Index(counts[:], most))
	indexes, others := make([]uint32, 0, len(values)-most), make([]byte, 0, len(values)-most)
	for i, level := range dst[start+1:] {
		if level != usual {
			indexes, others = append(indexes, uint32(i)), append(others, level)
		}
	}
	return append(lineset.AppendPacked(append(dst[:start], usualValues, usual), indexes), others...)
}

func appendExact(dst []byte, values []fdr.P) []byte {
	for _, p := range values {
		dst = binary.LittleEndian.AppendUint16(dst, uint16(p))
	}
	return dst
}

// cutValues fills values from what appendValues wrote.
func cutValues(values []fdr.P, data []byte) (rest []byte, _ error) {
	if len(data) == 0 {
		return nil, errFewValues
	}
	switch data[0] {
	case exactValues:
		return cutExact(values, data[1:])
	case coarseValues:
		return cutCoarse(values, data[1:])
	case usualValues:
		return cutUsual(values, data[1:])
	}
	return nil, errors.New("p-values in an unknown form")
}

// cutExact is a plain copy on most processors, which matters in floods.
func cutExact(values []fdr.P, data []byte) (rest []byte, _ error) {
	if len(data) < 2*len(values) {
		return nil, errFewValues
	}
	if cpu.IsBigEndian {
		for i := range values {
			values[i] = fdr.P(binary.LittleEndian.Uint16(data[2*i:]))
		}
	} else {
		copy(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), 2*len(values)), data)
	}
	return data[2*len(values):], nil
}

// coarseP has each level's p-value, so that decoding has no branch.
var coarseP = func() (table [256]fdr.P) {
	for level := range table {
		table[level] = fdr.Coarse(level).P()
	}
	return table
}()

func cutCoarse(values []fdr.P, data []byte) (rest []byte, _ error) {
	if len(data) < len(values) {
		return nil, errFewValues
	}
	levels, rest := data[:len(values)], data[len(values):]
	for ; len(levels) >= 4; levels, values = levels[4:], values[4:] { // A loop of one at a time takes twice as long.
		*(*[4]fdr.P)(values) = [4]fdr.P{coarseP[levels[0]], coarseP[levels[1]], coarseP[levels[2]], coarseP[levels[3]]}
	}
	for i, level := range levels {
		values[i] = coarseP[level]
	}
	return rest, nil
}

func cutUsual(values []fdr.P, data []byte) (rest []byte, _ error) {
	if len(data) == 0 || len(values) == 0 {
		return nil, errFewValues
	}
	indexes, rest, err := lineset.DecodePacked(nil, data[1:], len(values))
	if err != nil || len(rest) < len(indexes) {
		return nil, errFewValues
	}
	values[0] = coarseP[data[0]]
	for filled := 1; filled < len(values); {
		filled += copy(values[filled:], values[:filled])
	}
	for i, index := range indexes {
		values[index] = coarseP[rest[i]]
	}
	return rest[len(indexes):], nil
}
