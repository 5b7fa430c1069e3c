package former

import "github.com/quorvet/quorvet/internal/model/lineset"

// planes holds a past for every line, turned so that one word covers 64 lines in
// one window. A window costs about the same however many lines it marks.
type planes struct {
	blocks [][Memory]uint64 // by line/64; each is a ring
	newest int              // the ring's index of the newest window

	// The last answer of past, and the lines of its block that share it.
	known struct {
		block uint32
		lines uint64
		past  past
	}
}

// push adds a window in which the lines of a set are marked.
func (p *planes) push(marked lineset.Bitmap) {
	p.grow(len(marked))
	p.newest = (p.newest + Memory - 1) % Memory
	for i := range p.blocks {
		var word uint64
		if i < len(marked) {
			word = marked[i]
		}
		p.blocks[i][p.newest] = word
	}
}

// backfill marks, in every window, those of a set's lines whose id is at least first.
func (p *planes) backfill(marked lineset.Bitmap, first int) {
	for i, skipped := first/64, first%64; i < len(marked); i, skipped = i+1, 0 {
		for window := range Memory {
			p.blocks[i][window] |= marked[i] >> skipped << skipped
		}
	}
}

func (p *planes) grow(blocks int) {
	p.known.lines = 0
	if blocks > len(p.blocks) {
		p.blocks = append(make([][Memory]uint64, 0, blocks), p.blocks...)[:blocks]
	}
}

// word returns a block's marks of so many windows ago.
func (p *planes) word(block, age int) uint64 { return p.blocks[block][uint(p.newest+age)%Memory] }

// past returns a line's marks. It is quickest for lines in order, most of which are alike.
func (p *planes) past(line uint32) past {
	block, bit, k := line/64, line%64, &p.known
	if int(block) >= len(p.blocks) {
		return 0
	}
	if k.block != block || k.lines>>bit&1 == 0 {
		var differ uint64
		var marks past
		for age := range Memory {
			word := p.word(int(block), age)
			mark := word >> bit & 1
			differ, marks = differ|(word^-mark), marks|past(mark)<<age
		}
		k.block, k.lines, k.past = block, ^differ, marks
	}
	return k.past
}

// addStreaks adds to a set the lines marked in at least the last shortest windows, and fewer than longest.
func (p *planes) addStreaks(set lineset.Bitmap, shortest, longest int) {
	for i := range p.blocks {
		var enough uint64
		still := ^uint64(0)
		for age := 0; age < longest && still != 0; age++ {
			if still &= p.word(i, age); age == shortest-1 {
				enough = still
			}
		}
		set[i] |= enough &^ still
	}
}
