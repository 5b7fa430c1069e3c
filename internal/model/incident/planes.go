package incident

import (
	"math/bits"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// planes holds a past for every line, turned so that one word covers 64 lines in
// one window. A window costs about the same however many lines it marks.
type planes struct {
	windows [Memory]lineset.Bitmap // newest first, and all of one length
	// ever has the lines that are marked in any of them. It is empty until so many blocks have been asked for that it pays.
	ever  lineset.Bitmap
	asked int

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
	oldest := p.windows[Memory-1]
	copy(p.windows[1:], p.windows[:])
	clear(oldest[copy(oldest, marked):])
	p.windows[0] = oldest
}

// mark marks a line in the window of so many ago.
func (p *planes) mark(line uint32, age int) {
	p.known.lines = 0
	p.windows[age].Add(line)
	if len(p.ever) > 0 {
		p.ever.Add(line)
	}
}

// backfill marks, in every window, those of a set's lines whose id is at least first.
func (p *planes) backfill(marked lineset.Bitmap, first int) {
	p.ever = p.ever[:0]
	for i, skipped := first/64, first%64; i < len(marked); i, skipped = i+1, 0 {
		for window := range Memory {
			p.windows[window][i] |= marked[i] >> skipped << skipped
		}
	}
}

func (p *planes) grow(blocks int) {
	p.known.lines, p.ever, p.asked = 0, p.ever[:0], 0
	for age, window := range p.windows {
		if blocks > len(window) {
			p.windows[age] = append(make(lineset.Bitmap, 0, blocks), window...)[:blocks]
		}
	}
}

// word returns a block's marks of so many windows ago.
func (p *planes) word(block, age int) uint64 { return p.windows[age][block] }

// past returns a line's marks. It is quickest for lines in order, most of which are alike.
func (p *planes) past(line uint32) past {
	block, bit, k := line/64, line%64, &p.known
	if int(block) >= len(p.windows[0]) {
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

// any returns a block's lines that are marked in some of the last windows.
func (p *planes) any(block, windows int) uint64 {
	p.asked++
	if windows < Memory || p.asked <= len(p.windows[0])/16 {
		return p.between(block, 0, windows)
	}
	if len(p.ever) == 0 { // After a storm every block is asked for, several times a window.
		p.ever = append(p.ever, p.windows[0]...)
		for _, window := range p.windows[1:] {
			for at, word := range window[:len(p.ever)] {
				p.ever[at] |= word
			}
		}
	}
	return p.ever[block]
}

// between returns a block's lines that are marked at some age from one up to another.
func (p *planes) between(block, from, to int) (lines uint64) {
	for age := from; age < to; age++ {
		lines |= p.word(block, age)
	}
	return lines
}

// often returns a block's lines that are marked in at least so many of the recent windows.
func (p *planes) often(block, times int) uint64 {
	atLeast := [recent + 2]uint64{^uint64(0)}
	for age := range recent {
		for n := age + 1; n > 0; n-- {
			atLeast[n] |= atLeast[n-1] & p.word(block, age)
		}
	}
	return atLeast[min(times, recent+1)]
}

// always returns the lines that are marked in every window. It is given its answer from before the last push, and reuses that.
func (p *planes) always(before lineset.Bitmap) lineset.Bitmap {
	newest, oldest := p.windows[0], p.windows[Memory-1]
	lines := append(before, make(lineset.Bitmap, len(newest)-len(before))...)
	for at, still := range lines {
		still &= newest[at]
		others := newest[at] & oldest[at] &^ still
		for age := 1; age < Memory && others != 0; age++ {
			others &= p.word(at, age)
		}
		lines[at] = still | others
	}
	return lines
}

// FitfulRuns is how often a line must fail within Memory to be one that comes and goes.
const FitfulRuns = 4

// fitful returns a block's lines whose marks have come and gone FitfulRuns times.
func (p *planes) fitful(block int) uint64 {
	var before, once, twice, thrice, often uint64
	for age := range Memory {
		word := p.word(block, age)
		began := word &^ before
		before, once, twice, thrice, often = word, once|began, twice|once&began, thrice|twice&began, often|thrice&began
	}
	return often
}

// past holds one bit for each of the last Memory windows; bit 0 is the newest.
type past uint32

func (p past) last(windows int) past { return p & (1<<windows - 1) }
func (p past) count() int            { return bits.OnesCount32(uint32(p)) }

// runs counts the stretches of set bits.
func (p past) runs() int { return (p &^ (p >> 1)).count() }
