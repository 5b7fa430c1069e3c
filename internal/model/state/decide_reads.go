package state

import (
	"errors"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// readDecision decodes a Decide that was stored, and reports whether readers may have its set.
func readDecision(stored []byte, limit int) (got decision, served bool, err error) {
	command, err := Decode(stored)
	switch d := command.(type) {
	case *Decide:
		got, err = d.decode(limit)
		return got, true, err
	case *hiddenDecide:
		current, err := d.current(limit)
		if err == nil {
			got, err = current.decode(limit)
		}
		return got, false, err
	}
	return got, false, errors.Join(errors.New("a stored set is malformed"), err)
}

// pendingDecision returns the set that awaits its label.
func (h *Head) pendingDecision(r raftlog.Reader) (got decision, served bool, err error) {
	stored, err := r.Get(keyPending)
	if err != nil {
		return got, false, err
	}
	return readDecision(stored, h.Current.Inventory.Len())
}

// Decided returns the last window whose set can be read, or is lost: Last, or the one after it.
func (h *Head) Decided() int64 {
	if h.unlabelled != nil {
		return h.unlabelled.Window
	}
	return h.Last
}

// HasAnnex reports whether a window's answers count its annex. Those that were first given without it must keep their bytes.
func (h *Head) HasAnnex(window int64) bool { return h.AnnexFrom != 0 && window >= h.AnnexFrom }

// SetAbsent returns why a window has no set, or nil if it has one. The errors are those of Absent.
func (h *Head) SetAbsent(window int64) error {
	err := h.Absent(window)
	if h.unlabelled != nil && window == h.unlabelled.Window || errors.Is(err, ErrLost) && covers(h.Kept, window) {
		return nil
	}
	return err
}

// Set returns a window's set, or the error of Head.SetAbsent. The caller must not change it.
func (s *Store) Set(window int64) (*wire.Set, error) {
	head := s.Head()
	if err := head.SetAbsent(window); err != nil {
		return nil, err
	}
	if window > head.Last {
		return head.unlabelled, nil
	}
	limit := head.Current.Inventory.Len()
	return view(s, func(r raftlog.Reader) (*wire.Set, error) {
		if covers(head.Kept, window) {
			stored, err := item(r, streamKept, window)
			if err != nil {
				return nil, err
			}
			got, _, err := readDecision(stored, limit)
			set := got.Set
			return &set, err
		}
		stored, err := loadRecord(r, window)
		if err != nil {
			return nil, err
		}
		alerts, _, err := wire.CutAlertList(stored.format.packed(stored.lists), limit)
		if err != nil {
			return nil, err
		}
		packed := slices.Clone(alerts.Packed)
		if !wire.Graded(packed) { // Replicas may hold an old record in different formats, so it is encoded again.
			packed = wire.AppendAlerts(nil, alerts.Slice())
		}
		undecided, err := countUndecided(r, window)
		return &wire.Set{
			Window: window, Epoch: stored.Epoch, Packed: packed,
			AlertLines: stored.AlertLines, BlindLines: stored.BlindLines, UndecidedLines: undecided, DegradedLines: stored.DegradedLines,
			OffLines: stored.Link.OffLines, PlaceAlerts: stored.Link.PlaceAlerts,
		}, err
	})
}

// Undecided returns the lines that absent reports could have made clear faults
// when a window's set was decided, ascending, or the error of Head.SetAbsent.
func (s *Store) Undecided(window int64) ([]uint32, error) { return s.undecided(window, readUndecided) }

// CountUndecided returns how many lines Undecided would.
func (s *Store) CountUndecided(window int64) (int, error) {
	return view(s, func(r raftlog.Reader) (int, error) { return countUndecided(r, window) })
}

// OnlyUndecided returns the undecided lines that had enough verdicts, and so are blind for no other reason.
func (s *Store) OnlyUndecided(window int64) ([]uint32, error) {
	return s.undecided(window, readOnlyUndecided)
}

func (s *Store) undecided(window int64, read func(raftlog.Reader, int64, int) ([]uint32, error)) ([]uint32, error) {
	head := s.Head()
	if err := head.SetAbsent(window); err != nil {
		return nil, err
	}
	return view(s, func(r raftlog.Reader) ([]uint32, error) {
		lines, err := read(r, window, head.Current.Inventory.Len())
		return lines, errors.Join(err, stillKept(r, window))
	})
}

func readUndecided(r raftlog.Reader, window int64, limit int) ([]uint32, error) {
	packed, err := r.Item(streamUndecided, uint64(window))
	if packed == nil {
		return nil, err
	}
	lines, _, err := lineset.DecodePacked(nil, packed, limit)
	return lines, err
}

func readOnlyUndecided(r raftlog.Reader, window int64, limit int) (lines []uint32, err error) {
	packed, err := r.Item(streamUndecided, uint64(window))
	if packed == nil {
		return nil, err
	}
	if _, _, packed, err = lineset.FindPacked(packed, 0); err == nil {
		lines, _, err = lineset.DecodePacked(nil, packed, limit)
	}
	return lines, err
}

func countUndecided(r raftlog.Reader, window int64) (int, error) {
	packed, err := r.Item(streamUndecided, uint64(window))
	if packed != nil {
		_, size, _, err := lineset.FindPacked(packed, 0)
		return size, err
	}
	return 0, errors.Join(err, stillKept(r, window))
}

// stillKept fails if a window was trimmed since the caller looked at the head. A list that is gone would pass for an empty one.
func stillKept(r raftlog.Reader, window int64) error {
	var chain struct{ Oldest int64 } // All of a Chain is slow to decode during a backlog.
	err := load(r, keyChain, &chain)
	if err == nil && window < chain.Oldest {
		return ErrExpired
	}
	return err
}
