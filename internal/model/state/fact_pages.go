package state

import (
	"errors"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// The table of facts is stored as its header, and its pages by number. Each page has two slots. The live page is in one,
// and a large edit writes the other (large_edit.go). So a swap only has to say which is which.

var (
	keyFacts     = []byte("facts")
	keyFactSlots = []byte("edit-slots")
	factSlots    = [2]table{"facts/", "facts2/"}
)

// liveSlot returns where a page of the live table is.
func (h *Head) liveSlot(page uint32) int {
	if h.secondSlots.Has(page) {
		return 1
	}
	return 0
}

func (h *Head) livePageKey(page uint32) []byte { return factSlots[h.liveSlot(page)].key(uint64(page)) }

func (h *Head) shadowPageKey(page uint32) []byte {
	return factSlots[1-h.liveSlot(page)].key(uint64(page))
}

// writeFacts gives every key of the live table, and of any shadow.
func (h *Head) writeFacts(set func(key, value []byte)) error {
	for number, page := range h.Facts.Pages() {
		set(h.livePageKey(number), []byte(page))
	}
	if e := h.LargeEdit; e != nil {
		for _, number := range e.stored.IDs() {
			set(h.shadowPageKey(number), []byte(e.shadow.Page(number)))
		}
	}
	return saveWith(set, keyFacts, h.Facts.Header())
}

// scanPages visits the stored pages of the live table, or those of the shadow.
func (h *Head) scanPages(r raftlog.Reader, live bool, visit func(number uint32, page string)) (err error) {
	for slot, pages := range factSlots {
		err = errors.Join(err, pages.scan(r, 0, math.MaxUint64, false, func(number uint64, page []byte) (bool, error) {
			if isLive := h.liveSlot(uint32(number)) == slot; isLive == live {
				visit(uint32(number), string(page))
			}
			return true, nil
		}))
	}
	return err
}

// loadFacts reads the live table, if one is stored.
func (h *Head) loadFacts(r raftlog.Reader) error {
	var header *facts.Header
	if err := errors.Join(load(r, keyFacts, &header), load(r, keyFactSlots, &h.secondSlots)); err != nil || header == nil {
		return err
	}
	loader := facts.NewLoader(*header)
	err := h.scanPages(r, true, loader.Add)
	h.Facts = loader.Table()
	return err
}

// takeListed takes out the facts that came with the loaded epochs, and returns the latest.
func (h *Head) takeListed() (listed *facts.Table) {
	for active := range h.Epochs {
		listed = active.Inventory.TakeListed()
	}
	if h.Current == nil && h.Next != nil {
		listed = h.Next.Inventory.TakeListed()
	}
	return listed
}

// withPages returns a copy of a set of pages, with some more, which ascend.
func withPages(set lineset.Bitmap, pages []uint32) lineset.Bitmap {
	if len(pages) == 0 {
		return set
	}
	set = slices.Concat(set, make(lineset.Bitmap, max(0, int(pages[len(pages)-1]/64)+1-len(set))))
	set.Add(pages...)
	return set
}
