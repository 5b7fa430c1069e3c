package detect

import (
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"sync"
	"unsafe"
)

// Series are saved in batches, a field at a time. A column has the lowest byte of each value, then the next, and so on,
// so the bytes that hardly vary lie together and compress well. A field that is zero in a whole batch has no column.
// The file names its fields. So a later version may add, drop, move or widen one, and another machine may lay them out differently.

// A savedField is one number or flag of a series.
type savedField struct {
	Name  string // as in "Sides[1].Move"
	Class class
	Size  uint8 // in bytes
}

type class uint8

const (
	flagClass class = iota
	signedClass
	unsignedClass
	floatClass
)

// A field is where a savedField is in this program's series.
type field struct {
	savedField
	offset uintptr
}

// seriesFields lists the exported numbers and flags.
var seriesFields = sync.OnceValue(func() []field { return appendFields(nil, reflect.TypeFor[series](), "", 0) })

func appendFields(to []field, t reflect.Type, name string, offset uintptr) []field {
	one := func(c class) []field { return append(to, field{savedField{name[1:], c, uint8(t.Size())}, offset}) }
	switch zero := reflect.Zero(t); {
	case t.Kind() == reflect.Struct:
		for f := range t.Fields() {
			if f.IsExported() {
				to = appendFields(to, f.Type, name+"."+f.Name, offset+f.Offset)
			}
		}
	case t.Kind() == reflect.Array:
		for i := range t.Len() {
			to = appendFields(to, t.Elem(), fmt.Sprintf("%s[%d]", name, i), offset+uintptr(i)*t.Elem().Size())
		}
	case t.Kind() == reflect.Bool:
		return one(flagClass)
	case zero.CanInt():
		return one(signedClass)
	case zero.CanUint():
		return one(unsignedClass)
	case zero.CanFloat():
		return one(floatClass)
	}
	return to
}

func savedFields() (all []savedField) {
	for _, f := range seriesFields() {
		all = append(all, f.savedField)
	}
	return all
}

// bits returns the field's memory as a number.
func (f *field) bits(s *series) uint64 {
	switch at := unsafe.Add(unsafe.Pointer(s), f.offset); f.Size {
	case 1:
		return uint64(*(*uint8)(at))
	case 2:
		return uint64(*(*uint16)(at))
	case 4:
		return uint64(*(*uint32)(at))
	default:
		return *(*uint64)(at)
	}
}

// set takes the bits of a value that was saved with some size.
func (f *field) set(s *series, bits uint64, size uint8) {
	switch unused := 64 - 8*size; {
	case f.Class == flagClass:
		bits = min(bits, 1)
	case f.Class == signedClass:
		bits = uint64(int64(bits<<unused) >> unused)
	case f.Class == floatClass && size < f.Size:
		bits = math.Float64bits(float64(math.Float32frombits(uint32(bits))))
	case f.Class == floatClass && size > f.Size:
		bits = uint64(math.Float32bits(float32(math.Float64frombits(bits))))
	}
	switch at := unsafe.Add(unsafe.Pointer(s), f.offset); f.Size {
	case 1:
		*(*uint8)(at) = uint8(bits)
	case 2:
		*(*uint16)(at) = uint16(bits)
	case 4:
		*(*uint32)(at) = uint32(bits)
	default:
		*(*uint64)(at) = bits
	}
}

// savedColumns are a batch of series.
type savedColumns struct {
	Fields    []uint16 // that have columns, by their places in the heading
	Columns   []byte
	Selectors []string
	Troubled  [][]int64
}

// A columnWriter has the memory that all of a save's batches share.
type columnWriter struct {
	batch []series
	saved savedColumns
}

func (w *columnWriter) encode(encoder *gob.Encoder, t *table) error {
	for from := 0; from < t.len(); from += saveBatch {
		size := min(t.len()-from, saveBatch)
		w.batch = slices.Grow(w.batch[:0], size)[:size]
		for i := range w.batch {
			t.read(from+i, &w.batch[i])
		}
		w.saved.fill(w.batch)
		if err := encoder.Encode(&w.saved); err != nil {
			return err
		}
	}
	return nil
}

// fill replaces the columns with a batch's. It spoils the batch.
func (c *savedColumns) fill(batch []series) {
	*c = savedColumns{c.Fields[:0], c.Columns[:0], c.Selectors[:0], c.Troubled[:0]}
	var union series
	for i := range batch {
		s := &batch[i]
		c.Selectors, c.Troubled = append(c.Selectors, s.Selector), append(c.Troubled, s.Reader.Troubled)
		s.Selector, s.Reader.Troubled = "", nil
		for at, word := range s.words() {
			union.words()[at] |= word
		}
	}
	var values [saveBatch]uint64
	for place, f := range seriesFields() {
		if f.bits(&union) == 0 {
			continue
		}
		c.Fields = append(c.Fields, uint16(place))
		for i := range batch {
			values[i] = f.bits(&batch[i])
		}
		for shift := uint8(0); shift < 8*f.Size; shift += 8 {
			var plane [saveBatch]byte
			for i, value := range values[:len(batch)] {
				plane[i] = byte(value >> (shift % 64))
			}
			c.Columns = append(c.Columns, plane[:len(batch)]...)
		}
	}
}

// A columnReader knows where each of a file's fields is now.
type columnReader struct {
	saved []savedField
	now   []*field // nil for one that is gone
}

func newColumnReader(saved []savedField) (*columnReader, error) {
	r, named := &columnReader{saved: saved}, map[string]*field{}
	for i, f := range seriesFields() {
		named[f.Name] = &seriesFields()[i]
	}
	for _, was := range saved {
		is := named[was.Name]
		if was.Size == 0 || was.Size > 8 || is != nil && is.Class != was.Class {
			return nil, fmt.Errorf("the field %q is of another type", was.Name)
		}
		r.now = append(r.now, is)
	}
	return r, nil
}

var errBatchLength = errors.New("a batch of baselines has the wrong length")

// decode reads so many series.
func (r *columnReader) decode(decoder *gob.Decoder, count int, take func(series)) error {
	batch := make([]series, min(count, saveBatch))
	for ; count > 0; count -= saveBatch {
		var saved savedColumns
		batch = batch[:min(count, saveBatch)]
		if err := decoder.Decode(&saved); err != nil {
			return err
		}
		if err := r.unfold(saved, batch); err != nil {
			return err
		}
		for _, s := range batch {
			take(s)
		}
	}
	return nil
}

func (r *columnReader) unfold(saved savedColumns, batch []series) error {
	if len(saved.Selectors) != len(batch) || len(saved.Troubled) != len(batch) {
		return errBatchLength
	}
	for i := range batch {
		batch[i] = series{Selector: saved.Selectors[i], Reader: reader{Troubled: saved.Troubled[i]}}
	}
	rest := saved.Columns
	for _, place := range saved.Fields {
		if int(place) >= len(r.saved) || len(rest) < int(r.saved[place].Size)*len(batch) {
			return errBatchLength
		}
		size, f := r.saved[place].Size, r.now[place]
		for i := 0; f != nil && i < len(batch); i++ {
			var bits uint64
			for plane := range int(size) {
				bits |= uint64(rest[plane*len(batch)+i]) << (8 * plane)
			}
			f.set(&batch[i], bits, size)
		}
		rest = rest[int(size)*len(batch):]
	}
	if len(rest) > 0 {
		return errBatchLength
	}
	return nil
}
