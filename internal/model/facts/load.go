package facts

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
	"strings"
	"unsafe"
)

var errMalformed = errors.New("the table of facts is malformed")

// A Loader puts a stored table together again.
type Loader struct{ draft *Draft }

// NewLoader starts with a table's Header.
func NewLoader(header Header) Loader { return Loader{newDraft(&Table{header: header})} }

// Add takes one of its Pages.
func (l Loader) Add(number uint32, text string) { l.draft.pages.Set(number, page(text)) }

// Table returns the result.
func (l Loader) Table() *Table { return l.draft.Table() }

// AppendBinary writes a whole table: its header as JSON, and then each page after its number.
func (t *Table) AppendBinary(data []byte) ([]byte, error) {
	header, err := json.Marshal(t.Header())
	data = appendCounted(data, string(header))
	for number, text := range t.Pages() {
		data = appendCounted(binary.AppendUvarint(data, uint64(number)), text)
	}
	return data, err
}

// UnmarshalTable is the inverse of AppendBinary. It checks what readers rely on.
func UnmarshalTable(data []byte) (*Table, error) {
	var header Header
	in := cursor{text: unsafe.String(unsafe.SliceData(data), len(data))} // Only copies of it are kept.
	if err := json.Unmarshal([]byte(in.counted()), &header); err != nil || len(header.Labels) > MaxLabelNames {
		return nil, errMalformed
	}
	loader := NewLoader(header)
	for in.text != "" {
		number, text := in.number(), in.counted()
		if in.short || number > math.MaxUint32/pageLines || !page(text).fits(header) {
			return nil, errMalformed
		}
		loader.Add(uint32(number), strings.Clone(text)) // Or one unchanged page would keep all the others in memory.
	}
	return loader.Table(), nil
}

func (p page) fits(header Header) bool {
	for i, cell := range p.cells {
		if i >= pageLines {
			return false
		}
		for number := range decodeRow(cell).labels.all {
			if number >= uint64(len(header.Labels)) {
				return false
			}
		}
	}
	return true
}
