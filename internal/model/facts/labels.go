package facts

// EveryLabel yields each label of each line that is not retired.
func (t *Table) EveryLabel(yield func(Label) bool) {
	for _, r := range t.rows {
		for number, value := range r.labels.all {
			if !yield(Label{t.header.Labels[number].Name, value}) {
				return
			}
		}
	}
}

// LastLabel is Label, but a retired line has those that it was retired with, until it returns under another id.
func (t *Table) LastLabel(line uint32, name string) string {
	r := t.row(line)
	for _, shelved := range r.shelved() {
		if shelved.Name == name {
			return shelved.Value
		}
	}
	return t.label(r, name)
}
