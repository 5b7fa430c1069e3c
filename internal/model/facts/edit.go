package facts

import (
	"iter"
	"slices"
	"strings"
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
	// Returns is the id with which the line was retired. It gets back the facts that the patch does not name.
	Returns *uint32
	// Renames is the id that the line had under its former name. It carries on that one's claim to its address.
	Renames *uint32
	// Former is either of those, in an edit whose patch has been spelled out. Command levels 8 to 10 logged them so.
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
func (t *Table) NewLabels(edits iter.Seq[Edit]) []string {
	names := t.LabelNames()
	used := len(names)
	for edit := range edits {
		if edit.Returns != nil {
			edit = edit.spelledOut(t.row)
		}
		for _, label := range edit.Labels {
			if label.Value != "" && len(names) <= MaxLabelNames && !slices.Contains(names, label.Name) {
				names = append(names, strings.Clone(label.Name)) // Or it would keep all the edits in memory.
			}
		}
	}
	return names[used:]
}

// Admits returns nil only if Amend cannot fail.
func (t *Table) Admits(edits iter.Seq[Edit]) error {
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
func (t *Table) Amend(index *Index, revision uint64, edits iter.Seq[Edit]) (Amendment, error) {
	d := newDraft(t)
	d.header.Revision, d.given = revision, revision
	if err := d.editAll(t, index, edits); err != nil {
		return Amendment{}, err
	}
	return d.amendment(), nil
}

// editAll brings the index of the draft's first table up to the result, unless it fails.
func (d *Draft) editAll(first *Table, index *Index, edits iter.Seq[Edit]) error {
	var moved []uint32
	for edit := range edits {
		before := d.row(edit.Line).claimed()
		if err := d.edit(edit); err != nil {
			return err
		}
		if edit.Since != 0 || d.row(edit.Line).claimed() != before {
			moved = append(moved, edit.Line)
		}
	}
	slices.Sort(moved)
	index.follow(first, d, slices.Compact(moved))
	return nil
}

func (d *Draft) pagesWritten() Amendment {
	table := d.Table()
	slices.Sort(d.written)
	return Amendment{Table: table, Pages: slices.Compact(d.written)}
}

func (d *Draft) amendment() Amendment {
	a := d.pagesWritten()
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
	if e.Returns != nil || e.Renames != nil {
		e = e.spelledOut(d.row)
	}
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
