package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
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
	// Seal spares every replica the hashing of a large final list.
	Seal   *LateSeal `json:"seal,omitempty"`
	alerts []byte
}

// NewLate returns the command for some late alerts, which ascend by line id. Set NowMS if it is final.
func NewLate(window int64, alerts []wire.Alert, final, complete bool) *Late {
	return &Late{Window: window, Final: final, Complete: complete, alerts: wire.AppendAlerts(nil, alerts)}
}

// Kind implements Command.
func (*Late) Kind() Kind { return 514 }

func (l *Late) bulk() *[]byte { return &l.alerts }

func (l *Late) apply(c *change) ([]byte, error) {
	return l.add(c, anyListed, func(lineset.Set) {}, func() { c.head.shut(l.Window) })
}

// lateLists are a window's, as a Late leaves them.
type lateLists struct {
	undecided lineset.Set
	// The Late's own alerts, those of them that are new, and all that the window then has.
	own, added, all wire.AlertList
}

// read refuses alerts that the window cannot have.
func (l *Late) read(h *Head, r raftlog.Reader) (lists lateLists, err error) {
	limit := h.Current.Inventory.Len()
	packed, err := r.Item(streamUndecided, uint64(l.Window))
	if packed != nil {
		lists.undecided, _, err = lineset.DecodePackedSet(packed, limit)
	}
	if err != nil {
		return lists, err
	}
	lists.own, _, err = wire.CutAlertList(l.alerts, limit)
	if err != nil || len(lists.own.Lines.Without(lists.undecided)) > 0 {
		return lists, Refusal(fmt.Sprintf("a late alert of window %d is not one of its undecided lines", l.Window))
	}
	before, err := h.lateAlerts(r, l.Window)
	lists.all, lists.added = before.Merge(&lists.own) // A storm's list mostly comes whole, and is then stored as it came.
	return lists, err
}

// anyListed is for a Late whose alerts hold however many others the window has.
const anyListed = -1

// add refuses a window that has not so many alerts listed. It passes on the lines whose faults the alerts make active.
// If l is final, ended says what becomes of the window.
func (l *Late) add(c *change, listed int, faulty func(lines lineset.Set), ended func()) ([]byte, error) {
	h := c.head
	switch {
	case !slices.Contains(h.Open, l.Window):
		return refuse("window %d has no open late list", l.Window)
	case l.Final && l.Window > h.nextInTurn():
		return refuse("the late list of window %d must be final before that of %d", h.nextInTurn(), l.Window)
	}
	lists, err := l.read(h, c.tx)
	if err != nil {
		return nil, err
	}
	added := lists.added.Len()
	if had := lists.all.Len() - added; listed != anyListed && listed != had {
		return refuse("window %d has %d late alerts, and was ranked with %d", l.Window, had, listed)
	}
	if added > 0 {
		h.LateSeq = h.NumberAfter(h.LateSeq)
		lines := h.withoutAccepted(l.Window, lists.own.Lines)
		c.setFaults(h.Faults.markedSet(h.Current.Inventory.Len(), lines, (*word).alert), unchanged)
		faulty(lines)
		c.tx.Append(streamLateNews, h.LateSeq, append(binary.BigEndian.AppendUint64(nil, uint64(l.Window)), lists.added.Packed...))
	}
	switch entry, _ := h.FindMissed(l.Window); {
	case entry.Addendum:
		err = l.amend(c, &lists.added)
	case l.Final:
		l.close(c, lists)
	case added > 0:
		c.tx.Set(openListKey(l.Window), lists.all.Packed)
	}
	if l.Final {
		ended()
	}
	return nil, errors.Join(err, c.saveChain())
}

func (l *Late) close(c *change, lists lateLists) {
	h := c.head
	link := l.link(h, h.LateDigest, lists)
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
