package state

import (
	"errors"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// A final late list never changes, and readers wait for it. So it does not wait for a collector that may be dead, or a liar.
// If that collector was only cut off, the alerts that its reports prove go into the window's addendum. The window counts as
// open and missed until the addendum ends. An addendum has no label and no digest. It is stored under the key that the open
// list had, with one more byte if it has ended complete.

// Conclude is an Extend that ends a window's late list, or its addendum if the list has ended already.
type Conclude struct {
	Extend
	// Awaited, if set, opens an addendum. It is a packed set of the committees that may still have an alert to add.
	Awaited []byte `json:"awaited,omitempty"`
}

// NewConclude returns the command for a final Extend. It opens an addendum for some ascending committees, if there are any.
func NewConclude(last *Extend, awaited []uint32) *Conclude {
	if len(awaited) == 0 {
		return &Conclude{Extend: *last}
	}
	return &Conclude{*last, lineset.AppendPacked(nil, awaited)}
}

// Kind implements Command.
func (*Conclude) Kind() Kind { return 2050 }

func (e *Conclude) apply(c *change) ([]byte, error) {
	h := c.head
	entry, wasMissed := h.FindMissed(e.Window)
	if !e.Final || e.Awaited != nil && (entry.Addendum || e.Complete) {
		return refuse("window %d cannot have an addendum", e.Window)
	}
	return e.extend(c, func() {
		if wasMissed {
			h.Grace.cover(e.Window, h.Last)
		}
		if e.Awaited == nil {
			h.shut(e.Window)
			return
		}
		h.miss(MissedWindow{Window: e.Window, Unranked: entry.Unranked, Committees: e.Awaited, Addendum: true, Partial: entry.Partial})
	})
}

// amend adds alerts to an open addendum.
func (l *Late) amend(c *change, added *wire.AlertList) error {
	before, err := readOpenList(c.tx, l.Window, c.head.Current.Inventory.Len())
	alerts, _ := before.Merge(added)
	if packed := alerts.Exact(); l.Final && l.Complete {
		c.tx.Set(openListKey(l.Window), append(slices.Clip(packed), 1))
	} else if added.Len() > 0 {
		c.tx.Set(openListKey(l.Window), packed)
	}
	return err
}

// keepOnlyAddenda shuts every other open window, and those of which a backup lacks something that a ranking needs.
func (c *change) keepOnlyAddenda() (failure error) {
	h, stored := c.head, c.tx.WithGaps()
	keeps := func(missed MissedWindow) bool {
		if !missed.Addendum {
			return false
		}
		_, setErr := loadRecord(stored, missed.Window)
		_, undecidedErr := countUndecided(stored, missed.Window)
		list, listErr := readLateLink(stored, missed.Window)
		err := errors.Join(setErr, undecidedErr, listErr)
		if err != nil && !errors.Is(err, ErrLost) {
			failure = err
		}
		return err == nil && list.Final
	}
	entries, shelves := h.Missed, h.Shelves
	h.Open, h.Missed, h.Shelves = nil, nil, nil
	for _, missed := range entries {
		if keeps(missed) {
			h.Open, h.Missed = append(h.Open, missed.Window), append(h.Missed, missed)
		}
	}
	for _, shelf := range shelves {
		for window := shelf.From; window <= shelf.Through; window++ {
			if keeps(shelf.entry(window)) {
				h.addShelf(Shelf{Span{window, window}, shelf.Like})
			}
		}
	}
	return failure
}

// endAddenda has the addenda of the windows up to one take no more alerts.
func (h *Head) endAddenda(through int64) {
	ends := func(missed MissedWindow) bool { return missed.Addendum && missed.Window <= through }
	h.Open = slices.DeleteFunc(slices.Clone(h.Open), func(window int64) bool {
		missed, _ := h.FindMissed(window)
		return ends(missed)
	})
	h.Missed = slices.DeleteFunc(slices.Clone(h.Missed), ends)
	var shelves []Shelf
	for _, shelf := range h.Shelves {
		if ends(shelf.entry(shelf.From)) {
			shelf.From = through + 1
		}
		if shelf.From <= shelf.Through {
			shelves = append(shelves, shelf)
		}
	}
	h.Shelves = shelves
	h.advanceFinal()
}

// lateAlerts returns all that an open window has.
func (h *Head) lateAlerts(r raftlog.Reader, window int64) (wire.AlertList, error) {
	limit := h.Current.Inventory.Len()
	alerts, err := readOpenList(r, window, limit)
	if entry, _ := h.FindMissed(window); !entry.Addendum || err != nil {
		return alerts, err
	}
	link, err := readLateLink(r, window)
	if err != nil {
		return alerts, err
	}
	listed, _, err := wire.CutAlertList(link.packed, limit)
	alerts, _ = listed.Merge(&alerts)
	return alerts, err
}

// Addendum returns the late alerts that came after a window's list had ended. Final and Complete are as in LateAlerts.
func (s *Store) Addendum(window int64) (*wire.LateList, error) {
	return s.unpacked(s.PackedAddendum(window))
}

// LateAlerts returns those of a window's list and its addendum together. They are Final once
// no more can come, and Complete if no absent report could add one. It fails as Late does.
func (s *Store) LateAlerts(window int64) (*wire.LateList, error) {
	list, addendum, err := s.lateInParts(window)
	listed, err := s.unpacked(list, err)
	all, err := s.unpacked(addendum, err)
	if err != nil {
		return nil, err
	}
	if len(all.Alerts) > 0 {
		listed.Alerts, _ = mergeAlerts(listed.Alerts, all.Alerts)
	}
	all.Alerts = listed.Alerts
	return all, nil
}

func (s *Store) lateInParts(window int64) (list, addendum PackedLate, err error) {
	ended := s.Head().LateFinal(window) // What is read next can only be newer.
	list, err = s.PackedLate(window)
	if err != nil || !list.Final || list.Complete || errors.Is(s.Head().LateAbsent(window), ErrCutShort) {
		return list, PackedLate{LateList: wire.LateList{Window: window, Final: list.Final, Complete: list.Complete}}, err
	}
	addendum, err = view(s, func(r raftlog.Reader) (found PackedLate, _ error) {
		rest, err := r.Get(openListKey(window))
		if err == nil {
			rest, err = found.take(rest)
		}
		found.Window, found.Complete = window, len(rest) > 0
		found.Final = ended || found.Complete
		return found, errors.Join(err, stillKept(r, window))
	})
	return list, addendum, err
}
