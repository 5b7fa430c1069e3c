package facts

import (
	"iter"
	"strings"
)

// A Batch is edits in parts, so that millions of them need no second copy to grow, to be sorted or to be sent.
type Batch []Edits

// sortedLines is how many consecutive lines a Sorter keeps together. Their edits fit in the processor's cache.
const sortedLines = 1 << 13

// A Sorter takes edits in any order. The zero value is empty.
type Sorter struct{ parts [][]byte }

// Add takes a copy of one.
func (s *Sorter) Add(edit Edit) {
	part := int(edit.Line / sortedLines)
	s.parts = append(s.parts, make([][]byte, max(0, part+1-len(s.parts)))...)
	s.parts[part] = AppendEdit(s.parts[part], edit)
}

// Batch returns the edits by ascending line, and empties the sorter.
func (s *Sorter) Batch() (b Batch) {
	for i, part := range s.parts {
		if s.parts[i] = nil; len(part) > 0 {
			b = append(b, EditsIn(part).Sorted())
		}
	}
	return b
}

// All is Edits.All.
func (b Batch) All(yield func(Edit) bool) {
	for _, part := range b {
		for edit := range part.All {
			if !yield(edit) {
				return
			}
		}
	}
}

// Bytes returns those of one list with all the edits. They must not be changed.
func (b Batch) Bytes() []byte {
	var joined strings.Builder
	for _, part := range b {
		joined.WriteString(string(part))
	}
	return Edits(joined.String()).Bytes()
}

// A Cost is what it takes to make some edits.
type Cost struct {
	Rows, Bytes int
	// Pages are written again, each as a whole.
	Pages int
	// last is the page of the last edit, plus one.
	last uint32
}

func (c *Cost) add(line uint32, bytes int) {
	if page := line/pageLines + 1; page != c.last {
		c.Pages, c.last = c.Pages+1, page
	}
	c.Rows, c.Bytes = c.Rows+1, c.Bytes+bytes
}

// Reaches reports whether any part of it is as great as a limit's.
func (c Cost) Reaches(limit Cost) bool {
	return c.Rows >= limit.Rows || c.Bytes >= limit.Bytes || c.Pages >= limit.Pages
}

// Cost reads the whole batch.
func (b Batch) Cost() (c Cost) {
	for _, part := range b {
		for line, encoded := range part.each {
			c.add(line, len(encoded))
		}
	}
	return c
}

// Drain yields the edits in order, in lists that each end once they reach a limit. The batch lets go of what has been yielded.
func (b Batch) Drain(limit Cost) iter.Seq[Edits] {
	return func(yield func(Edits) bool) {
		var list []byte
		var cost Cost
		for i, part := range b {
			b[i] = ""
			for line, encoded := range part.each {
				list = append(list, encoded...)
				if cost.add(line, len(encoded)); !cost.Reaches(limit) {
					continue
				}
				if !yield(EditsIn(list)) {
					return
				}
				list, cost = make([]byte, 0, len(list)), Cost{}
			}
		}
		if len(list) > 0 {
			yield(EditsIn(list))
		}
	}
}
