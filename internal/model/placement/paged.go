package placement

import (
	"iter"
	"slices"
)

const pageSize = 1024

// A paged list is cheap to copy and change: a fork shares every page that it has not written to.
// A page of zeros takes no memory.
type paged[T comparable] struct {
	pages []*[pageSize]T
	// own marks the pages that no other list shares. While it is nil, pages itself is shared.
	own    []bool
	length uint32
}

// fork returns a copy that may be changed. The original must not change again.
func (p *paged[T]) fork() paged[T] { return paged[T]{pages: p.pages, length: p.length} }

func (p *paged[T]) len() int { return int(p.length) }

// at returns zero beyond the end.
func (p *paged[T]) at(i uint32) (value T) {
	if page := p.page(i / pageSize); page != nil {
		return page[i%pageSize]
	}
	return value
}

func (p *paged[T]) page(index uint32) *[pageSize]T {
	if int(index) < len(p.pages) {
		return p.pages[index]
	}
	return nil
}

// set lengthens the list if it must.
func (p *paged[T]) set(i uint32, value T) {
	if p.length = max(p.length, i+1); p.at(i) == value {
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

func (p *paged[T]) add(value T) uint32 {
	p.set(p.length, value)
	return p.length - 1
}

func (p *paged[T]) all(yield func(uint32, T) bool) {
	for i := uint32(0); i < p.length && yield(i, p.at(i)); {
		i++
	}
}

// unlike yields where p differs from another list. It skips the pages that they share.
func (p *paged[T]) unlike(other *paged[T]) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for from := uint32(0); from < p.length; from += pageSize {
			if p.page(from/pageSize) == other.page(from/pageSize) {
				continue
			}
			for i := from; i < min(from+pageSize, p.length); i++ {
				if p.at(i) != other.at(i) && !yield(i) {
					return
				}
			}
		}
	}
}
