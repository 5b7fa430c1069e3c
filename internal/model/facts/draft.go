package facts

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/support/paged"
)

// A Draft is a table in the making. It is quickest if lines come in the order of their ids.
type Draft struct {
	header Header
	pages  paged.List[page]
	// given is the revision at which lines get their addresses. But for a shadow, it is the header's.
	given uint64
	// written lists the pages that differ from the first table's.
	written []uint32

	// One page at a time is open, as its cells.
	number     uint32
	cells      [pageLines]string
	retargeted uint64
	altered    bool
	buffer     []byte
}

const noPage = ^uint32(0)

// NewDraft starts an empty table. The lines that it is given all own their addresses, since none came later.
func NewDraft() *Draft { return newDraft(nil) }

func newDraft(t *Table) *Draft {
	if t == nil {
		t = &Table{}
	}
	return &Draft{header: Header{t.header.Revision, slices.Clone(t.header.Labels), t.header.SharingMarked}, pages: t.pages.Fork(), number: noPage}
}

// Put gives a line some facts.
func (d *Draft) Put(line uint32, patch Patch) error {
	old := d.row(line)
	r, err := d.patched(old, patch)
	d.replace(line, old, r)
	return err
}

// Retire ends a line's claim to its address, and drops its labels.
func (d *Draft) Retire(line uint32) {
	r := d.row(line)
	for number := range r.labels.all {
		d.header.Labels[number].Lines--
	}
	r.labels, r.retired = "", r.address != Address{}
	d.set(line, r)
}

// Table returns the result. The draft must not be used again.
func (d *Draft) Table() *Table {
	d.open(noPage)
	return &Table{header: d.header, pages: d.pages.Fork()}
}

func (d *Draft) open(number uint32) {
	if number == d.number {
		return
	}
	if d.altered {
		if d.buffer = d.buffer[:0]; d.cells != [pageLines]string{} {
			d.buffer = binary.AppendUvarint(d.buffer, d.retargeted)
			for _, cell := range &d.cells {
				d.buffer = appendCounted(d.buffer, cell)
			}
		}
		d.pages.Set(d.number, page(d.buffer))
		d.written = append(d.written, d.number)
	}
	next := d.pages.At(number)
	d.number, d.cells, d.retargeted, d.altered = number, [pageLines]string{}, next.retargeted(), false
	for i, cell := range next.cells {
		d.cells[i] = cell
	}
}

func (d *Draft) row(line uint32) row {
	if line/pageLines == d.number {
		return decodeRow(d.cells[line%pageLines])
	}
	return decodeRow(d.pages.At(line / pageLines).cell(line % pageLines))
}

// set stores a row, and notes the revision in it if its collectors must hear of it.
func (d *Draft) set(line uint32, r row) { d.replace(line, d.row(line), r) }

func (d *Draft) replace(line uint32, old, r row) {
	if r == old {
		return
	}
	if d.open(line / pageLines); r.target() != old.target() {
		r.retargeted, d.retargeted = d.header.Revision, d.header.Revision
	}
	d.cells[line%pageLines], d.altered = r.encode(), true
}

func (d *Draft) patched(r row, patch Patch) (_ row, err error) {
	if r.retired, r.shelf = false, ""; patch.Address != nil && *patch.Address != r.address && !r.outdates(patch.Since) {
		r.give(*patch.Address, d.given)
	}
	if r.redated(patch.Since) {
		r.since = patch.Since
	}
	if patch.PingLimit != nil {
		r.limit = *patch.PingLimit
	}
	if len(patch.Labels) > 0 {
		r.labels, err = d.relabelled(r.labels, patch.Labels)
	}
	return r, err
}

// ErrTooManyLabels refuses a label of a new name.
var ErrTooManyLabels = fmt.Errorf("the lines would have more than %d different labels", MaxLabelNames)

func (d *Draft) relabelled(old labelList, changes []Label) (labelList, error) {
	var values [MaxLabelNames]string
	for number, value := range old.all {
		values[number] = value
	}
	for _, label := range changes {
		number := slices.IndexFunc(d.header.Labels, func(use LabelUse) bool { return use.Name == label.Name })
		if number < 0 && label.Value == "" {
			continue
		}
		if number < 0 {
			if number = d.numberLabel(label.Name); number < 0 {
				return "", ErrTooManyLabels
			}
		}
		d.header.Labels[number].Lines += min(1, len(label.Value)) - min(1, len(values[number]))
		values[number] = label.Value
	}
	d.buffer = d.buffer[:0]
	for number, value := range values[:len(d.header.Labels)] {
		if value != "" {
			d.buffer = appendCounted(append(d.buffer, byte(number)), value)
		}
	}
	return labelList(d.buffer), nil
}

// numberLabel gives a new name the first number that is free, or returns -1.
func (d *Draft) numberLabel(name string) int {
	for number := range MaxLabelNames {
		if number == len(d.header.Labels) {
			d.header.Labels = append(d.header.Labels, LabelUse{})
		}
		if use := &d.header.Labels[number]; use.Lines == 0 {
			use.Name = strings.Clone(name) // It may be a slice of a whole command.
			return number
		}
	}
	return -1
}
