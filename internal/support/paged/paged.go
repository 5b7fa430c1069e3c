// Package paged has a long list that is cheap to copy with a few changes.
package paged

import "slices"

const pageSize = 256

// A List never changes. It holds the zero value wherever nothing was set.
type List[T any] struct{ pages []*[pageSize]T }

// At returns the value at an index.
func (l List[T]) At(i uint32) (value T) {
	if page := int(i / pageSize); page < len(l.pages) && l.pages[page] != nil {
		return l.pages[page][i%pageSize]
	}
	return value
}

// Cap exceeds every index that was set.
func (l List[T]) Cap() uint32 { return uint32(len(l.pages)) * pageSize }

// A Draft is a changed copy of a list, with which it shares the pages that it has not set.
// It must not be set again once its List is in use.
type Draft[T any] struct {
	List[T]
	base List[T]
}

// Draft starts a copy.
func (l List[T]) Draft() *Draft[T] { return &Draft[T]{List[T]{slices.Clone(l.pages)}, l} }

// Set changes the value at an index.
func (d *Draft[T]) Set(i uint32, value T) {
	page := int(i / pageSize)
	for page >= len(d.pages) {
		d.pages = append(d.pages, nil)
	}
	if d.pages[page] == nil {
		d.pages[page] = new([pageSize]T)
	} else if page < len(d.base.pages) && d.pages[page] == d.base.pages[page] {
		d.pages[page] = new(*d.pages[page])
	}
	d.pages[page][i%pageSize] = value
}
