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

// Returning returns the edit that brings a retired line back under a new id. It is as it was, but for what a patch names.
// It is no longer its sync's, which would retire it again.
func (t *Table) Returning(line, former uint32, patch Patch) Edit {
	was := t.row(former)
	if patch.PingLimit == nil {
		patch.PingLimit = &was.limit
	}
	named := patch.Labels
	patch.Labels = slices.Clip(named)
	for _, old := range was.shelved() {
		if old.Name != SourceLabel && !slices.ContainsFunc(named, func(l Label) bool { return l.Name == old.Name }) {
			patch.Labels = append(patch.Labels, old)
		}
	}
	edit := Edit{Line: line, Patch: patch, Former: &former}
	if was.shared || was.sharedIP || was.takenBy != 0 {
		return t.WithClaimOf(former, edit)
	}
	return edit
}

// WithClaimOf has a new id carry on a former one's claim to its address, unless the edit gives another address.
// A fresh claim would displace the other lines there, and take their answers for its own.
func (t *Table) WithClaimOf(former uint32, edit Edit) Edit {
	if edit.Address == nil || *edit.Address == t.row(former).address {
		edit.Address, edit.Former = nil, &former
	}
	return edit
}

// Retiring returns the edit that retires a line, and keeps its facts for its return.
func Retiring(line uint32) Edit { return Edit{Line: line, Retire: true, Shelve: true} }
