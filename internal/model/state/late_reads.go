package state

import (
	"encoding/binary"
	"errors"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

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
