package state

import (
	"bytes"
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
	return errors.Join(err, scanErr, trimUnchained(tx, below))
}

// trimUnchained deletes the addenda of the windows below one, and what restores have kept of their lists. No open list has expired.
func trimUnchained(tx raftlog.Tx, below int64) error {
	var expired [][]byte
	err := tx.Scan(openListKey(0), openListKey(below), false, func(key, _ []byte) bool {
		expired = append(expired, bytes.Clone(key))
		return true
	})
	for _, key := range expired {
		tx.Delete(key)
	}
	return err
}

// Missed windows' lists end in any order, and a stream only ascends. So a key leads from the window to its item.

func missedLinkKey(window int64) []byte {
	return binary.BigEndian.AppendUint64([]byte("missed/"), uint64(window))
}

func storeMissedLink(tx raftlog.Tx, seq uint64, link *lateLink) {
	tx.Append(streamLateMissed, seq, link.encode())
	tx.Set(missedLinkKey(link.Window), binary.BigEndian.AppendUint64(nil, seq))
}

// trimMissedLinks deletes those of the windows that have expired.
func (c *change) trimMissedLinks() error {
	if c.head.MissedSeq == 0 {
		return nil
	}
	var expired [][]byte
	oldest, firstKept := missedLinkKey(c.head.Oldest), c.head.MissedSeq+1
	err := c.tx.Scan(missedLinkKey(0), missedLinkKey(math.MaxInt64), false, func(key, seq []byte) bool {
		if bytes.Compare(key, oldest) < 0 {
			expired = append(expired, bytes.Clone(key))
		} else {
			firstKept = min(firstKept, binary.BigEndian.Uint64(seq))
		}
		return true
	})
	if err != nil || len(expired) == 0 {
		return err
	}
	for _, key := range expired {
		c.tx.Delete(key)
	}
	c.tx.Trim(streamLateMissed, firstKept)
	return nil
}

// readLateLink returns a window's final list. Its window is 0 if none is stored.
func readLateLink(r raftlog.Reader, window int64) (link lateLink, err error) {
	seq, err := r.Get(missedLinkKey(window))
	if err != nil {
		return link, err
	}
	stream, item := streamLate, uint64(window)
	if seq != nil {
		stream, item = streamLateMissed, binary.BigEndian.Uint64(seq)
	}
	stored, err := r.Item(stream, item)
	if stored == nil {
		return link, err
	}
	return decodeLateLink(window, stored)
}

func openListKey(window int64) []byte {
	return binary.BigEndian.AppendUint64([]byte("late/"), uint64(window))
}

func readOpenList(r raftlog.Reader, window int64, limit int) (wire.AlertList, error) {
	packed, err := r.Get(openListKey(window))
	if packed == nil {
		return noAlerts, err
	}
	alerts, _, err := wire.CutAlertList(packed, limit)
	return alerts, err
}

// lateLink is a final list as stored: a format byte, its status, whether it is
// complete, both digests, eight bytes each of time and of follows, and the alerts.
type lateLink struct {
	wire.LateList
	nowMS int64
	// follows is the window of the link before. If it is 0, that is the last one of an earlier window.
	follows int64
	packed  []byte
}

// lateFormat 1 lacks follows.
const lateFormat = 2

func (l *lateLink) encode() []byte {
	data := []byte{lateFormat, byte(l.Status), 0}
	if l.Complete {
		data[2] = 1
	}
	data = append(append(data, l.Previous[:]...), l.Digest[:]...)
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, uint64(l.nowMS)), uint64(l.follows))
	return append(data, l.packed...)
}

// decodeLateLink leaves the alerts packed.
func decodeLateLink(window int64, data []byte) (l lateLink, err error) {
	if len(data) == 0 || data[0] == 0 || data[0] > lateFormat || len(data) < 3+2*len(l.Digest)+8*int(data[0]) {
		return l, fmt.Errorf("the late list of window %d is stored in an unknown format: run a newer quorvet", window)
	}
	format := data[0]
	l.Window, l.Final, l.Status, l.Complete, data = window, true, wire.Label(data[1]), data[2] == 1, data[3:]
	data = data[copy(l.Previous[:], data):]
	data = data[copy(l.Digest[:], data):]
	if l.nowMS, l.packed = int64(binary.BigEndian.Uint64(data)), data[8:]; format > 1 {
		l.follows, l.packed = int64(binary.BigEndian.Uint64(l.packed)), l.packed[8:]
	}
	return l, nil
}

// lastLateLink returns the newest link up to a window, leaving out missed ones. Its window is 0 if there is none.
func lastLateLink(r raftlog.Reader, through int64) (link lateLink, err error) {
	scanErr := r.Items(streamLate, 0, uint64(through)+1, true, func(seq uint64, value []byte) bool {
		link, err = decodeLateLink(int64(seq), slices.Clone(value))
		return false
	})
	return link, errors.Join(scanErr, err)
}
