package wire

import (
	"encoding/binary"
	"errors"
	"iter"
	"math/bits"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Alerts ascend by line, and are encoded in one of two forms. The exact one is a packed set of their lines, and a byte of strength for each.
// The graded one is for a storm, in which those bytes would be nearly all that the log and the readers are sent:
//
//	gradedTag
//	a packed set  the lines
//	a byte        the number of grades
//	a byte each   their strengths
//	bits          each line's grade, from each byte's lowest bit on: see gradeBits
const gradedTag = 254

// gradeBits returns how many bits each alert takes.
func gradeBits(grades int) int { return bits.Len(uint(grades - 1)) }

var errFewStrengths = errors.New("fewer e-values than alerts")

// AppendAlerts encodes alerts in the exact form.
func AppendAlerts(dst []byte, alerts []Alert) []byte {
	lines, strengths := make([]uint32, len(alerts)), make([]byte, len(alerts))
	for i, alert := range alerts {
		lines[i], strengths[i] = alert.Line, byte(alert.E)
	}
	return append(lineset.AppendPacked(dst, lines), strengths...)
}

// AppendGraded encodes alerts in the graded form, from a packed set of their lines and each one's index among under 256 grades.
func AppendGraded(dst, lines, indexes []byte, grades []Strength) []byte {
	width := gradeBits(len(grades))
	size := (len(indexes)*width + 7) / 8
	dst = slices.Grow(dst, 2+len(lines)+len(grades)+size+16)
	dst = append(append(append(dst, gradedTag), lines...), byte(len(grades)))
	for _, strength := range grades {
		dst = append(dst, byte(strength))
	}
	end := len(dst) + size
	for ; len(indexes) >= 8; indexes = indexes[8:] {
		dst = appendFields(dst, binary.LittleEndian.Uint64(indexes), width)
	}
	var last [8]byte
	copy(last[:], indexes)
	return appendFields(dst, binary.LittleEndian.Uint64(last[:]), width)[:end]
}

// appendFields appends the low bits of each of eight bytes. It closes the gaps between pairs of them, then fours, and then all.
func appendFields(dst []byte, eight uint64, width int) []byte {
	eight = eight&0x00ff00ff00ff00ff | eight&0xff00ff00ff00ff00>>((8-width)&63)
	eight = eight&0x0000ffff0000ffff | eight&0xffff0000ffff0000>>((16-2*width)&63)
	eight = eight&0x00000000ffffffff | eight&0xffffffff00000000>>((32-4*width)&63)
	return binary.LittleEndian.AppendUint64(dst, eight)[:len(dst)+width]
}

// Graded reports whether encoded alerts have that form.
func Graded(packed []byte) bool { return len(packed) > 0 && packed[0] == gradedTag }

// column holds the strengths of some alerts as they are encoded: a field of so many bits for each.
type column struct {
	fields []byte
	width  int
	// grades has the strength that each field stands for.
	grades *[256]byte
}

// everyStrength is the grades of the exact form.
var everyStrength = func() (grades [256]byte) {
	for s := range grades {
		grades[s] = byte(s)
	}
	return grades
}()

// cutColumn takes the strengths of so many alerts.
func cutColumn(data []byte, alerts int, graded bool) (c column, rest []byte, _ error) {
	c = column{width: 8, grades: &everyStrength}
	if graded {
		if len(data) == 0 || data[0] == 0 || len(data) <= int(data[0]) {
			return column{}, nil, errFewStrengths
		}
		grades := data[1:][:data[0]]
		c, data = column{width: gradeBits(len(grades)), grades: new([256]byte)}, data[1+len(grades):]
		copy(c.grades[:], grades)
	}
	size := (alerts*c.width + 7) / 8
	if len(data) < size {
		return column{}, nil, errFewStrengths
	}
	c.fields = data[:size]
	return c, data[size:], nil
}

func (c *column) at(i int) Strength {
	if c.width == 0 {
		return Strength(c.grades[0])
	}
	bit := i * c.width
	pair := uint(c.fields[bit>>3]) | uint(c.fields[(bit+c.width-1)>>3])<<8
	return Strength(c.grades[byte(pair>>(bit&7)&(1<<(c.width&15)-1))])
}

// fill gives some alerts their strengths, from an index on. It reads the fields eight bytes at a time, as far as there are so many.
func (c *column) fill(alerts []Alert, from int) {
	const atOnce = 7 // fields of 8 bits at most, which may begin in the middle of a byte
	width, grades := uint(c.width%16), c.grades
	mask := uint64(1<<width - 1)
	for bit := uint(from) * width; len(alerts) >= atOnce && int(bit/8)+8 <= len(c.fields); bit += atOnce * width {
		fields := binary.LittleEndian.Uint64(c.fields[bit/8:]) >> (bit % 8)
		for i := range atOnce {
			alerts[i].E, fields = Strength(grades[byte(fields&mask)]), fields>>width
		}
		alerts, from = alerts[atOnce:], from+atOnce
	}
	for i := range alerts {
		alerts[i].E = c.at(from + i)
	}
}

// linesOf returns encoded alerts from their packed set on.
func linesOf(data []byte) []byte {
	if Graded(data) {
		return data[1:]
	}
	return data
}

// AlertList is encoded alerts, checked and ready to read. A storm's takes two bits a line beside its encoding, where a slice of Alert takes 64.
type AlertList struct {
	// Packed is the encoding.
	Packed []byte
	Lines  lineset.Set

	packedLines []byte
	count       int
	strengths   column
}

// CutAlertList reads alerts in either form, of lines below limit. The list shares memory with data.
func CutAlertList(data []byte, limit int) (l AlertList, rest []byte, err error) {
	if l.Lines, rest, err = lineset.DecodePackedSet(linesOf(data), limit); err != nil {
		return AlertList{}, nil, err
	}
	l.count, l.packedLines = l.Lines.Len(), linesOf(data[:len(data)-len(rest)])
	if l.strengths, rest, err = cutColumn(rest, l.count, Graded(data)); err != nil {
		return AlertList{}, nil, err
	}
	l.Packed = data[:len(data)-len(rest)]
	return l, rest, nil
}

// Len returns the number of alerts.
func (l *AlertList) Len() int { return l.count }

// All yields the alerts in order.
func (l *AlertList) All() iter.Seq[Alert] {
	return func(yield func(Alert) bool) {
		i := 0
		for line := range l.Lines.All() {
			if !yield(Alert{line, l.strengths.at(i)}) {
				return
			}
			i++
		}
	}
}

// batchSize is about how many alerts a batch has.
const batchSize = 256

// Batches yields the alerts in order, some at a time, in the same memory. That saves a storm several calls for each.
func (l *AlertList) Batches() iter.Seq[[]Alert] {
	return func(yield func([]Alert) bool) {
		var ids []uint32
		var batch []Alert
		for lines, done := l.Lines, 0; len(lines) > 0; done += len(batch) {
			for ids = ids[:0]; len(lines) > 0 && len(ids) < batchSize; lines = lines[1:] {
				ids = lines[:1].AppendIDs(ids)
			}
			batch = slices.Grow(batch[:0], len(ids))[:len(ids)]
			for i, line := range ids {
				batch[i].Line = line
			}
			l.strengths.fill(batch, done)
			if !yield(batch) {
				return
			}
		}
	}
}

// Slice lists the alerts.
func (l *AlertList) Slice() []Alert {
	alerts := make([]Alert, 0, l.count)
	for alert := range l.All() {
		alerts = append(alerts, alert)
	}
	return alerts
}

// Counts returns how many alerts have each strength.
func (l *AlertList) Counts() (counts [256]int) {
	for i := range l.count {
		counts[l.strengths.at(i)]++
	}
	return counts
}

// AlertIndex gives the alert at any position of a list.
type AlertIndex struct {
	lines     lineset.Indexed
	strengths column
}

// Indexed indexes the list.
func (l *AlertList) Indexed() *AlertIndex { return &AlertIndex{l.Lines.Indexed(), l.strengths} }

// At returns the alert that has so many before it.
func (x *AlertIndex) At(i int) Alert { return Alert{x.lines.At(i), x.strengths.at(i)} }

// Exact returns the alerts' encoding in the exact form.
func (l *AlertList) Exact() []byte {
	if !Graded(l.Packed) {
		return l.Packed
	}
	exact := append(make([]byte, 0, len(l.packedLines)+l.count), l.packedLines...)
	for i := range l.count {
		exact = append(exact, byte(l.strengths.at(i)))
	}
	return exact
}

// Merge returns the list with those of some more alerts whose lines it lacks, and those alone. Either may be l or more itself.
func (l *AlertList) Merge(more *AlertList) (all, added AlertList) {
	if l.count == 0 {
		return *more, *more
	}
	all, added = exactList(l.Lines.Union(more.Lines)), exactList(more.Lines.Without(l.Lines))
	if added.count == 0 && !Graded(l.Packed) {
		return *l, added
	}
	own, other := l.Lines.Bitmap(), more.Lines.Bitmap()
	var inOwn, inOther, inAdded int
	for line := range all.Lines.All() {
		strength := &all.strengths.fields[inOwn+inAdded]
		if own.Has(line) {
			*strength = byte(l.strengths.at(inOwn))
			inOwn++
		} else {
			*strength = byte(more.strengths.at(inOther))
			added.strengths.fields[inAdded] = *strength
			inAdded++
		}
		if other.Has(line) {
			inOther++
		}
	}
	return all, added
}

// exactList returns a list in the exact form, whose strengths are yet to be filled in.
func exactList(lines lineset.Set) AlertList {
	l := AlertList{Lines: lines, count: lines.Len(), packedLines: lines.AppendPacked(nil)}
	l.Packed = append(make([]byte, 0, len(l.packedLines)+l.count), l.packedLines...)[:len(l.packedLines)+l.count]
	l.strengths = column{l.Packed[len(l.packedLines):], 8, &everyStrength}
	return l
}

// DecodeAlerts is CutAlertList, for a caller that wants a slice.
func DecodeAlerts(data []byte, limit int) (alerts []Alert, rest []byte, err error) {
	list, rest, err := CutAlertList(data, limit)
	return list.Slice(), rest, err
}

// FindAlert looks for a line in encoded alerts, without decoding them. It also returns the bytes that follow them.
func FindAlert(data []byte, line uint32) (e Strength, found bool, rest []byte, _ error) {
	position, alerts, rest, err := lineset.FindPacked(linesOf(data), line)
	if err != nil {
		return 0, false, nil, err
	}
	strengths, rest, err := cutColumn(rest, alerts, Graded(data))
	if err != nil || position < 0 {
		return 0, false, rest, err
	}
	return strengths.at(position), true, rest, nil
}
