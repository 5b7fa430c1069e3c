package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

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
