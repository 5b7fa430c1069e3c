package state

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A window with undecided lines is open from its Decide until a final Late.
// While it is open, its late alerts are under a key of their own. Final lists are
// chained by digests, in the order in which they end. That is the order of their
// windows, but for missed ones. A window with no undecided lines stores nothing:
// its list is empty, and is final once the window is labelled and its turn has come.

// Late adds late alerts to an open window, and may make its list final. A line
// that is already on the list keeps its e-value, so a repeat changes nothing.
type Late struct {
	Window int64 `json:"window"`
	// Final closes the list. That must wait for the earlier windows that are open and not missed.
	Final bool `json:"final,omitempty"`
	// Complete says of a final list that no absent report could add an alert.
	Complete bool `json:"complete,omitempty"`
	// NowMS is the cluster's time when a final list is proposed.
	NowMS int64 `json:"now_ms,omitempty"`
	// Deferred marks a final list so, whatever NowMS is, when its commit cannot be expected by the deadline.
	Deferred bool `json:"deferred,omitempty"`
	alerts   []byte
}

// NewLate returns the command for some late alerts, which ascend by line id. Set NowMS if it is final.
func NewLate(window int64, alerts []wire.Alert, final, complete bool) *Late {
	return &Late{Window: window, Final: final, Complete: complete, alerts: wire.AppendAlerts(nil, alerts)}
}

// Kind implements Command.
func (*Late) Kind() Kind { return 514 }

func (l *Late) bulk() *[]byte { return &l.alerts }

func (l *Late) apply(c *change) ([]byte, error) {
	return l.add(c, func([]uint32) {}, func() { c.head.shut(l.Window) })
}

// add passes on the lines whose faults the alerts make active. If l is final, ended says what becomes of the window.
func (l *Late) add(c *change, faulty func(lines []uint32), ended func()) ([]byte, error) {
	h := c.head
	switch {
	case !slices.Contains(h.Open, l.Window):
		return refuse("window %d has no open late list", l.Window)
	case l.Final && l.Window > h.nextInTurn():
		return refuse("the late list of window %d must be final before that of %d", h.nextInTurn(), l.Window)
	}
	limit := h.Current.Inventory.Len()
	undecided, err := readUndecided(c.tx, l.Window, limit)
	if err != nil {
		return nil, err
	}
	list, _, err := wire.CutAlertList(l.alerts, limit)
	lines := list.Lines.IDs()
	if err != nil || !lineset.Within(lines, undecided) {
		return refuse("a late alert of window %d is not one of its undecided lines", l.Window)
	}
	before, err := c.lateAlerts(l.Window)
	if err != nil {
		return nil, err
	}
	// A storm's list mostly comes whole, and is then stored as it came.
	alerts, packed := list.Slice(), list.Packed
	added, news := alerts, packed
	if len(before) > 0 {
		alerts, added = mergeAlerts(before, alerts)
		packed, news = wire.AppendAlerts(nil, alerts), wire.AppendAlerts(nil, added)
	}
	if len(added) > 0 {
		h.LateSeq = h.NumberAfter(h.LateSeq)
		lines = h.withoutAccepted(l.Window, lines)
		c.markFaults(lines, (*word).alert)
		faulty(lines)
		c.tx.Append(streamLateNews, h.LateSeq, append(binary.BigEndian.AppendUint64(nil, uint64(l.Window)), news...))
	}
	switch entry, _ := h.FindMissed(l.Window); {
	case entry.Addendum:
		err = l.amend(c, added)
	case l.Final:
		l.close(c, alerts, packed, undecided)
	case len(added) > 0:
		c.tx.Set(openListKey(l.Window), packed)
	}
	if l.Final {
		ended()
	}
	return nil, errors.Join(err, c.saveChain())
}

func (l *Late) close(c *change, alerts []wire.Alert, packed []byte, undecided []uint32) {
	h := c.head
	link := lateLink{nowMS: l.NowMS, follows: h.LateLast, packed: packed, LateList: wire.LateList{
		Window: l.Window, Alerts: alerts, Complete: l.Complete, Previous: h.LateDigest,
		Status: label(h.Schedule, l.Window, l.NowMS, l.Deferred),
	}}
	link.Digest = link.Sum(h.Cluster, undecided, h.Current.Inventory.Name)
	if _, missed := h.searchMissed(l.Window); missed {
		h.MissedSeq = h.NumberAfter(h.MissedSeq)
		storeMissedLink(c.tx, h.MissedSeq, &link)
	} else {
		c.tx.Append(streamLate, uint64(l.Window), link.encode())
	}
	c.tx.Delete(openListKey(l.Window))
	h.LateDigest, h.LateLast, h.Passed = link.Digest, l.Window, max(h.Passed, l.Window)
}

// shut has a window take no more alerts.
func (h *Head) shut(window int64) {
	if at, missed := h.searchMissed(window); missed {
		h.Missed = slices.Concat(h.Missed[:at], h.Missed[at+1:])
	}
	at := slices.Index(h.Open, window)
	h.Open = slices.Concat(h.Open[:at], h.Open[at+1:])
	h.advanceFinal()
}

// LiveLists yields the open windows that are not missed, in order.
func (h *Head) LiveLists(yield func(int64) bool) {
	passed, _ := slices.BinarySearch(h.Open, h.Passed+1)
	for _, window := range h.Open[passed:] {
		if _, missed := h.searchMissed(window); !missed && !yield(window) {
			return
		}
	}
}

// nextInTurn returns the first of those, or one beyond all.
func (h *Head) nextInTurn() int64 {
	for window := range h.LiveLists {
		return window
	}
	return math.MaxInt64
}

// ListFinal reports whether a window's late list is final, or lost. Its addendum may be open.
func (h *Head) ListFinal(window int64) bool {
	entry, missed := h.FindMissed(window)
	return window <= h.Passed && (!missed || entry.Addendum)
}

// LateFinal reports whether a window can get no more late alerts.
func (h *Head) LateFinal(window int64) bool {
	_, missed := h.FindMissed(window)
	return window <= h.Passed && !missed
}

// advanceFinal moves Passed and Final as far as they can go, and lets go of the epochs that are then over.
func (h *Head) advanceFinal() {
	h.Passed = max(h.Passed, h.Final, min(h.Last, h.nextInTurn()-1))
	if h.Final = h.Passed; len(h.Missed) > 0 {
		h.Final = min(h.Passed, h.Missed[0].Window-1)
	}
	if len(h.Shelves) > 0 {
		h.Final = min(h.Final, h.Shelves[0].From-1)
	}
	h.dropEarlier()
}

// mergeAlerts adds to an ascending list the alerts of lines that are not on it.
func mergeAlerts(list, more []wire.Alert) (all, added []wire.Alert) {
	all = make([]wire.Alert, 0, len(list)+len(more))
	for _, alert := range more {
		for len(list) > 0 && list[0].Line <= alert.Line {
			all, list = append(all, list[0]), list[1:]
		}
		if len(all) == 0 || all[len(all)-1].Line != alert.Line {
			all, added = append(all, alert), append(added, alert)
		}
	}
	return append(all, list...), added
}

// loseUnfinished gives up what a backup caught half done, since the cluster that
// was backed up may have finished it differently. A set that awaited its label is
// kept, but never gets a record. A late list that was open keeps its alerts, but never gets a digest.
// An addendum has none, so it stays open for the reports that collectors still hold.
func (c *change) loseUnfinished() error {
	h := c.head
	h.LateLost = slices.Clone(h.LateLost)
	for window := h.Final + 1; window <= h.Decided(); window++ {
		if h.ListFinal(window) {
			continue
		} else if window == h.Final+1 || h.ListFinal(window-1) {
			h.LateLost = append(h.LateLost, Span{From: window})
		}
		h.LateLost[len(h.LateLost)-1].Through = window
	}
	if err := c.keepOnlyAddenda(); err != nil {
		return err
	}
	if h.advanceFinal(); h.unlabelled == nil {
		return c.saveChain()
	}
	pending, err := c.tx.Get(keyPending)
	if err != nil {
		return err
	}
	kept := Span{From: h.Decided(), Through: h.Decided()}
	c.tx.Append(streamKept, uint64(kept.From), pending)
	h.Kept = append(slices.Clip(h.Kept), kept)
	return c.lose(kept.Through)
}

func covers(spans []Span, window int64) bool {
	return slices.ContainsFunc(spans, func(s Span) bool { return s.From <= window && window <= s.Through })
}
