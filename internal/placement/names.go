package placement

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math/bits"
	"strings"
	"unicode"
	"unicode/utf8"
	"unsafe"
)

// MaxNameLength is the most bytes in the name of a line, place, host or collector.
const MaxNameLength = 255

// checkName refuses text that could not be shown or typed as one name.
func checkName(name string) error {
	switch {
	case name == "":
		return errors.New("the name is empty")
	case len(name) > MaxNameLength:
		return fmt.Errorf("the name %.20q... is longer than %d bytes", name, MaxNameLength)
	case !utf8.ValidString(name):
		return fmt.Errorf("the name %q is not UTF-8", name)
	case strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("the name %q has a control character", name)
	}
	return nil
}

// nameList holds millions of names in two allocations that the garbage
// collector need not scan. Bytes are only ever appended to text.
type nameList struct {
	text []byte
	ends []uint32
}

func (l *nameList) len() int { return len(l.ends) }

func (l *nameList) add(name string) uint32 {
	l.text = append(l.text, name...)
	l.ends = append(l.ends, uint32(len(l.text)))
	return uint32(len(l.ends) - 1)
}

func (l *nameList) at(id uint32) string {
	var start uint32
	if id > 0 {
		start = l.ends[id-1]
	}
	name := l.text[start:l.ends[id]]
	return unsafe.String(unsafe.SliceData(name), len(name))
}

// nameIndex is an open-addressed table from a name to its latest id in a
// nameList. A slot holds id+1, or 0 if it is free; at least half are free.
type nameIndex struct {
	seed  maphash.Seed
	slots []uint32
}

func indexNames(l *nameList) nameIndex {
	index := nameIndex{seed: maphash.MakeSeed(), slots: make([]uint32, 1<<bits.Len(uint(2*l.len())))}
	for id := range uint32(l.len()) {
		*index.slot(l, l.at(id)) = id + 1
	}
	return index
}

// slot returns the slot that holds name, or the free one where it belongs.
func (x *nameIndex) slot(l *nameList, name string) *uint32 {
	mask := uint64(len(x.slots) - 1)
	for i := maphash.String(x.seed, name); ; i++ {
		if slot := &x.slots[i&mask]; *slot == 0 || l.at(*slot-1) == name {
			return slot
		}
	}
}

func (x *nameIndex) find(l *nameList, name string) (uint32, bool) {
	slot := *x.slot(l, name)
	if slot == 0 {
		return 0, false
	}
	return slot - 1, true
}

// add appends name to l, and makes it the id that find returns.
func (x *nameIndex) add(l *nameList, name string) uint32 {
	id := l.add(name)
	if 2*l.len() > len(x.slots) {
		*x = indexNames(l)
	} else {
		*x.slot(l, name) = id + 1
	}
	return id
}
