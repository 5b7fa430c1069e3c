package facts

import "slices"

// A retired line's labels wait on its shelf for its return. They are there by name, so that they take none of the
// cluster's label numbers: each name and then its value, both after their lengths.

// Two labels have a meaning.
const (
	// SourceLabel marks a line as one sync's. No other changes or retires it.
	SourceLabel = "synced_from"
	// FormerNameLabel has the name under which a renamed line's earlier history is.
	FormerNameLabel = "former_name"
)

// shelve is Retire, but for keeping the labels.
func (d *Draft) shelve(line uint32) {
	shelf := []byte(d.row(line).shelf)
	for number, value := range d.row(line).labels.all {
		shelf = appendCounted(appendCounted(shelf, d.header.Labels[number].Name), value)
	}
	d.Retire(line)
	r := d.row(line)
	r.shelf, r.retired = string(shelf), r.retired || len(shelf) > 0
	d.set(line, r)
}

// succeed gives a line the address of its former id, with its date. So a line that has been given it since stays its owner.
func (d *Draft) succeed(line, former uint32, keepsAddress bool) {
	was := d.row(former)
	if r := d.row(line); keepsAddress {
		r.give(was.address, was.given)
		r.since = was.since
		d.set(line, r)
	}
	was.shelf = ""
	d.set(former, was)
}

// spelledOut returns an edit that Returns or Renames as a plain one, by the rows that it finds.
// That waits until the edit is made, since it may be made again on a shadow, where the former line has other facts.
func (e Edit) spelledOut(rowOf func(uint32) row) Edit {
	stated := e.Address
	if e.Returns != nil {
		e = e.returning(*e.Returns, rowOf(*e.Returns))
	}
	if e.Renames != nil {
		e.Address = stated
		e = e.withClaimOf(*e.Renames, rowOf(*e.Renames))
	}
	return e
}

// returning leaves a line as it was, but for what the patch names. It is no longer its sync's, which would retire it again.
func (e Edit) returning(former uint32, was row) Edit {
	if e.PingLimit == nil {
		e.PingLimit = new(was.limit)
	}
	named := e.Labels
	e.Labels, e.Former = slices.Clip(named), &former
	for _, old := range was.shelved() {
		if old.Name != SourceLabel && !slices.ContainsFunc(named, func(l Label) bool { return l.Name == old.Name }) {
			e.Labels = append(e.Labels, old)
		}
	}
	if was.shared || was.sharedIP || was.takenBy != 0 {
		return e.withClaimOf(former, was)
	}
	return e
}

// withClaimOf has a new id carry on a former one's claim to its address, unless the edit gives another address.
// A fresh claim would displace the other lines there, and take their answers for its own.
func (e Edit) withClaimOf(former uint32, was row) Edit {
	if e.Address == nil || *e.Address == was.address {
		e.Address, e.Former = nil, &former
	}
	return e
}

// ReturnTo returns the edit that brings a line back from its former id, with just the facts that it has in another table.
// Like any line that Returns, it gets back its claim to its address, and makes no fresh one.
func (t *Table) ReturnTo(other *Table, line, former uint32) Edit {
	patch, _ := t.PatchTo(other, line)
	now := other.row(line)
	patch.Address, patch.Since, patch.PingLimit = new(now.address), now.since, new(now.limit)
	for _, old := range t.row(former).shelved() {
		if other.label(now, old.Name) == "" {
			patch.Labels = append(patch.Labels, Label{Name: old.Name})
		}
	}
	return Edit{Line: line, Patch: patch, Returns: &former}
}

// Retiring returns the edit that retires a line, and keeps its facts for its return.
func Retiring(line uint32) Edit { return Edit{Line: line, Retire: true, Shelve: true} }
