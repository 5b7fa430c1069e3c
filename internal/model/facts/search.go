package facts

import (
	"slices"
	"strings"
)

// Term is what somebody has typed to find lines. It is for one goroutine if its table is.
type Term struct {
	// Text is in lower case.
	Text string

	table        *Table
	address      Address // zero unless the text is one
	label, value string  // empty unless it is NAME=VALUE
}

// Term reads a text for a search of the table.
func (t *Table) Term(text string) Term {
	term := Term{Text: strings.ToLower(strings.TrimSpace(text)), table: t}
	bare := strings.TrimSuffix(strings.TrimPrefix(term.Text, "["), "]")
	for _, spelling := range []string{term.Text, bare} {
		if address, err := ParseAddress(spelling); err == nil {
			term.address = address
		}
	}
	if spelt, value, both := strings.Cut(term.Text, "="); both {
		name, _ := LabelName(strings.TrimSpace(spelt)) // Then the text can only be part of a value.
		term.label, term.value = name, strings.Trim(value, ` "`)
	}
	return term
}

// Names reports whether the term is a line's whole address, or one of its labels as NAME=VALUE.
func (t Term) Names(line uint32) bool {
	if t.address != (Address{}) {
		return t.address.Covers(t.table.Address(line))
	}
	if t.label == "" || t.value == "" {
		return false
	}
	return strings.EqualFold(t.table.Label(line, t.label), t.value) || slices.ContainsFunc(t.table.Shelved(line), func(l Label) bool {
		return l.Name == t.label && strings.EqualFold(l.Value, t.value)
	})
}

// Shelved returns the labels that a retired line had, unless it has come back.
func (t *Table) Shelved(line uint32) []Label { return t.row(line).shelved() }

func (r row) shelved() (labels []Label) {
	for in := (cursor{text: r.shelf}); in.text != ""; {
		labels = append(labels, Label{in.counted(), in.counted()})
	}
	return labels
}
