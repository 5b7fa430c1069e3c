package detect

import "sync"

// Packed series lie one after another in pages, in the order in which they were written. A series that changes is written anew.
// Those that are polled together are written together, so their page is soon free, and a pass over them seldom waits for memory.
const pageWords = 1024

type pages struct {
	all    []page
	unused []uint32 // places in all
	// filling has the pages that are being filled, plus 1: for series that are awake, and for those that doze, and so stay longer.
	filling [2]uint32
	words   int // that series take
}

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

func (ps *pages) get(at spot) packed {
	if at.words == 0 {
		return nil
	}
	return ps.all[at.page].words[at.from:][:at.words]
}

func (ps *pages) add(p packed, dozing bool) spot {
	at := ps.reserve(len(p), dozing)
	copy(ps.get(at), p)
	return at
}

// pack adds a series, and spoils s.
func (ps *pages) pack(s *series, dozing bool) spot {
	var used shape
	troubled := s.strip()
	at := ps.reserve(used.find(s)+len(troubled), dozing)
	ps.get(at).fill(s, &used, troubled)
	return at
}

// reserve makes room for a series of so many words.
func (ps *pages) reserve(words int, dozing bool) spot {
	if words == 0 {
		return spot{}
	}
	filling := &ps.filling[0]
	if dozing {
		filling = &ps.filling[1]
	}
	if *filling == 0 || words > cap(ps.all[*filling-1].words)-len(ps.all[*filling-1].words) {
		*filling = ps.begin(words) + 1
	}
	to := &ps.all[*filling-1]
	from := len(to.words)
	to.words, to.series = to.words[:from+words], to.series+1
	ps.words += words
	return spot{*filling - 1, uint16(from), uint16(words)}
}

// begin returns the place of an empty page with room for so many words.
func (ps *pages) begin(words int) (place uint32) {
	if n := len(ps.unused); n > 0 {
		place, ps.unused = ps.unused[n-1], ps.unused[:n-1]
	} else {
		place, ps.all = uint32(len(ps.all)), append(ps.all, page{})
	}
	if words > pageWords {
		ps.all[place].words = make([]int64, 0, words)
		return place
	}
	fresh, _ := freePages.Get().(*[pageWords]int64)
	ps.all[place].words = fresh[:0]
	return place
}

// remove frees a page with its last series.
func (ps *pages) remove(at spot) {
	if at.words == 0 {
		return
	}
	p := &ps.all[at.page]
	ps.words -= int(at.words)
	p.series--
	if p.series == 0 {
		p.free()
		ps.unused = append(ps.unused, at.page)
		for kind, filling := range ps.filling {
			if filling == at.page+1 {
				ps.filling[kind] = 0
			}
		}
	}
}

// sparse reports whether the pages have many holes, as they do if a few series of each have stopped.
func (ps *pages) sparse() bool {
	const spare = 4
	return (len(ps.all)-len(ps.unused)-spare)*pageWords > ps.words*4/3
}

func (p *page) free() {
	if cap(p.words) == pageWords {
		freePages.Put((*[pageWords]int64)(p.words[:pageWords]))
	}
	*p = page{}
}
