package state

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A window is missed if reports that it needs could not come by the cutoff. Its late list stays open
// while they are fetched, and ends whenever that is done. No other window or list waits for it.

// MissedWindow is a missed window whose late list is open.
type MissedWindow struct {
	Window int64 `json:"window"`
	// Unranked says that it was deferred without a set.
	Unranked bool `json:"unranked,omitempty"`
	// Committees is a packed set of those that may still have an alert to add. Without it, all may.
	Committees []byte `json:"committees,omitempty"`
}

// Awaits reports whether the list may still need a committee's reports.
func (m MissedWindow) Awaits(committee int) bool {
	at, _, _, err := lineset.FindPacked(m.Committees, uint32(committee))
	return m.Committees == nil || err != nil || at >= 0
}

// FinalFor returns the last window up to which no list needs a collector's reports. Without
// this, one dead committee would have the whole fleet keep and repeat a horizon of them.
func (h *Head) FinalFor(collector uint32) int64 {
	for _, missed := range h.Missed {
		if committee, _, seated := h.EpochFor(missed.Window).Seat(collector); missed.Committees == nil || seated && missed.Awaits(committee) {
			return min(h.Passed, missed.Window-1)
		}
	}
	return max(h.Passed, h.Final)
}

// FindMissed returns a window's entry in Missed, if it has one.
func (h *Head) FindMissed(window int64) (MissedWindow, bool) {
	if at, found := h.searchMissed(window); found {
		return h.Missed[at], true
	}
	return MissedWindow{}, false
}

func (h *Head) searchMissed(window int64) (int, bool) {
	return slices.BinarySearchFunc(h.Missed, window, func(m MissedWindow, window int64) int { return int(m.Window - window) })
}

// Defer commits the windows up to Through, which an outage has kept from their sets.
// Every line is blind and undecided, and each window is missed.
type Defer struct {
	Through int64 `json:"through"`
	NowMS   int64 `json:"now_ms"`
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
			epoch, undecided = h.Current, lineset.AppendPacked(lineset.AppendPacked(nil, h.Current.Inventory.ActiveIDs()), nil)
		}
		record := h.nextBlindRecord(d.NowMS)
		c.tx.Append(streamUndecided, uint64(record.Window), undecided)
		h.Open = append(slices.Clip(h.Open), record.Window)
		h.Missed = append(slices.Clip(h.Missed), MissedWindow{Window: record.Window, Unranked: true})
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
	if at, found := h.searchMissed(m.Window); !found {
		h.Missed = slices.Insert(slices.Clone(h.Missed), at, MissedWindow{Window: m.Window})
	}
	h.advanceFinal()
	return nil, c.save(keyChain, h.Chain)
}

// Narrow says which committees a missed window's list still waits for. It has all the alerts of the others.
type Narrow struct {
	Window     int64  `json:"window"`
	Committees []byte `json:"committees"`
}

// NewNarrow returns the command for ascending committees.
func NewNarrow(window int64, committees []uint32) *Narrow {
	return &Narrow{window, lineset.AppendPacked(nil, committees)}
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
	h.Missed[at].Committees = n.Committees
	return nil, c.save(keyChain, h.Chain)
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
	if slices.Contains(c.head.Open, e.Window) {
		list, err := readOpenList(c.tx, e.Window, c.head.Current.Inventory.Len())
		if err != nil {
			return nil, err
		}
		if len(list) != e.Listed {
			return refuse("window %d has %d late alerts, and was ranked with %d", e.Window, len(list), e.Listed)
		}
	}
	return e.add(c, func(lines []uint32) { c.carryLateFaults(e.Window, lines) })
}
