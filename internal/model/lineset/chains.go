package lineset

import "github.com/quorvet/quorvet/internal/support/paged"

// Chains says which of many sets each id is in. Ids that are in the same sets share one chain, so it takes
// a word for each id, and a link only where a set tells ids apart. The zero value has no sets.
type Chains struct {
	of    []Chain // by id
	links paged.List[link]
}

// A Chain stands for some of the sets. Zero is none of them.
type Chain uint32

type link struct {
	set  uint32
	rest Chain
}

// Add notes the ids of a set, under a number. It passes over those whose newest set makes this one needless, if that test is given.
func (c *Chains) Add(set uint32, ids func(yield func(uint32) bool), needless func(newest uint32) bool) {
	longer := map[Chain]Chain{}
	extended := func(was Chain) Chain {
		if was != 0 && needless != nil && needless(c.links.At(uint32(was-1)).set) {
			return was
		}
		if longer[was] == 0 {
			longer[was] = Chain(1 + c.links.Add(link{set, was}))
		}
		return longer[was]
	}
	batch := make([]uint32, 0, chainBatch)
	for id := range ids {
		batch = append(batch, id)
		if len(batch) == chainBatch {
			c.extend(batch, extended)
			batch = batch[:0]
		}
	}
	c.extend(batch, extended)
}

const chainBatch = 128

func (c *Chains) extend(ids []uint32, extended func(Chain) Chain) {
	// Each scattered id misses the processor's cache. In a tight loop, those misses overlap.
	var chains [chainBatch]Chain
	for i, id := range ids {
		chains[i] = c.Of(id)
	}
	was, is := ^Chain(0), Chain(0) // Neighbours mostly have the same chain.
	for i, id := range ids {
		if chains[i] != was {
			was, is = chains[i], extended(chains[i])
		}
		if int(id) >= len(c.of) {
			c.of = append(c.of, make([]Chain, int(id)+1-len(c.of))...)
		}
		c.of[id] = is
	}
}

// Of returns an id's chain.
func (c *Chains) Of(id uint32) Chain {
	if int(id) >= len(c.of) {
		return 0
	}
	return c.of[id]
}

// Sets yields the numbers of a chain's sets, newest first.
func (c *Chains) Sets(chain Chain) func(yield func(uint32) bool) {
	return func(yield func(uint32) bool) {
		for chain != 0 {
			l := c.links.At(uint32(chain - 1))
			if !yield(l.set) {
				return
			}
			chain = l.rest
		}
	}
}

// Links returns how many it has, of eight bytes each.
func (c *Chains) Links() int { return c.links.Len() }

// Size returns how many bytes it takes.
func (c *Chains) Size() int { return 4*cap(c.of) + 8*c.Links() }
