// Package paged has a long list that is cheap to copy with a few changes.
package paged

import (
	"cmp"
	"iter"
	"slices"
)

const pageSize = 1024

// A List holds zero wherever nothing was set. A fork shares every page that it has not written to.
// A page of zeros takes no memory.
type List[T comparable] struct {
	pages []*[pageSize]T
	// own marks the pages that no other list shares. While it is nil, pages itself is shared.
	own    []bool
	length uint32
}

// Filled returns a list of some length. fill is given each stretch of it in turn, to write its values.
func Filled[T comparable](length int, fill func(values []T)) List[T] {
	p := List[T]{length: uint32(length)}
	for from := 0; from < length; from += pageSize {
		page := new([pageSize]T)
		fill(page[:min(pageSize, length-from)])
		p.pages, p.own = append(p.pages, page), append(p.own, true)
	}
	return p
}

// Fork returns a copy that may be changed. The original must not change again.
func (p *List[T]) Fork() List[T] { return List[T]{pages: p.pages, length: p.length} }

// Len exceeds every index that was set.
func (p *List[T]) Len() int { return int(p.length) }

// At returns zero beyond the end.
func (p *List[T]) At(i uint32) (value T) {
	if page := p.page(i / pageSize); page != nil {
		return page[i%pageSize]
	}
	return value
}

func (p *List[T]) page(index uint32) *[pageSize]T {
	if int(index) < len(p.pages) {
		return p.pages[index]
	}
	return nil
}

// Set lengthens the list if it must.
func (p *List[T]) Set(i uint32, value T) {
	if p.length = max(p.length, i+1); p.At(i) == value {
		return
	}
	if p.own == nil {
		p.pages, p.own = slices.Clone(p.pages), make([]bool, len(p.pages))
	}
	index := int(i / pageSize)
	for len(p.pages) <= index {
		p.pages, p.own = append(p.pages, nil), append(p.own, false)
	}
	if !p.own[index] {
		page := new([pageSize]T)
		if shared := p.pages[index]; shared != nil {
			*page = *shared
		}
		p.pages[index], p.own[index] = page, true
	}
	p.pages[index][i%pageSize] = value
}

// Add appends a value, and returns its index.
func (p *List[T]) Add(value T) uint32 {
	p.Set(p.length, value)
	return p.length - 1
}

// All yields each index and its value.
func (p *List[T]) All(yield func(uint32, T) bool) {
	var zeros [pageSize]T
	for from := uint32(0); from < p.length; from += pageSize {
		for i, value := range cmp.Or(p.page(from/pageSize), &zeros)[:min(pageSize, p.length-from)] {
			if !yield(from+uint32(i), value) {
				return
			}
		}
	}
}

// A Run is the indexes from From up to but not including To.
type Run struct{ From, To uint32 }

// Runs yields the whole list in order, as runs of equal values. Neighbouring runs may have the same value.
func (p *List[T]) Runs(yield func(Run, T) bool) {
	var zeros [pageSize]T
	for from := uint32(0); from < p.length; from += pageSize {
		for run, value := range RunsIn(cmp.Or(p.page(from/pageSize), &zeros)[:min(pageSize, p.length-from)]) {
			if !yield(Run{from + run.From, from + run.To}, value) {
				return
			}
		}
	}
}

// RunsIn is Runs for a slice.
func RunsIn[T comparable](values []T) iter.Seq2[Run, T] {
	return func(yield func(Run, T) bool) {
		for from, to := 0, 0; from < len(values); from = to {
			for to < len(values) && values[to] == values[from] {
				to++
			}
			if !yield(Run{uint32(from), uint32(to)}, values[from]) {
				return
			}
		}
	}
}

// Unlike yields where p differs from another list. It skips the pages that they share.
func (p *List[T]) Unlike(other *List[T]) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for from := uint32(0); from < p.length; from += pageSize {
			if p.page(from/pageSize) == other.page(from/pageSize) {
				continue
			}
			for i := from; i < min(from+pageSize, p.length); i++ {
				if p.At(i) != other.At(i) && !yield(i) {
					return
				}
			}
		}
	}
}
