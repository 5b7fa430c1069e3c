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
// While it is open, its late alerts are under a key of their own. The final
// list goes into streamLate, chained by digests. A window with no undecided
// lines stores nothing: its list is empty, and is final once the window is
// labelled and every earlier list is final.

// Late adds late alerts to an open window, and may make its list final. A line
// that is already on the list keeps its e-value, so a repeat changes nothing.
type Late struct {
	Window int64 `json:"window"`
	// Final closes the list. Only the first open window's can be closed.
	Final bool `json:"final,omitempty"`
	// Complete says of a final list that none of the window's reports were lost.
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
	h := c.head
	switch {
	case !slices.Contains(h.Open, l.Window):
		return refuse("window %d has no open late list", l.Window)
	case l.Final && l.Window != h.Open[0]:
		return refuse("the late list of window %d must be final before that of %d", h.Open[0], l.Window)
	}
	limit := h.Current.Inventory.Len()
	undecided, err := readUndecided(c.tx, l.Window, limit)
	if err != nil {
		return nil, err
	}
	lines, strengths, _, err := wire.CutAlerts(l.alerts, limit)
	if err != nil || !lineset.Within(lines, undecided) {
		return refuse("a late alert of window %d is not one of its undecided lines", l.Window)
	}
	before, err := readOpenList(c.tx, l.Window, limit)
	if err != nil {
		return nil, err
	}
	alerts, added := mergeAlerts(before, wire.ZipAlerts(lines, strengths))
	if len(added) > 0 {
		h.LateSeq++
		c.markFaults(lines, (*word).alert)
		c.tx.Append(streamLateNews, h.LateSeq, wire.AppendAlerts(binary.BigEndian.AppendUint64(nil, uint64(l.Window)), added))
	}
	if l.Final {
		l.close(c, alerts, undecided)
	} else if len(added) > 0 {
		c.tx.Set(openListKey(l.Window), wire.AppendAlerts(nil, alerts))
	}
	return nil, c.save(keyChain, h.Chain)
}

func (l *Late) close(c *change, alerts []wire.Alert, undecided []uint32) {
	h := c.head
	link := lateLink{nowMS: l.NowMS, packed: wire.AppendAlerts(nil, alerts), LateList: wire.LateList{
		Window: l.Window, Alerts: alerts, Complete: l.Complete, Previous: h.LateDigest,
		Status: label(h.Schedule, l.Window, l.NowMS, l.Deferred),
	}}
	link.Digest = link.Sum(h.Cluster, undecided, h.Current.Inventory.Name)
	c.tx.Append(streamLate, uint64(l.Window), link.encode())
	c.tx.Delete(openListKey(l.Window))
	h.Open, h.Final, h.LateDigest = h.Open[1:], l.Window, link.Digest
	h.advanceFinal()
}

// advanceFinal passes the labelled windows before the first open one, and lets go of the epochs that are then over.
func (h *Head) advanceFinal() {
	through := h.Last
	if len(h.Open) > 0 {
		through = min(through, h.Open[0]-1)
	} else {
		h.Open = nil
	}
	h.Final = max(h.Final, through)
	for len(h.earlier) > 0 && h.EpochFor(h.Final+1) != h.earlier[0] {
		h.earlier, h.Earlier = slices.Clone(h.earlier[1:]), h.Earlier[1:]
	}
	if len(h.earlier) == 0 {
		h.earlier, h.Earlier = nil, nil
	}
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

// LateNews is the late alerts that one command added.
type LateNews struct {
	Seq    uint64
	Window int64
	Alerts []wire.Alert
}

// LateAfter returns the late alerts that were added after Head.LateSeq was seq, in that order, unless their windows have expired.
func (s *Store) LateAfter(seq uint64) ([]LateNews, error) {
	head := s.Head()
	return view(s, func(r raftlog.Reader) (all []LateNews, err error) {
		scanErr := r.Items(streamLateNews, seq+1, head.LateSeq+1, false, func(seq uint64, value []byte) bool {
			news := LateNews{Seq: seq, Window: int64(binary.BigEndian.Uint64(value))}
			news.Alerts, _, err = wire.DecodeAlerts(value[8:], head.Current.Inventory.Len())
			all = append(all, news)
			return err == nil
		})
		return all, errors.Join(scanErr, err)
	})
}

// trimLate deletes the undecided lines and late alerts of the windows below one.
func trimLate(tx raftlog.Tx, below int64) error {
	link, err := lastLateLink(tx, below-1) // The oldest empty lists have its digest.
	tx.Trim(streamLate, uint64(link.Window))
	tx.Trim(streamUndecided, uint64(below))
	var expired uint64
	scanErr := tx.Items(streamLateNews, 0, math.MaxUint64, false, func(seq uint64, value []byte) bool {
		if int64(binary.BigEndian.Uint64(value)) >= below {
			return false
		}
		expired = seq
		return true
	})
	tx.Trim(streamLateNews, expired+1)
	return errors.Join(err, scanErr)
}

func openListKey(window int64) []byte {
	return binary.BigEndian.AppendUint64([]byte("late/"), uint64(window))
}

func readOpenList(r raftlog.Reader, window int64, limit int) ([]wire.Alert, error) {
	packed, err := r.Get(openListKey(window))
	if packed == nil {
		return nil, err
	}
	alerts, _, err := wire.DecodeAlerts(packed, limit)
	return alerts, err
}

// lateLink is a final list as stored: a format byte, its status, whether it is
// complete, both digests, eight bytes of time, and the alerts.
type lateLink struct {
	wire.LateList
	nowMS  int64
	packed []byte
}

const lateFormat = 1

func (l *lateLink) encode() []byte {
	data := []byte{lateFormat, byte(l.Status), 0}
	if l.Complete {
		data[2] = 1
	}
	data = append(append(data, l.Previous[:]...), l.Digest[:]...)
	return append(binary.BigEndian.AppendUint64(data, uint64(l.nowMS)), l.packed...)
}

// decodeLateLink leaves the alerts packed.
func decodeLateLink(window int64, data []byte) (l lateLink, err error) {
	if len(data) < 3+2*len(l.Digest)+8 || data[0] != lateFormat {
		return l, fmt.Errorf("the late list of window %d is stored in an unknown format: run a newer quorvet", window)
	}
	l.Window, l.Final, l.Status, l.Complete, data = window, true, wire.Label(data[1]), data[2] == 1, data[3:]
	data = data[copy(l.Previous[:], data):]
	data = data[copy(l.Digest[:], data):]
	l.nowMS, l.packed = int64(binary.BigEndian.Uint64(data)), data[8:]
	return l, nil
}

// lastLateLink returns the newest link up to a window. Its window is 0 if there is none.
func lastLateLink(r raftlog.Reader, through int64) (link lateLink, err error) {
	scanErr := r.Items(streamLate, 0, uint64(through)+1, true, func(seq uint64, value []byte) bool {
		link, err = decodeLateLink(int64(seq), slices.Clone(value))
		return false
	})
	return link, errors.Join(scanErr, err)
}

// LateAbsent returns why a window has no final late list, or nil if it has one.
// It is ErrUndecided until the list is final. The other errors are those of Absent.
func (h *Head) LateAbsent(window int64) error {
	switch {
	case h.Current == nil || window > h.Final:
		return ErrUndecided
	case window >= h.Oldest && covers(h.LateLost, window):
		return ErrLost
	}
	return h.SetAbsent(window)
}

// Late returns a window's late alerts so far, and whether they are final. It
// fails as Head.SetAbsent does, or with ErrLost if a restore lost the list.
func (s *Store) Late(window int64) (*wire.LateList, error) {
	head := s.Head()
	absent, final := head.LateAbsent(window), window <= head.Final
	if !final {
		absent = head.SetAbsent(window)
	}
	if absent != nil {
		return nil, absent
	}
	limit := head.Current.Inventory.Len()
	return view(s, func(r raftlog.Reader) (*wire.LateList, error) {
		link, err := lastLateLink(r, window)
		list := &wire.LateList{Window: window}
		switch {
		case err != nil:
		case link.Window == window:
			*list = link.LateList
			list.Alerts, _, err = wire.DecodeAlerts(link.packed, limit)
		case final:
			list, err = emptyList(r, head, window, link)
		default:
			list.Alerts, err = readOpenList(r, window, limit)
		}
		return list, errors.Join(err, stillKept(r, window))
	})
}

// emptyList returns the final list of a window with no undecided lines. It is
// incomplete if every line was blind, and deferred if it had to wait too long for the link before.
func emptyList(r raftlog.Reader, h *Head, window int64, before lateLink) (*wire.LateList, error) {
	stored, err := loadRecord(r, window)
	return &wire.LateList{
		Window: window, Final: true, Complete: !stored.AllBlind, Previous: before.Digest, Digest: before.Digest,
		Status: label(h.Schedule, window, before.nowMS, stored.Status == wire.Deferred),
	}, err
}

// loseUnfinished gives up what a backup caught half done, since the cluster that
// was backed up may have finished it differently. A set that awaited its label is
// kept, but never gets a record. Late lists that were not final are lost.
func (c *change) loseUnfinished() error {
	h := c.head
	for _, window := range h.Open {
		c.tx.Delete(openListKey(window))
	}
	if h.Final < h.Decided() {
		h.LateLost = append(slices.Clip(h.LateLost), Span{From: h.Final + 1, Through: h.Decided()})
	}
	h.Open = nil
	if h.advanceFinal(); h.unlabelled == nil {
		return c.save(keyChain, h.Chain)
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
