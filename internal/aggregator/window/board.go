package window

import (
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/pooled"
)

// board is what the rank needs of the best views. Each view is put on it as it comes, so little is left to do after the last.
type board struct {
	// posted has each committee's view as it is on the board, and places what that says of ports and nodes.
	posted     []*view
	places     [][]pooled.Part
	counts     fdr.Histogram
	candidates int
	// byLine has each line's level, or 0, in whole words of a bitmap. It is nil until there are candidates enough for a graded set.
	byLine []fdr.LogE
}

// post brings the board up to date with a committee's best view.
func (t *tally) post(committee int) {
	if t.board == nil {
		t.board = &board{posted: make([]*view, len(t.committees)), places: make([][]pooled.Part, len(t.committees))}
	}
	b, lines := t.board, t.activeEpoch.Committees[committee].Lines
	old, v := b.posted[committee], t.committees[committee].view
	if v == old {
		return
	}
	if old != nil {
		b.remove(t.list(committee, &old.candidates), lines)
	}
	b.posted[committee], b.places[committee] = v, nil
	if v != nil {
		b.places[committee] = pooled.Parts(t.activeEpoch.Epoch, committee, v.places)
		b.add(t.list(committee, &v.candidates), lines)
	}
	if b.byLine != nil || b.candidates < gradedFrom {
		return
	}
	b.byLine = make([]fdr.LogE, (t.activeEpoch.Inventory.Len()+63)/64*64)
	for i, v := range b.posted {
		if v != nil {
			b.place(t.list(i, &v.candidates), t.activeEpoch.Committees[i].Lines)
		}
	}
}

// list unpacks one of a view's lists. The result holds until the next call.
func (t *tally) list(committee int, l *levelled) *listing {
	return l.unpack(&t.scratch, len(t.activeEpoch.Committees[committee].Lines))
}

func (b *board) add(l *listing, lines []uint32) {
	b.candidates += len(l.levels)
	counts, levels := &b.counts, l.levels
	for ; len(levels) >= 4; levels = levels[4:] {
		if (levels[0]^levels[1])|(levels[1]^levels[2])|(levels[2]^levels[3]) == 0 { // Dead lines have one level, and each count would wait for the last.
			counts[levels[0]] += 4
			continue
		}
		counts[levels[0]]++
		counts[levels[1]]++
		counts[levels[2]]++
		counts[levels[3]]++
	}
	for _, level := range levels {
		counts[level]++
	}
	b.place(l, lines)
}

func (b *board) remove(l *listing, lines []uint32) {
	b.candidates -= len(l.levels)
	for _, level := range l.levels {
		b.counts[level]--
	}
	clear(l.levels)
	b.place(l, lines)
}

func (b *board) place(l *listing, lines []uint32) {
	byLine, levels := b.byLine, l.levels[:len(l.positions)]
	if byLine == nil {
		return
	}
	if len(levels) == len(lines) {
		placeAll(byLine, lines, levels)
		return
	}
	for i, position := range l.positions {
		byLine[lines[position]] = levels[i]
	}
}

// placeAll gives each of some ascending lines its level. A committee has whole nodes, so it copies most in blocks.
func placeAll(byLine []fdr.LogE, lines []uint32, levels []fdr.LogE) {
	const block = 64
	for len(lines) > 0 {
		n := min(block, len(lines))
		if first := lines[0]; int(lines[n-1]-first) == n-1 {
			copy(byLine[first:], levels[:n])
		} else {
			for i, line := range lines[:n] {
				byLine[line] = levels[i]
			}
		}
		lines, levels = lines[n:], levels[n:]
	}
}
