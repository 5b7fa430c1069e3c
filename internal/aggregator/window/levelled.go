package window

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A view's lines and their levels are nearly all that the leader is sent in a storm, so a level takes only the bits that it needs.
// Its step is all but its last four bits, and those are its fine part. Nothing is lost in this form:
//
//	a packed set  the lines' positions
//	a plain set   the steps that occur
//	a plain set   the indexes of those steps in which some line has a fine part
//	a varint      how many lines are in such steps
//	bits          for each line, the index of its step, in as few bits as the last index needs
//	bits          the fine part of each of those lines
//
// Bits go from each byte's lowest on. A list with no line ends after its positions.
const (
	fineBits  = 4
	fineMask  = 1<<fineBits - 1
	stepCount = fdr.LogEs >> fineBits
	// stepRoom is the least power of two over stepCount. A table of that size needs no check of an index.
	stepRoom = 512
)

var errMalformedView = errors.New("malformed view")

// levelled is such a list, checked and cut into its parts.
type levelled struct {
	count              int
	positions          []byte
	indexes, fineParts []byte
	// steps has the highest level that a line of each step can have.
	steps []fdr.LogE
}

// listing is a list of lines with their levels, unpacked. Its memory is reused, since a storm's lists would take much.
type listing struct {
	positions []uint32
	levels    []fdr.LogE
	// bytes and packed are room for the work.
	bytes, packed []byte
}

var listings = sync.Pool{New: func() any { return new(listing) }}

// fill takes the lines of a merge.
func (l *listing) fill(lines []fdr.Candidate) {
	positions, levels := resized(l.positions, len(lines)), resized(l.levels, len(lines))
	for i, c := range lines {
		positions[i], levels[i] = c.Line, c.E.LogE()
	}
	l.positions, l.levels = positions, levels
}

func resized[T any](buffer []T, size int) []T { return slices.Grow(buffer[:0], size)[:size] }

func indexBits(steps int) uint { return uint(bits.Len(uint(steps - 1))) }

// appendTo encodes the list.
func (l *listing) appendTo(dst []byte) []byte {
	if dst = lineset.AppendPacked(dst, l.positions); len(l.levels) == 0 {
		return dst
	}
	var joined [stepRoom]fdr.LogE // the bits of each step's levels, and one more if it has any
	const occurs = 1 << 15
	for _, level := range l.levels {
		joined[level>>fineBits%stepRoom] |= level | occurs
	}
	var steps, fineSteps []uint32
	var indexOf [stepRoom]uint16
	var isFine [stepRoom]uint8
	for step, levels := range joined[:stepCount] {
		if levels&fineMask != 0 {
			fineSteps, isFine[step] = append(fineSteps, uint32(len(steps))), 1
		}
		if levels != 0 {
			indexOf[step], steps = uint16(len(steps)), append(steps, uint32(step))
		}
	}
	fineParts, fine := resized(l.bytes, len(l.levels)+1), 0
	for _, level := range l.levels { // A branch would be mispredicted.
		fineParts[fine] = byte(level & fineMask)
		fine += int(isFine[level>>fineBits%stepRoom])
	}
	l.bytes, fineParts[fine] = fineParts, 0
	dst = binary.AppendUvarint(lineset.Append(lineset.Append(dst, steps), fineSteps), uint64(fine))

	width := indexBits(len(steps))
	var waiting uint64
	var waitingBits uint
	for _, level := range l.levels {
		waiting |= uint64(indexOf[level>>fineBits%stepRoom]) << (waitingBits % 32)
		if waitingBits += width; waitingBits >= 32 {
			dst, waiting, waitingBits = binary.LittleEndian.AppendUint32(dst, uint32(waiting)), waiting>>32, waitingBits-32
		}
	}
	dst = binary.LittleEndian.AppendUint32(dst, uint32(waiting))[:len(dst)+int(waitingBits+7)/8]
	for i := 0; i < fine; i += 2 {
		dst = append(dst, fineParts[i]|fineParts[i+1]<<fineBits)
	}
	return dst
}

// cutLevelled reads a list of a committee with so many lines.
func cutLevelled(data []byte, lines int, scratch *listing) (l levelled, rest []byte, err error) {
	if scratch.positions, rest, err = lineset.DecodePacked(scratch.positions, data, lines); err != nil {
		return levelled{}, nil, err
	}
	if l.count, l.positions = len(scratch.positions), data[:len(data)-len(rest)]; l.count == 0 {
		return l, rest, nil
	}
	if scratch.positions, rest, err = lineset.Decode(scratch.positions, rest, stepCount); err != nil {
		return levelled{}, nil, err
	}
	l.steps = make([]fdr.LogE, len(scratch.positions))
	for i, step := range scratch.positions {
		l.steps[i] = fdr.LogE(step << fineBits)
	}
	if scratch.positions, rest, err = lineset.Decode(scratch.positions, rest, len(l.steps)); err != nil {
		return levelled{}, nil, err
	}
	for _, index := range scratch.positions {
		l.steps[index] |= fineMask
	}
	fine, n := binary.Uvarint(rest)
	if n <= 0 || fine > uint64(l.count) || len(l.steps) == 0 {
		return levelled{}, nil, errMalformedView
	}
	indexBytes, fineBytes := (l.count*int(indexBits(len(l.steps)))+7)/8, int(fine+1)/2
	if rest = rest[n:]; len(rest) < indexBytes+fineBytes {
		return levelled{}, nil, errMalformedView
	}
	l.indexes, l.fineParts = rest[:indexBytes], rest[indexBytes:][:fineBytes]
	return l, rest[indexBytes+fineBytes:], nil
}

func (l *levelled) len() int { return l.count }

// allReach reports whether it is plain, with no unpacking, that no line is under a level.
func (l *levelled) allReach(least fdr.LogE) bool {
	return l.count == 0 || l.steps[0]&^fineMask >= least
}

// unpack replaces what a listing has. Whatever bits cutLevelled has let through give valid levels.
func (l *levelled) unpack(into *listing, lines int) *listing {
	if into.levels = resized(into.levels, l.count); l.count == 0 {
		into.positions = into.positions[:0]
		return into
	}
	into.positions, _, _ = lineset.DecodePacked(into.positions, l.positions, lines) // cutLevelled has checked them.
	var steps [stepRoom]fdr.LogE
	copy(steps[:], l.steps)
	width := indexBits(len(l.steps))
	// The bytes are padded, so that the loops need not look for their end.
	into.bytes = append(append(into.bytes[:0], l.indexes...), make([]byte, 8)...)
	unpackSteps(into.levels, into.bytes, width, &steps)
	if len(l.fineParts) > 0 {
		into.bytes = resized(into.bytes, l.count+1)
		for i, pair := range l.fineParts {
			binary.LittleEndian.PutUint16(into.bytes[2*i:], uint16(pair&fineMask)|uint16(pair>>fineBits)<<8)
		}
		refine(into.levels, into.bytes)
	}
	return into
}

// unpackSteps gives each line the highest level of its step.
func unpackSteps(levels []fdr.LogE, indexes []byte, width uint, steps *[stepRoom]fdr.LogE) {
	width %= 16
	mask, at := uint64(1<<width-1)%stepRoom, uint(0)
	for ; len(levels) >= 4; levels, at = levels[4:], at+4*width {
		four := binary.LittleEndian.Uint64(indexes[at/8:]) >> (at % 8)
		levels[0], four = steps[four&mask], four>>width
		levels[1], four = steps[four&mask], four>>width
		levels[2], levels[3] = steps[four&mask], steps[four>>width&mask]
	}
	last := binary.LittleEndian.Uint64(indexes[at/8:]) >> (at % 8)
	for i := range levels {
		levels[i], last = steps[last&mask], last>>width
	}
}

// refine gives the next fine part to each level that has room for one. It has no branch to mispredict.
func refine(levels []fdr.LogE, fineParts []byte) {
	next := 0
	for i, highest := range levels {
		levels[i] = highest & (fdr.LogE(fineParts[next]) | ^fdr.LogE(fineMask))
		next += int(highest & 1)
	}
}
