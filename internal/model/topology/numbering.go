package topology

import (
	"fmt"
)

// Numbering gives names the numbers 0, 1, 2... in the order in which it first
// meets them, at little more than the cost of their text. The zero value is
// ready to use.
type Numbering struct {
	list  pagedNames
	index hashIndex[string]
	last  uint32 // the number that it gave last
}

// Number returns the number of name. It refuses a name that an inventory would.
func (n *Numbering) Number(name string) (uint32, error) {
	// A file mostly repeats a name, or goes through them in the same order again.
	// Trying those first spares the index, in which every look misses the CPU's cache.
	for id := n.last; id < min(n.last+2, n.list.count); id++ {
		if n.list.at(id) == name {
			n.last = id
			return id, nil
		}
	}
	if id, ok := n.index.find(n.list.at, name); ok {
		n.last = id
		return id, nil
	}
	if err := CheckName(name); err != nil {
		return 0, err
	}
	if n.list.len() == MaxLines {
		return 0, fmt.Errorf("there are more than %d different names", MaxLines)
	}
	n.last = n.list.add(name)
	n.index.grow(n.list.at)
	return n.last, nil
}

// Find returns the number of a name, if it has one. Unlike Number, it changes nothing.
func (n *Numbering) Find(name string) (uint32, bool) { return n.index.find(n.list.at, name) }

// Name returns the name that has a number.
func (n *Numbering) Name(number uint32) string { return n.list.at(number) }

// Len returns how many names have a number.
func (n *Numbering) Len() int { return n.list.len() }
