package facts

import (
	"hash/maphash"
	"iter"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// FirstTaking returns an edit's line that would take the address of a spared one, and that one. Each edit must give its line a new address.
// Two dated leases are left to their dates. It looks only among the lines that so many of the latest amendments may have retargeted.
func (t *Table) FirstTaking(edits iter.Seq[Edit], amendments int, spared func(line uint32) bool) (taker, loser uint32, found bool) {
	count := 0
	for range edits {
		count++
	}
	if count == 0 {
		return 0, 0, false
	}
	seed, size := maphash.MakeSeed(), min(64*count+1<<16, 1<<28)
	bit := func(a Address) uint32 { return uint32(maphash.Comparable(seed, a.ip()) % uint64(size)) }
	wanted := lineset.NewBitmap(size)
	for edit := range edits {
		wanted.Add(bit(*edit.Address))
	}
	holders, recent := map[[16]byte][]uint32{}, t.revisionBefore(amendments)
	for number, text := range t.Pages() {
		if page(text).retargeted() < recent {
			continue
		}
		for i, cell := range page(text).cells {
			line, address := number*pageLines+i, claimIn(cell)
			if address != (Address{}) && wanted.Has(bit(address)) && spared(line) {
				holders[address.ip()] = append(holders[address.ip()], line)
			}
		}
	}
	for edit := range edits {
		for _, line := range holders[edit.Address.ip()] {
			held := t.row(line)
			overlaps := edit.Address.Covers(held.address) || held.address.Covers(*edit.Address)
			if dated := edit.Since != 0 && held.since != 0; overlaps && !dated {
				return edit.Line, line, true
			}
		}
	}
	return 0, 0, false
}

// revisionBefore returns a revision that is no later than any at which so many of the latest amendments have retargeted a line.
func (t *Table) revisionBefore(amendments int) uint64 {
	var revisions []uint64
	for _, text := range t.Pages() {
		revisions = append(revisions, page(text).retargeted())
	}
	slices.Sort(revisions)
	revisions = slices.Compact(revisions)
	if amendments >= len(revisions) {
		return 0
	}
	return revisions[len(revisions)-amendments-1]
}
