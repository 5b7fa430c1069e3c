package detect

import "sync"

// Packed series lie one after another in pages, in the order of their slots, so a pass over them seldom waits for memory.
// Each window writes them to new pages and frees the old, which leaves no holes.
const pageWords = 1024

// pages may hold a longer page, for a series with many troubled times.
type pages [][]int64

var freePages = sync.Pool{New: func() any { return new([pageWords]int64) }}

// A spot is where a packed series is. The zero one holds a new series.
type spot struct {
	page        uint32
	from, words uint16
}

func (ps pages) get(at spot) packed {
	if at.words == 0 {
		return nil
	}
	return ps[at.page][at.from:][:at.words]
}

func (ps *pages) add(p packed) spot {
	last := len(*ps) - 1
	if last < 0 || len((*ps)[last])+len(p) > pageWords {
		page, _ := freePages.Get().(*[pageWords]int64)
		*ps, last = append(*ps, page[:0]), last+1
	}
	from := len((*ps)[last])
	(*ps)[last] = append((*ps)[last], p...)
	return spot{uint32(last), uint16(from), uint16(len(p))}
}

func (ps *pages) free() {
	for _, page := range *ps {
		if cap(page) == pageWords {
			freePages.Put((*[pageWords]int64)(page[:pageWords]))
		}
	}
	clear(*ps)
	*ps = (*ps)[:0]
}
