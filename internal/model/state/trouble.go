package state

import (
	"errors"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Trouble is the lines that were not healthy in a window. Both lists ascend, and no line is on both.
type Trouble struct {
	// Epoch is 0 if the window was lost or has expired.
	Epoch uint64
	// Faulty lines have an alert, or a late alert.
	Faulty, Blind []uint32
	// AllBlind stands for a Blind of every line that is not faulty.
	AllBlind bool
}

// Trouble returns what a decided window and its late alerts so far say. In one that is gone, every line was blind.
func (s *Store) Trouble(window int64) (Trouble, error) {
	record, err := s.Record(window)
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
	alerts, _ := mergeAlerts(record.Alerts, late.Alerts)
	faulty := make([]uint32, len(alerts))
	for i, alert := range alerts {
		faulty[i] = alert.Line
	}
	return Trouble{record.Epoch, faulty, lineset.Without(record.Blind, faulty), record.AllBlind}, nil
}

// Gone reports whether a read failed because what it asked for has expired, or a restore lost it.
func Gone(err error) bool {
	return errors.Is(err, ErrLost) || errors.Is(err, ErrExpired) || errors.Is(err, ErrNoEpoch)
}
