// Package facts holds what is known of each line apart from its name and place: its address, its ping limit and
// its labels. No window's decision depends on these, so they change at once, and many times a second.
package facts

import (
	"iter"
	"runtime"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/support/paged"
)

// A Table has the facts of every line, by its id. It never changes: Amend returns another, which shares
// the pages that it did not touch. A nil table is empty.
type Table struct {
	header Header
	pages  paged.List[page]
	// bookmark is nil unless the table came from Scanning.
	bookmark *bookmark
}

// A bookmark has the cells of one page from some line on.
type bookmark struct {
	line uint32
	rest cursor
}

// Scanning returns the same table for one goroutine. It reads ascending lines several times quicker.
func (t *Table) Scanning() *Table {
	if t == nil {
		return nil
	}
	return &Table{t.header, t.pages, &bookmark{0, t.page(0).from(0)}}
}

// Header is the part of a table that is in no page.
type Header struct {
	// Revision is that of the latest change.
	Revision uint64 `json:"revision"`
	// Labels numbers the labels' names. One that no line has gives up its number.
	Labels []LabelUse `json:"labels,omitempty"`
	// SharingMarked says that MarkSharing has run.
	SharingMarked bool `json:"sharing_marked,omitempty"`
}

// LabelUse counts the lines that have a label.
type LabelUse struct {
	Name  string `json:"name"`
	Lines int    `json:"lines"`
}

// Line is one line's facts.
type Line struct {
	Address   Address
	PingLimit PingLimit
	// Labels are sorted by name.
	Labels []Label
}

// Header returns what must be stored beside the pages.
func (t *Table) Header() Header {
	if t == nil {
		return Header{}
	}
	return t.header
}

func (t *Table) page(number uint32) page {
	if t == nil {
		return ""
	}
	return t.pages.At(number)
}

func (t *Table) row(line uint32) row {
	if t == nil || t.bookmark == nil {
		return decodeRow(t.page(line / pageLines).cell(line % pageLines))
	}
	at := t.bookmark
	if line >= at.line && line/pageLines == at.line/pageLines {
		at.rest.skip(line - at.line)
	} else {
		at.rest = t.page(line / pageLines).from(line % pageLines)
	}
	at.line = line
	cells := at.rest
	return decodeRow(cells.counted())
}

// rows yields every line that has a row, ascending.
func (t *Table) rows(yield func(uint32, row) bool) {
	if t != nil {
		t.rowsIn(0, uint32(t.pages.Len()*pageLines))(yield)
	}
}

// rowsIn is rows for the pages of some lines.
func (t *Table) rowsIn(from, to uint32) iter.Seq2[uint32, row] {
	return func(yield func(uint32, row) bool) {
		for number := from / pageLines; number < to/pageLines; number++ {
			for i, cell := range t.page(number).cells {
				if cell != "" && !yield(number*pageLines+i, decodeRow(cell)) {
					return
				}
			}
		}
	}
}

// Pages yields each page that is not empty, as it is stored, by ascending number.
func (t *Table) Pages() iter.Seq2[uint32, string] {
	return func(yield func(uint32, string) bool) {
		for number := uint32(0); t != nil && int(number) < t.pages.Len(); number++ {
			if p := t.pages.At(number); p != "" && !yield(number, string(p)) {
				return
			}
		}
	}
}

// Empty reports whether no line has ever had a fact.
func (t *Table) Empty() bool { return t == nil || t.pages.Len() == 0 }

// MuchUnlike reports whether it takes megabytes that it does not share with another table, and over an eighth of its own.
func (t *Table) MuchUnlike(other *Table) bool {
	if t == nil || other == nil {
		return false
	}
	unlike := 0
	for range t.pages.Unlike(&other.pages) {
		unlike++
	}
	return unlike > max(1<<10, t.pages.Len()/8)
}

// Page returns one of the Pages.
func (t *Table) Page(number uint32) string { return string(t.page(number)) }

// Of returns a line's facts.
func (t *Table) Of(line uint32) Line {
	r := t.row(line)
	facts := Line{Address: r.address, PingLimit: r.limit}
	for number, value := range r.labels.all {
		facts.Labels = append(facts.Labels, Label{t.header.Labels[number].Name, value})
	}
	slices.SortFunc(facts.Labels, func(a, b Label) int { return strings.Compare(a.Name, b.Name) })
	return facts
}

// Address returns the address that is listed for a line, even if another has taken it.
func (t *Table) Address(line uint32) Address { return t.row(line).address }

// AnyLabel reports whether the value of one of a line's labels passes a test. Those of a retired line count.
func (t *Table) AnyLabel(line uint32, passes func(value string) bool) bool {
	r := t.row(line)
	for _, value := range r.labels.all {
		if passes(value) {
			return true
		}
	}
	return slices.ContainsFunc(r.shelved(), func(l Label) bool { return passes(l.Value) })
}

// Label returns the value of one of a line's labels, or "".
func (t *Table) Label(line uint32, name string) string { return t.label(t.row(line), name) }

func (t *Table) label(r row, name string) string {
	for number, value := range r.labels.all {
		if t.header.Labels[number].Name == name {
			return value
		}
	}
	return ""
}

// LabelNames returns the names that some line has, sorted.
func (t *Table) LabelNames() (names []string) {
	for _, use := range t.Header().Labels {
		if use.Lines > 0 {
			names = append(names, use.Name)
		}
	}
	slices.Sort(names)
	return names
}

// TakenBy returns the line that was given a line's address after it, if there is one.
func (t *Table) TakenBy(line uint32) (owner uint32, displaced bool) {
	r := t.row(line)
	return r.takenBy - 1, r.takenBy != 0
}

// Displaced lists the lines whose addresses other lines have taken, ascending. It reads the whole table.
func (t *Table) Displaced() []uint32 { return t.DisplacedFrom(0) }

// DisplacedFrom lists those of them whose targets have changed at a revision or later. It reads only their pages.
func (t *Table) DisplacedFrom(revision uint64) (lines []uint32) {
	for number, text := range t.Pages() {
		if page(text).retargeted() < revision {
			continue
		}
		for i, cell := range page(text).cells {
			if r := decodeRow(cell); r.takenBy != 0 && !r.retired && r.retargeted >= revision {
				lines = append(lines, number*pageLines+i)
			}
		}
	}
	return lines
}

// Target is what a line's collectors are told.
type Target struct {
	// Address is where to probe it. A displaced line has none.
	Address   Address
	PingLimit PingLimit
	Displaced bool
	// Shared says that an answer from the address may be another line's.
	Shared bool
	// SharedIP says the same of a ping, which has no port.
	SharedIP bool
	Since    Since
}

// Target returns a line's target.
func (t *Table) Target(line uint32) Target { return t.row(line).target() }

// RetargetedSince returns those of some lines whose targets have changed after a revision.
func (t *Table) RetargetedSince(revision uint64, lines []uint32) (changed []uint32) {
	untouched := ^uint32(0)
	for _, line := range lines {
		switch number := line / pageLines; {
		case number == untouched:
		case t.page(number).retargeted() <= revision:
			untouched = number
		case t.row(line).retargeted > revision:
			changed = append(changed, line)
		}
	}
	return changed
}

// TargetsOfLatest yields the lines that were retargeted at the table's own revision, ascending.
func (t *Table) TargetsOfLatest(yield func(uint32, Target) bool) {
	for number, text := range t.Pages() {
		if page(text).retargeted() != t.header.Revision {
			continue
		}
		for line, r := range t.rowsIn(number*pageLines, (number+1)*pageLines) {
			if r.retargeted == t.header.Revision && !yield(line, r.target()) {
				return
			}
		}
	}
}

// Prefetch brings some lines' rows into the processor's cache. Read one by one, each would wait for memory many times in turn.
func (t *Table) Prefetch(lines []uint32) {
	const cacheLine = 64
	var read byte
	for _, line := range lines {
		p := t.page(line / pageLines)
		for at := 0; at < len(p)*int(line%pageLines+1)/pageLines; at += cacheLine {
			read |= p[at]
		}
	}
	runtime.KeepAlive(read)
}
