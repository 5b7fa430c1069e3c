package placement

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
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

// nameList holds millions of names in three allocations that the garbage
// collector need not scan. Bytes are only ever appended to text.
type nameList struct {
	text []byte
	// blocks has where each block of names starts in text, and ends where each name ends within its block.
	blocks []uint32
	ends   []uint16
}

// namesPerBlock names of the greatest length still end within 16 bits.
const namesPerBlock = 256

func (l *nameList) len() int { return len(l.ends) }

func (l *nameList) add(name string) uint32 {
	l.text = append(l.text, name...)
	return l.mark(len(l.text)-len(name), len(l.text))
}

// mark adds the name that lies between two positions of the text.
func (l *nameList) mark(start, end int) uint32 {
	id := len(l.ends)
	if id%namesPerBlock == 0 {
		l.blocks = append(l.blocks, uint32(start))
	}
	l.ends = append(l.ends, uint16(uint32(end)-l.blocks[id/namesPerBlock]))
	return uint32(id)
}

// clip returns the list, such that adding to it leaves l alone.
func (l *nameList) clip() nameList {
	return nameList{slices.Clip(l.text), slices.Clip(l.blocks), slices.Clip(l.ends)}
}

func (l *nameList) at(id uint32) string {
	var start uint16
	if id%namesPerBlock > 0 {
		start = l.ends[id-1]
	}
	name := l.text[l.blocks[id/namesPerBlock]:][start:l.ends[id]]
	return unsafe.String(unsafe.SliceData(name), len(name))
}

// names is a list that only grows, and numbers its names from 0.
type names interface {
	len() int
	add(name string) uint32
	at(id uint32) string
}

// nameIndex is an open-addressed table from a name to its latest id in a list.
// At least a quarter of its slots are free, and hold 0. The others hold id+1
// under four bits of the name's hash, which spare most looks at other names.
type nameIndex struct {
	seed  maphash.Seed
	slots []uint32
}

// idMask has room for MaxLines.
const idMask = 1<<28 - 1

func indexNames(l names) nameIndex {
	index := nameIndex{seed: maphash.MakeSeed(), slots: make([]uint32, 1<<bits.Len(uint(4*l.len()/3)))}
	for id := range uint32(l.len()) {
		index.enter(l, id)
	}
	return index
}

// slot returns the slot that holds name, or the free one where it belongs, and the name's bits of hash.
func (x *nameIndex) slot(l names, name string) (slot *uint32, tag uint32) {
	hash, mask := maphash.String(x.seed, name), uint64(len(x.slots)-1)
	tag = uint32(hash>>32) &^ idMask
	for i := hash; ; i++ {
		if slot = &x.slots[i&mask]; *slot == 0 || *slot&^idMask == tag && l.at(*slot&idMask-1) == name {
			return slot, tag
		}
	}
}

func (x *nameIndex) enter(l names, id uint32) {
	slot, tag := x.slot(l, l.at(id))
	*slot = tag | (id + 1)
}

func (x *nameIndex) find(l names, name string) (uint32, bool) {
	slot, _ := x.slot(l, name)
	if *slot == 0 {
		return 0, false
	}
	return *slot&idMask - 1, true
}

// add appends name to l, and makes it the id that find returns.
func (x *nameIndex) add(l names, name string) uint32 {
	id := l.add(name)
	if 4*l.len() > 3*len(x.slots) {
		*x = indexNames(l)
	} else {
		x.enter(l, id)
	}
	return id
}
