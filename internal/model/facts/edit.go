package facts

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// A Patch says what some of a line's facts are to be. It leaves alone what it does not name. An empty value removes the fact.
type Patch struct {
	Address   *Address
	PingLimit *PingLimit
	Labels    []Label
	// Since dates the line's address, unless it is 0. The address is ignored if the line has a later one.
	Since Since
}

// An Edit patches or retires a line.
type Edit struct {
	Line uint32
	Patch
	Retire bool
	// Shelve has a retirement keep the labels. Those that 0.5.0 logged drop them.
	Shelve bool
	// Former is the id with which a returning or renamed line was retired.
	Former *uint32
}

// Differs reports whether a patch would change a line.
func (t *Table) Differs(line uint32, patch Patch) bool {
	r := t.row(line)
	return r.retired || patch.Address != nil && *patch.Address != r.address && !r.outdates(patch.Since) || patch.PingLimit != nil && *patch.PingLimit != r.limit ||
		r.redated(patch.Since) || slices.ContainsFunc(patch.Labels, func(l Label) bool { return t.label(r, l.Name) != l.Value })
}

// PatchTo returns the patch that gives a line the facts that it has in another table.
func (t *Table) PatchTo(other *Table, line uint32) (patch Patch, differs bool) {
	was, now := t.row(line), other.row(line)
	if was.address != now.address && !was.outdates(now.since) || was.retired {
		patch.Address = new(now.address)
	}
	if patch.Address != nil || was.redated(now.since) {
		patch.Since = now.since
	}
	if was.limit != now.limit {
		patch.PingLimit = new(now.limit)
	}
	for number := range was.labels.all {
		if name := t.header.Labels[number].Name; other.label(now, name) == "" {
			patch.Labels = append(patch.Labels, Label{Name: name})
		}
	}
	for number, value := range now.labels.all {
		if name := other.header.Labels[number].Name; t.label(was, name) != value {
			patch.Labels = append(patch.Labels, Label{name, value})
		}
	}
	return patch, patch.Address != nil || patch.Since != 0 || patch.PingLimit != nil || patch.Labels != nil
}

// NewLabels returns the names that some edits use, and no line has yet. It stops once they are too many.
func (t *Table) NewLabels(edits []Edit) []string {
	names := t.LabelNames()
	used := len(names)
	for _, edit := range edits {
		for _, label := range edit.Labels {
			if label.Value != "" && len(names) <= MaxLabelNames && !slices.Contains(names, label.Name) {
				names = append(names, label.Name)
			}
		}
	}
	return names[used:]
}

// Admits returns nil only if Amend cannot fail.
func (t *Table) Admits(edits []Edit) error {
	if len(t.LabelNames())+len(t.NewLabels(edits)) > MaxLabelNames {
		return ErrTooManyLabels
	}
	return nil
}

// An Amendment is the outcome of some edits.
type Amendment struct {
	Table *Table
	// Pages lists those that must be stored again, and Retargeted the lines whose collectors must be told. Both ascend.
	Pages, Retargeted []uint32
}

// Amend makes edits at a revision, which must exceed the table's. It brings the table's index up to the result,
// unless it fails.
func (t *Table) Amend(index *Index, revision uint64, edits []Edit) (Amendment, error) {
	d, moves := newDraft(t), map[uint32]move{}
	d.header.Revision = revision
	claimed := func(r row) (a Address) {
		if r.competes() {
			return r.address
		}
		return a
	}
	for _, edit := range edits {
		before := claimed(d.row(edit.Line))
		if err := d.edit(edit); err != nil {
			return Amendment{}, err
		}
		if now := claimed(d.row(edit.Line)); now != before || edit.Since != 0 {
			moves[edit.Line] = move{claimed(t.row(edit.Line)), now}
		}
	}
	index.follow(d, moves)
	return d.amendment(), nil
}

func (d *Draft) amendment() Amendment {
	a := Amendment{Table: d.Table()}
	slices.Sort(d.written)
	a.Pages = slices.Compact(d.written)
	for _, number := range a.Pages {
		for i, cell := range a.Table.page(number).cells {
			if decodeRow(cell).retargeted == d.header.Revision {
				a.Retargeted = append(a.Retargeted, number*pageLines+i)
			}
		}
	}
	return a
}

func (d *Draft) edit(e Edit) error {
	switch {
	case e.Shelve:
		d.shelve(e.Line)
	case e.Retire:
		d.Retire(e.Line)
	case e.Former != nil:
		d.succeed(e.Line, *e.Former, e.Address == nil)
		fallthrough
	default:
		return d.Put(e.Line, e.Patch)
	}
	return nil
}

// The flags of an encoded edit. Its count of labels is between perLabel and shelves, from which on they need command level 8.
const (
	retires = 1 << iota
	hasAddress
	hasPingLimit
	perLabel
	shelves   = 1 << 33
	hasFormer = 1 << 34
	hasSince  = 1 << 35
)

// EncodeEdits writes, for each edit, its line, its flags, and then the facts that those announce.
func EncodeEdits(edits []Edit) (data []byte) {
	var facts []byte
	for _, edit := range edits {
		flags := uint64(len(edit.Labels)) * perLabel
		if facts = facts[:0]; edit.Retire {
			flags |= retires
		}
		if edit.Shelve {
			flags |= shelves
		}
		if edit.Former != nil {
			flags, facts = flags|hasFormer, binary.AppendUvarint(facts, uint64(*edit.Former))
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
		data = append(binary.AppendUvarint(binary.AppendUvarint(data, uint64(edit.Line)), flags), facts...)
	}
	return data
}

// DecodeEdits is the inverse of EncodeEdits.
func DecodeEdits(data []byte) (edits []Edit, _ error) {
	for in := (cursor{text: string(data)}); in.text != ""; {
		line, flags := in.number(), in.number()
		edit := Edit{Line: uint32(line), Retire: flags&retires != 0, Shelve: flags&shelves != 0}
		if flags&hasFormer != 0 {
			edit.Former = new(uint32(in.number()))
		}
		if flags&hasAddress != 0 {
			edit.Address = new(in.address())
		}
		if flags&hasSince != 0 {
			edit.Since = Since(in.number())
		}
		if flags&hasPingLimit != 0 {
			edit.PingLimit = new(PingLimit(in.number()))
		}
		for left := flags % shelves / perLabel; left > 0 && !in.short; left-- {
			edit.Labels = append(edit.Labels, Label{in.counted(), in.counted()})
		}
		if in.short || line > math.MaxUint32 {
			return nil, errors.New("the edits of facts are malformed")
		}
		edits = append(edits, edit)
	}
	return edits, nil
}
