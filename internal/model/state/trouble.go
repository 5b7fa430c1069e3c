package state

import (
	"errors"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Trouble is the lines that were not healthy in a window. No line is in two of its sets.
type Trouble struct {
	// Epoch is 0 if the window was lost or has expired.
	Epoch uint64
	// Faulty lines have an alert, or a late alert.
	Faulty, Blind lineset.Set
	// AllBlind stands for a Blind of every line that is not faulty.
	AllBlind bool
	Off      lineset.Set
}

// Trouble returns what a decided window and its late alerts so far say. In one that is gone, every line was blind.
func (s *Store) Trouble(window int64) (Trouble, error) {
	trouble, err := s.promptTrouble(window)
	if Gone(err) {
		return Trouble{AllBlind: true}, nil
	} else if err != nil {
		return Trouble{}, err
	}
	late, err := s.LateAlerts(window)
	if Gone(err) {
		late = new(wire.LateList)
	} else if err != nil {
		return Trouble{}, err
	}
	var lines lineset.Set
	for _, alert := range late.Alerts {
		lines.Push(alert.Line)
	}
	trouble.Faulty = trouble.Faulty.Union(lines)
	trouble.Blind = trouble.Blind.Without(trouble.Faulty)
	return trouble, nil
}

// promptTrouble has only what the window's own record says.
func (s *Store) promptTrouble(window int64) (trouble Trouble, _ error) {
	head := s.Head()
	if err := head.Absent(window); err != nil {
		return trouble, err
	}
	err := s.read(func(r raftlog.Reader) error {
		summary, lists, err := readLists(r, window, head.Current.Inventory.Len())
		trouble = Trouble{summary.Epoch, lists.alerts.Lines, lineset.SetOf(lists.blind...), summary.AllBlind, lineset.SetOf(lists.annex.Off...)}
		return err
	})
	return trouble, err
}

// Gone reports whether a read failed because what it asked for has expired, or a restore lost it.
func Gone(err error) bool {
	return errors.Is(err, ErrLost) || errors.Is(err, ErrExpired) || errors.Is(err, ErrNoEpoch)
}
