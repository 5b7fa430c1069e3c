package lineset

// Counts has a count of up to 127 for each of 64 lines. Word i holds bit i of every count,
// so that all 64 are added to, or compared, in a few instructions.
type Counts [7]uint64

// Add adds one for some of the lines.
func (c *Counts) Add(lines uint64) {
	for bit := 0; lines != 0; bit++ {
		c[bit], lines = c[bit]^lines, c[bit]&lines
	}
}

// AtLeast returns the lines whose count is n or more. n is from 0 to 127.
func (c *Counts) AtLeast(n int) uint64 {
	enough := ^uint64(0)
	for bit, word := range c {
		if n>>bit&1 == 1 {
			enough &= word
		} else {
			enough |= word
		}
	}
	return enough
}
