package detect

import "sync"

// Packed series lie one after another in pages, in the order of their slots, so a pass over them seldom waits for memory.
// Each window writes them to new pages and frees the old, which leaves no holes.
const pageWords = 1024

type pages []page

type page struct {
	words  []int64 // more than pageWords only for a series with many troubled times
	series int     // that it holds
}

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
	return ps[at.page].words[at.from:][:at.words]
}

func (ps *pages) add(p packed) spot {
	if len(p) == 0 {
		return spot{}
	}
	last := len(*ps) - 1
	if last < 0 || len(p) > cap((*ps)[last].words)-len((*ps)[last].words) {
		fresh, _ := freePages.Get().(*[pageWords]int64)
		*ps, last = append(*ps, page{words: fresh[:0]}), last+1
	}
	to := &(*ps)[last]
	from := len(to.words)
	to.words, to.series = append(to.words, p...), to.series+1
	return spot{uint32(last), uint16(from), uint16(len(p))}
}

// remove frees a page with its last series.
func (ps pages) remove(at spot) {
	if at.words == 0 {
		return
	}
	if ps[at.page].series--; ps[at.page].series == 0 {
		ps[at.page].free()
	}
}

func (p *page) free() {
	if cap(p.words) == pageWords {
		freePages.Put((*[pageWords]int64)(p.words[:pageWords]))
	}
	*p = page{}
}

func (ps *pages) free() {
	for i := range *ps {
		(*ps)[i].free()
	}
	*ps = (*ps)[:0]
}
