package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// LateNews is the late alerts that one command added.
type LateNews struct {
	Seq    uint64
	Window int64
	Alerts []wire.Alert
}

// newsAtOnce is about the most alerts that LateAfter returns. A storm's backlog has a hundred times as many.
const newsAtOnce = 1 << 20

// LateAfter returns the first of the late alerts that were added after Head.LateSeq was seq,
// in that order, unless their windows have expired. Call it again for the rest.
func (s *Store) LateAfter(seq uint64) ([]LateNews, error) {
	return s.lateAfter(seq, newsAtOnce, func(int64) bool { return true })
}

// LateOfWindowAfter returns all of those that are of one window.
func (s *Store) LateOfWindowAfter(window int64, seq uint64) ([]LateNews, error) {
	return s.lateAfter(seq, math.MaxInt, func(other int64) bool { return other == window })
}

func (s *Store) lateAfter(seq uint64, room int, wanted func(window int64) bool) ([]LateNews, error) {
	head := s.Head()
	return view(s, func(r raftlog.Reader) (all []LateNews, err error) {
		scanErr := keptItems(r, streamLateNews, seq+1, head.LateSeq+1, false, func(seq uint64, value []byte) bool {
			if news := (LateNews{Seq: seq, Window: int64(binary.BigEndian.Uint64(value))}); wanted(news.Window) {
				news.Alerts, _, err = wire.DecodeAlerts(value[8:], head.Current.Inventory.Len())
				all, room = append(all, news), room-len(news.Alerts)
			}
			return err == nil && room > 0
		})
		return all, errors.Join(scanErr, err)
	})
}

// ErrCutShort is the ErrLost of a late list that had alerts, and was open, at a backup. The cluster that was backed
// up may have ended it differently, and no window may have two final lists.
var ErrCutShort = fmt.Errorf("%w, but late/so-far has the alerts that the backup holds", ErrLost)

// LateAbsent returns why a window has no final late list, or nil if it has one.
// It is ErrUndecided until the list is final. The other errors are those of Absent.
func (h *Head) LateAbsent(window int64) error {
	switch {
	case h.Current == nil || !h.ListFinal(window):
		return ErrUndecided
	case window >= h.Oldest && covers(h.LateKept, window):
		return ErrCutShort
	case window >= h.Oldest && covers(h.LateLost, window):
		return ErrLost
	}
	return h.SetAbsent(window)
}

// Late returns a window's late list so far, and whether it is final. It
// fails as Head.SetAbsent does, or with ErrLost if a restore lost the list.
// One that it cut short is final and incomplete, and has no digest.
func (s *Store) Late(window int64) (*wire.LateList, error) { return s.unpacked(s.PackedLate(window)) }

// PackedLate is Late without the decoding.
func (s *Store) PackedLate(window int64) (PackedLate, error) {
	head := s.Head()
	absent, final := head.LateAbsent(window), head.ListFinal(window)
	if !final {
		absent = head.SetAbsent(window)
	}
	cutShort := errors.Is(absent, ErrCutShort)
	if absent != nil && !cutShort {
		return PackedLate{}, absent
	}
	return view(s, func(r raftlog.Reader) (PackedLate, error) {
		link, err := readLateLink(r, window)
		list, packed := PackedLate{LateList: wire.LateList{Window: window, Final: cutShort}}, link.packed
		switch {
		case err != nil:
		case link.Window == window:
			list.LateList = link.LateList
		case final && !cutShort:
			list.LateList, err = emptyList(r, head, window)
		default:
			packed, err = r.Get(openListKey(window))
		}
		if err == nil {
			_, err = list.take(packed)
		}
		return list, errors.Join(err, stillKept(r, window))
	})
}

// emptyList returns the final list of a window with no undecided lines. It is
// incomplete if every line was blind, and deferred if it had to wait too long for the link before.
func emptyList(r raftlog.Reader, h *Head, window int64) (wire.LateList, error) {
	before, err := lastLateLink(r, window)
	if gap, met := errors.AsType[raftlog.Gap](err); met {
		err = load(r, tableLateGaps.key(gap.To), &before.Digest)
	}
	if err != nil {
		return wire.LateList{}, err
	}
	stored, err := loadRecord(r, window)
	return wire.LateList{
		Window: window, Final: true, Complete: !stored.AllBlind, Previous: before.Digest, Digest: before.Digest,
		Status: label(h.Schedule, window, before.nowMS, stored.Status == wire.Deferred),
	}, err
}
