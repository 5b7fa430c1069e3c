package facts

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"unsafe"
)

// Edits is a list of them as the log has it: for each, its line, its flags, and then the facts that those announce.
// A list may have an edit for every line, so it is only ever decoded one edit at a time.
type Edits string

// EditsIn takes over some bytes, which must not change afterwards.
func EditsIn(data []byte) Edits { return Edits(unsafe.String(unsafe.SliceData(data), len(data))) }

// Bytes makes no copy, so they must not be changed.
func (e Edits) Bytes() []byte { return unsafe.Slice(unsafe.StringData(string(e)), len(e)) }

// The flags of an encoded edit. Its count of labels is between perLabel and shelves, from which on they need command level 8.
const (
	retires = 1 << iota
	hasAddress
	hasPingLimit
	perLabel
	shelves   = 1 << 33
	hasFormer = 1 << 34
	hasSince  = 1 << 35
	// These need command level 11.
	returns = 1 << 36
	renames = 1 << 37
)

// AppendEdit adds one to the bytes of Edits.
func AppendEdit(data []byte, edit Edit) []byte {
	flags, facts := uint64(len(edit.Labels))*perLabel, make([]byte, 0, 128)
	if edit.Retire {
		flags |= retires
	}
	if edit.Shelve {
		flags |= shelves
	}
	if edit.Former != nil {
		flags, facts = flags|hasFormer, binary.AppendUvarint(facts, uint64(*edit.Former))
	}
	if edit.Returns != nil {
		flags, facts = flags|returns, binary.AppendUvarint(facts, uint64(*edit.Returns))
	}
	if edit.Renames != nil {
		flags, facts = flags|renames, binary.AppendUvarint(facts, uint64(*edit.Renames))
	}
	if edit.Address != nil {
		flags, facts = flags|hasAddress, edit.Address.appendTo(facts)
	}
	if edit.Since != 0 {
		flags, facts = flags|hasSince, binary.AppendUvarint(facts, uint64(edit.Since))
	}
	if edit.PingLimit != nil {
		flags, facts = flags|hasPingLimit, binary.AppendUvarint(facts, uint64(*edit.PingLimit))
	}
	for _, label := range edit.Labels {
		facts = appendCounted(appendCounted(facts, label.Name), label.Value)
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(data, uint64(edit.Line)), flags), facts...)
}

// EncodeEdits is AppendEdit for a whole list.
func EncodeEdits(edits []Edit) (data []byte) {
	for _, edit := range edits {
		data = AppendEdit(data, edit)
	}
	return data
}

// editValues is what an Edit points to.
type editValues struct {
	former, returns, renames uint32
	address                  Address
	limit                    PingLimit
	labels                   []Label
}

func (c *cursor) edit(v *editValues) Edit {
	line, flags := c.number(), c.number()
	edit := Edit{Line: uint32(line), Retire: flags&retires != 0, Shelve: flags&shelves != 0}
	if flags&hasFormer != 0 {
		edit.Former, v.former = &v.former, uint32(c.number())
	}
	if flags&returns != 0 {
		edit.Returns, v.returns = &v.returns, uint32(c.number())
	}
	if flags&renames != 0 {
		edit.Renames, v.renames = &v.renames, uint32(c.number())
	}
	if flags&hasAddress != 0 {
		edit.Address, v.address = &v.address, c.address()
	}
	if flags&hasSince != 0 {
		edit.Since = Since(c.number())
	}
	if flags&hasPingLimit != 0 {
		edit.PingLimit, v.limit = &v.limit, PingLimit(c.number())
	}
	v.labels = v.labels[:0]
	for left := flags % shelves / perLabel; left > 0 && !c.short; left-- {
		v.labels = append(v.labels, Label{c.counted(), c.counted()})
		edit.Labels = v.labels
	}
	if line > math.MaxUint32 {
		*c = cursor{short: true}
	}
	return edit
}

// Check refuses a list that AppendEdit did not write.
func (e Edits) Check() error {
	in, values := cursor{text: string(e)}, new(editValues)
	for in.text != "" {
		in.edit(values)
	}
	if in.short {
		return errors.New("the edits of facts are malformed")
	}
	return nil
}

// All yields the edits in order. What one points to is reused for the next, but its strings last.
func (e Edits) All(yield func(Edit) bool) {
	for in, values := (cursor{text: string(e)}), new(editValues); in.text != "" && yield(in.edit(values)); {
	}
}

// each yields the line and the bytes of each edit.
func (e Edits) each(yield func(uint32, Edits) bool) {
	var values editValues
	for e != "" {
		in := cursor{text: string(e)}
		line := in.edit(&values).Line
		size := len(e) - len(in.text)
		if !yield(line, e[:size]) {
			return
		}
		e = e[size:]
	}
}

// Sorted returns a copy of the edits, by ascending line. In any other order, Amend may rewrite a page for each.
func (e Edits) Sorted() Edits {
	var order []uint64 // Each is a line, and then a position in starts.
	starts := []int{0}
	for line, encoded := range e.each {
		order, starts = append(order, uint64(line)<<32|uint64(len(order))), append(starts, starts[len(starts)-1]+len(encoded))
	}
	slices.Sort(order)
	var sorted strings.Builder
	sorted.Grow(len(e))
	for _, at := range order {
		sorted.WriteString(string(e[starts[uint32(at)]:starts[uint32(at)+1]]))
	}
	return Edits(sorted.String())
}
