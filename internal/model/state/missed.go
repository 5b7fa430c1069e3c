package state

import (
	"bytes"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A window is missed if reports that it needs did not come by the cutoff. Its late list, or else its addendum, stays open
// while they are fetched, and ends whenever that is done. No other window or list waits for it.

// MissedWindow is a missed window whose late list or addendum is open.
type MissedWindow struct {
	Window int64 `json:"window"`
	// Unranked says that it was deferred without a set.
	Unranked bool `json:"unranked,omitempty"`
	// Committees is a packed set of those that may still have an alert to add. Without it, all may.
	Committees []byte `json:"committees,omitempty"`
	// Addendum says that its list has ended.
	Addendum bool `json:"addendum,omitempty"`
	// Partial says that it has stopped waiting for reports that could have added an alert.
	Partial bool `json:"partial,omitempty"`
}

// Narrowed returns how many committees it is known to wait for, or 0.
func (m MissedWindow) Narrowed() int {
	_, size, _, _ := lineset.FindPacked(m.Committees, 0)
	return size
}

// Backlog returns the missed windows whose lists are open, ascending.
func (h *Head) Backlog() (windows []int64) {
	for _, missed := range h.Missed {
		if !missed.Addendum {
			windows = append(windows, missed.Window)
		}
	}
	for _, shelf := range h.Shelves {
		for window := shelf.From; window <= shelf.Through && !shelf.Like.Addendum; window++ {
			windows = append(windows, window)
		}
	}
	slices.Sort(windows)
	return windows
}

// Awaits reports whether the list may still need a committee's reports.
func (m MissedWindow) Awaits(committee int) bool {
	at, _, _, err := lineset.FindPacked(m.Committees, uint32(committee))
	return m.Committees == nil || err != nil || at >= 0
}

// FinalFor returns the last window up to which no list needs a collector's reports. Without
// this, one dead committee would have the whole fleet keep and repeat a horizon of them.
func (h *Head) FinalFor(collector uint32) int64 { return h.FinalOnceSent(collector, 0) }

// FinalOnceSent is FinalFor for a collector that sends no new reports while it keeps many old ones.
// Those that it has sent, up to some window, are left to the aggregators to keep for an addendum.
func (h *Head) FinalOnceSent(collector uint32, sent int64) int64 {
	final := max(h.Passed, h.Final)
	for _, shelf := range h.Shelves {
		from := shelf.From
		if shelf.Like.Addendum {
			from = max(from, sent+1)
		}
		for window := from; window <= min(shelf.Through, final); window = h.seatsEnd(window) {
			if h.awaitsFrom(shelf.entry(window), collector) {
				final = window - 1
			}
		}
	}
	var others []byte // Beside a dead committee, thousands of windows in a row await the same ones.
	var epochEnd int64
	for i := range h.Missed {
		missed := &h.Missed[i]
		if missed.Addendum && missed.Window <= sent || missed.Window < epochEnd && bytes.Equal(missed.Committees, others) {
			continue
		}
		if others = missed.Committees; missed.Window >= epochEnd {
			epochEnd = h.seatsEnd(missed.Window)
		}
		if h.awaitsFrom(*missed, collector) {
			return min(final, h.Passed, missed.Window-1)
		}
	}
	return final
}

func (h *Head) awaitsFrom(missed MissedWindow, collector uint32) bool {
	committee, _, seated := h.SeatsFor(missed.Window).Seat(collector)
	return missed.Committees == nil || seated && missed.Awaits(committee)
}

// FindMissed returns a window's entry, if it is missed. It may be on a shelf.
func (h *Head) FindMissed(window int64) (MissedWindow, bool) {
	if at, found := h.searchMissed(window); found {
		return h.Missed[at], true
	}
	if at, shelved := h.shelfOf(window); shelved {
		return h.Shelves[at].entry(window), true
	}
	return MissedWindow{}, false
}

func (h *Head) searchMissed(window int64) (int, bool) {
	if len(h.Missed) > 0 { // An outage leaves a run of them.
		if at := window - h.Missed[0].Window; at >= 0 && at < int64(len(h.Missed)) && h.Missed[at].Window == window {
			return int(at), true
		}
	}
	return slices.BinarySearchFunc(h.Missed, window, func(m MissedWindow, window int64) int { return int(m.Window - window) })
}

// Defer commits the windows up to Through, which an outage has kept from their sets.
// Every line is blind and undecided, and each window is missed.
type Defer struct {
	Through int64 `json:"through"`
	NowMS   int64 `json:"now_ms"`
	// Shelved puts them on a shelf.
	Shelved bool `json:"shelved,omitempty"`
}

// Kind implements Command.
func (*Defer) Kind() Kind { return 1536 }

func (d *Defer) apply(c *change) ([]byte, error) {
	h := c.head
	if !h.comeNext(d.Through) || d.NowMS < h.Schedule.Close(d.Through).UnixMilli() {
		return refuse("the windows up to %d are not the next to be decided", d.Through)
	}
	var epoch *ActiveEpoch
	var undecided []byte
	for h.Last < d.Through {
		if epoch != h.Current {
			// The second set is of the lines that are blind for no other reason.
			epoch, undecided = h.Current, lineset.AppendPacked(h.Current.Inventory.ActiveLines().AppendPacked(nil), nil)
		}
		record := h.nextBlindRecord(d.NowMS)
		c.tx.Append(streamUndecided, uint64(record.Window), undecided)
		if d.Shelved {
			h.addShelf(Shelf{Span{record.Window, record.Window}, MissedWindow{Unranked: true}})
		} else {
			h.Open = append(slices.Clip(h.Open), record.Window)
			h.Missed = append(slices.Clip(h.Missed), MissedWindow{Window: record.Window, Unranked: true})
		}
		if err := c.extend(record, c.expireTracked); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// Miss marks a window that has a set, and an open list, as missed.
type Miss struct {
	Window int64 `json:"window"`
}

// Kind implements Command.
func (*Miss) Kind() Kind { return 1537 }

func (m *Miss) apply(c *change) ([]byte, error) {
	h := c.head
	if !slices.Contains(h.Open, m.Window) {
		return refuse("window %d has no open late list", m.Window)
	}
	entry, _ := h.FindMissed(m.Window)
	entry.Window = m.Window
	h.miss(entry)
	return nil, c.saveChain()
}

// miss adds an entry to Missed, or replaces that of its window.
func (h *Head) miss(entry MissedWindow) {
	at, found := h.searchMissed(entry.Window)
	if h.Missed = slices.Clone(h.Missed); found {
		h.Missed[at] = entry
	} else {
		h.Missed = slices.Insert(h.Missed, at, entry)
	}
	h.advanceFinal()
}

// Narrow says which committees a missed window's list still waits for. It has all the alerts of the others, unless Partial is set.
type Narrow struct {
	Window     int64  `json:"window"`
	Committees []byte `json:"committees"`
	Partial    bool   `json:"partial,omitempty"`
}

// NewNarrow returns the command for ascending committees.
func NewNarrow(window int64, committees []uint32) *Narrow {
	return &Narrow{Window: window, Committees: lineset.AppendPacked(nil, committees)}
}

// Kind implements Command.
func (*Narrow) Kind() Kind { return 2049 }

func (n *Narrow) apply(c *change) ([]byte, error) {
	h := c.head
	at, missed := h.searchMissed(n.Window)
	if !missed {
		return refuse("window %d is not missed, or its list has ended", n.Window)
	}
	h.Missed = slices.Clone(h.Missed)
	h.Missed[at].Committees, h.Missed[at].Partial = n.Committees, h.Missed[at].Partial || n.Partial
	return nil, c.saveChain()
}

// RankLate is how 0.5.0 ended the list of a window that was deferred without a set. Its alerts are those of the window's
// only ranking, so they may be weak. Only old logs have it.
type RankLate struct{ Late }

// NewRankLate returns the command for alerts that ascend by line id. Set its NowMS.
func NewRankLate(window int64, alerts []wire.Alert, complete bool) *RankLate {
	return &RankLate{*NewLate(window, alerts, true, complete)}
}

// Kind implements Command.
func (*RankLate) Kind() Kind { return 1538 }

func (r *RankLate) apply(c *change) ([]byte, error) {
	if missed, _ := c.head.FindMissed(r.Window); !missed.Unranked || !r.Final {
		return refuse("window %d has been ranked", r.Window)
	}
	return r.Late.apply(c)
}

// Extend is a Late whose alerts may be weak. They were ranked along with all that the window
// had, so they hold only while those are all. internal/model/fdr/doc.go says why.
// Unlike a Late, it also marks the faults of lines that have been retired since, and added again.
type Extend struct {
	Late
	// Listed is how many late alerts the window had.
	Listed int `json:"listed"`
}

// Kind implements Command.
func (*Extend) Kind() Kind { return 2048 }

func (e *Extend) apply(c *change) ([]byte, error) {
	return e.extend(c, func() { c.head.shut(e.Window) })
}

func (e *Extend) extend(c *change, ended func()) ([]byte, error) {
	return e.add(c, e.Listed, func(lines lineset.Set) { c.carryLateFaults(e.Window, lines) }, ended)
}
