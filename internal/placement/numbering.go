package placement

import (
	"errors"
	"math"
)

// Numbering gives names the numbers 0, 1, 2... in the order in which it first
// meets them, at little more than the cost of their text. The zero value is
// ready to use.
type Numbering struct {
	list  nameList
	index nameIndex
}

// Number returns the number of name. It refuses a name that an inventory would.
func (n *Numbering) Number(name string) (uint32, error) {
	if n.list.len() > 0 {
		if id, ok := n.index.find(&n.list, name); ok {
			return id, nil
		}
	}
	if err := checkName(name); err != nil {
		return 0, err
	}
	if uint64(len(n.list.text))+uint64(len(name)) > math.MaxUint32 {
		return 0, errors.New("the names take more than 4 GiB")
	}
	return n.index.add(&n.list, name), nil
}

// Name returns the name that has a number.
func (n *Numbering) Name(number uint32) string { return n.list.at(number) }

// Len returns how many names have a number.
func (n *Numbering) Len() int { return n.list.len() }
