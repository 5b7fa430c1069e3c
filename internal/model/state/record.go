package state

import (
	"errors"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// trimStep is how many windows expire before their records are deleted.
const trimStep = 256

func (c *change) appendRecord(r *PackedRecord) {
	listed, base := c.bases.blind.differ(c.tx, streamBlind, &c.head.BlindSpent, r.Window, r.Blind)
	stored := storedRecord{Summary: r.Summary, format: packedRecord, base: base}
	if annex := r.Annex; !annex.Empty() {
		annex.Off, stored.offBase = c.bases.off.differ(c.tx, streamOff, &c.head.OffSpent, r.Window, r.Off)
		stored.annex = annex.Append(nil)
	}
	if c.head.Latest == r.Window-1 {
		stored.format = linkedRecord
	}
	c.tx.Append(streamRecords, uint64(r.Window), slices.Concat(stored.encode(), r.Alerts.Packed, lineset.Append(nil, listed)))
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

// PackedRecord is a record whose alerts stay encoded, which in a storm takes a twentieth of the memory.
type PackedRecord struct {
	wire.Record
	// Alerts take the place of the Record's, which are nil.
	Alerts wire.AlertList
}

// Sum computes the record's digest.
func (r *PackedRecord) Sum(cluster string, name func(line uint32) string) wire.Digest {
	return r.SumOf(r.Alerts.Batches(), cluster, name)
}

func readRecord(r raftlog.Reader, window int64, limit int) (*PackedRecord, error) {
	summary, lists, err := readLists(r, window, limit)
	if err != nil {
		return nil, err
	}
	return &PackedRecord{wire.Record{Summary: summary, Blind: lists.blind, Annex: lists.annex}, lists.alerts}, nil
}

func readLists(r raftlog.Reader, window int64, limit int) (_ wire.Summary, lists recordLists, _ error) {
	stored, err := loadRecord(r, window)
	if err == nil {
		err = link(r, &stored, storedRecord{})
	}
	if err == nil {
		lists, err = stored.format.splitLists(stored.lists, limit)
	}
	if err == nil {
		lists.blind, err = undiffer(r, streamBlind, stored.base, lists.blind, limit)
	}
	if err == nil {
		lists.annex, err = stored.readAnnex(r, limit)
	}
	return stored.Summary, lists, err
}

func (s storedRecord) readAnnex(r raftlog.Reader, limit int) (wire.Annex, error) {
	annex, err := wire.DecodeAnnex(s.annex, limit)
	if err == nil {
		annex.Off, err = undiffer(r, streamOff, s.offBase, annex.Off, limit)
	}
	return annex, err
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

// trimRecords deletes the records below a window, and the lists, bases and epochs that only they used.
func trimRecords(tx raftlog.Tx, below int64) error {
	needed, err := lastBases(tx, below)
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
	tx.Trim(streamBlind, uint64(needed.blind.window))
	tx.Trim(streamOff, uint64(needed.off.window))
	var oldest storedRecord
	scanErr := tx.Items(streamRecords, uint64(below), math.MaxUint64, false, func(seq uint64, value []byte) bool {
		oldest, err = decodeRecord(int64(seq), value)
		return false
	})
	return errors.Join(scanErr, err, trimEpochs(tx, oldest.Epoch))
}
