package placement

import (
	"bytes"
	"fmt"
)

// Numbering gives names the numbers 0, 1, 2... in the order in which it first
// meets them, at little more than the cost of their text. The zero value is
// ready to use.
type Numbering struct {
	list  pagedNames
	index nameIndex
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
	if n.list.len() > 0 {
		if id, ok := n.index.find(&n.list, name); ok {
			n.last = id
			return id, nil
		}
	}
	if err := checkName(name); err != nil {
		return 0, err
	}
	if n.list.len() == MaxLines {
		return 0, fmt.Errorf("there are more than %d different names", MaxLines)
	}
	n.last = n.index.add(&n.list, name)
	return n.last, nil
}

// Name returns the name that has a number.
func (n *Numbering) Name(number uint32) string { return n.list.at(number) }

// Len returns how many names have a number.
func (n *Numbering) Len() int { return n.list.len() }

const namesPerPage = 1 << 14

// pagedNames never copies more than a page in order to grow, so that tens of
// millions of names need no room for a second copy.
type pagedNames struct {
	pages []nameList
	count uint32
}

func (p *pagedNames) len() int { return int(p.count) }

func (p *pagedNames) add(name string) uint32 {
	id := p.count
	if id%namesPerPage == 0 {
		p.pages = append(p.pages, nameList{ends: make([]uint16, 0, namesPerPage)})
	}
	page := &p.pages[id/namesPerPage]
	if page.add(name); page.len() == namesPerPage {
		page.text = bytes.Clone(page.text) // It needs no spare capacity now.
	}
	p.count++
	return id
}

func (p *pagedNames) at(id uint32) string { return p.pages[id/namesPerPage].at(id % namesPerPage) }
