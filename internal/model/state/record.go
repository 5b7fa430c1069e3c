package state

import (
	"errors"
	"fmt"
	"math"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// trimStep is how many windows expire before their records are deleted.
const trimStep = 256

// blindBase is the newest base. Its window is 0 if there is none. Most blind lines stay blind
// for days, so a record lists only how they differ from a base, a whole set in a stream of its own.
type blindBase struct {
	window int64
	lines  []uint32
}

func (c *change) appendRecord(r *wire.Record) {
	listed, base := r.Blind, int64(0)
	if len(r.Blind) >= 64 {
		listed = lineset.Xor(r.Blind, c.blind.lines)
		if c.head.BlindSpent += len(listed); c.head.BlindSpent >= len(r.Blind) {
			c.tx.Append(streamBlind, uint64(r.Window), lineset.Append(nil, r.Blind))
			*c.blind, listed, c.head.BlindSpent = blindBase{window: r.Window, lines: r.Blind}, nil, 0
		}
		base = c.blind.window
	}
	stored := storedRecord{Summary: r.Summary, format: packedRecord, base: base}
	if c.head.Latest == r.Window-1 {
		stored.format = linkedRecord
	}
	c.tx.Append(streamRecords, uint64(r.Window), stored.format.lines().appendLists(stored.encode(), r.Alerts, listed))
}

func loadRecord(r raftlog.Reader, window int64) (storedRecord, error) {
	data, err := item(r, streamRecords, window)
	if err != nil {
		return storedRecord{}, err
	}
	return decodeRecord(window, data)
}

// item returns what a stream holds for a window that the caller's head said was there.
func item(r raftlog.Reader, stream raftlog.Stream, window int64) ([]byte, error) {
	data, err := r.Item(stream, uint64(window))
	if data == nil && err == nil {
		return nil, ErrExpired // It has been trimmed since.
	}
	return data, err
}

func readRecord(r raftlog.Reader, window int64, limit int) (*wire.Record, error) {
	summary, lists, err := readLists(r, window, limit)
	if err != nil {
		return nil, err
	}
	return &wire.Record{Summary: summary, Alerts: wire.ZipAlerts(lists.alerted, lists.eValues), Blind: lists.blind}, nil
}

func readLists(r raftlog.Reader, window int64, limit int) (_ wire.Summary, lists recordLists, _ error) {
	stored, err := loadRecord(r, window)
	if err == nil {
		err = link(r, &stored, storedRecord{})
	}
	if err == nil {
		lists, err = stored.format.lines().splitLists(stored.lists, limit)
	}
	if err != nil || stored.base == 0 {
		return stored.Summary, lists, err
	}
	whole, err := lastBase(r, stored.base, limit)
	if err == nil && whole.window != stored.base {
		err = fmt.Errorf("the blind lines of window %d are missing", window)
	}
	lists.blind = lineset.Xor(lists.blind, whole.lines)
	return stored.Summary, lists, err
}

// link gives a linked record its Previous. It reads the record before, unless that is the one at hand.
func link(r raftlog.Reader, s *storedRecord, atHand storedRecord) (err error) {
	if s.format != linkedRecord {
		return nil
	}
	if atHand.Window != s.Window-1 {
		atHand, err = loadRecord(r, s.Window-1)
	}
	s.Previous = atHand.Digest
	return err
}

// scanSummaries visits the records in [from, to). In reverse it runs one
// behind the scan, so that the record before is always at hand.
func scanSummaries(r raftlog.Reader, from, to int64, reverse bool, visit func(wire.Summary) bool) (err error) {
	var last storedRecord
	more := true
	offer := func(s, before storedRecord) {
		if err == nil && s.format != 0 {
			err = link(r, &s, before)
			more = err == nil && visit(s.Summary)
		}
	}
	scanErr := r.Items(streamRecords, uint64(from), uint64(to), reverse, func(seq uint64, value []byte) bool {
		var next storedRecord
		if next, err = decodeRecord(int64(seq), value); reverse {
			offer(last, next)
		} else {
			offer(next, last)
		}
		last = next
		return more && err == nil
	})
	if reverse && more && scanErr == nil {
		offer(last, storedRecord{})
	}
	return errors.Join(scanErr, err)
}

// lastBase returns the newest base written up to a window.
func lastBase(r raftlog.Reader, through int64, limit int) (base blindBase, err error) {
	scanErr := r.Items(streamBlind, 0, uint64(through)+1, true, func(seq uint64, value []byte) bool {
		base.window = int64(seq)
		base.lines, _, err = lineset.Decode(nil, value, limit)
		return false
	})
	return base, errors.Join(scanErr, err)
}

// trimRecords deletes the records below a window, and the lists, bases and epochs that only they used.
func trimRecords(tx raftlog.Tx, below int64) error {
	base, err := lastBase(tx, below, math.MaxInt32)
	if err != nil {
		return err
	}
	if err := trimLate(tx, below); err != nil {
		return err
	}
	tx.Trim(streamKept, uint64(below))
	tx.Trim(streamSpells, uint64(below))
	tx.Trim(streamReasons, uint64(below))
	tx.Trim(streamRecords, uint64(below-1)) // The oldest record may be linked to that one.
	tx.Trim(streamBlind, uint64(base.window))
	var oldest storedRecord
	scanErr := tx.Items(streamRecords, uint64(below), math.MaxUint64, false, func(seq uint64, value []byte) bool {
		oldest, err = decodeRecord(int64(seq), value)
		return false
	})
	return errors.Join(scanErr, err, trimEpochs(tx, oldest.Epoch))
}
