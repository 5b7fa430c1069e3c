package state

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A window is missed if an outage kept its reports from coming by the cutoff. Its late list stays open
// while they are fetched, and ends whenever that is done. No other window or list waits for it.

// MissedWindow is a missed window whose late list is open.
type MissedWindow struct {
	Window int64 `json:"window"`
	// Unranked says that it was deferred without a set, so its list may be ranked once.
	Unranked bool `json:"unranked,omitempty"`
	// Delayed says that it closed after the outage, and that only the backlog held up its reports.
	Delayed bool `json:"delayed,omitempty"`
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
	Window  int64 `json:"window"`
	Delayed bool  `json:"delayed,omitempty"`
}

// Kind implements Command.
func (*Miss) Kind() Kind { return 1537 }

func (m *Miss) apply(c *change) ([]byte, error) {
	h := c.head
	if !slices.Contains(h.Open, m.Window) {
		return refuse("window %d has no open late list", m.Window)
	}
	if at, found := h.searchMissed(m.Window); !found {
		h.Missed = slices.Insert(slices.Clone(h.Missed), at, MissedWindow{Window: m.Window, Delayed: m.Delayed})
	}
	h.advanceFinal()
	return nil, c.save(keyChain, h.Chain)
}

// RankLate ends the list of a window that was deferred without a set. Its alerts are those of the window's
// only ranking, so unlike other late alerts they may be weak. internal/model/fdr/doc.go says why they must come in one command.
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
