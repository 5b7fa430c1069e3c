package facts

// A shadow is a table that is amended beside the live one, and then takes its place. Its rows are marked as retargeted at
// a revision that the live table has yet to reach. So whoever has followed the live table is told of them all after the swap.

// Shadow starts one. until is the revision at which it will go live.
func (t *Table) Shadow(until uint64) *Table {
	d := newDraft(t)
	d.header.Revision = until
	return d.Table()
}

// Unsettled makes edits on a shadow, and leaves it to a Settlement to say who owns their addresses.
func (t *Table) Unsettled(revision uint64, edits Edits) (Amendment, error) {
	d := newDraft(t)
	d.given = revision
	for edit := range edits.All {
		if err := d.edit(edit); err != nil {
			return Amendment{}, err
		}
	}
	return d.pagesWritten(), nil
}

// AmendShadow is Amend for a shadow that is settled. The revision only orders the claims to addresses.
// It leaves out Retargeted.
func (t *Table) AmendShadow(index *Index, revision uint64, edits Edits) (Amendment, error) {
	d := newDraft(t)
	d.given = revision
	if err := d.editAll(t, index, edits.All); err != nil {
		return Amendment{}, err
	}
	return d.pagesWritten(), nil
}

// Succeed marks in a shadow the lines that the live table has retargeted after a revision. The shadow may never have changed those.
func (t *Table) Succeed(live *Table, after uint64) Amendment {
	d := newDraft(t)
	for number, text := range live.Pages() {
		if page(text).retargeted() <= after {
			continue
		}
		for i, cell := range page(text).cells {
			if decodeRow(cell).retargeted > after {
				r := d.row(number*pageLines + i)
				r.retargeted = d.header.Revision
				d.set(number*pageLines+i, r)
				d.open(number)
				d.retargeted = d.header.Revision
			}
		}
	}
	return d.pagesWritten()
}
