package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/quorvet/quorvet/internal/ledger"
	"github.com/quorvet/quorvet/internal/lineset"
	"github.com/quorvet/quorvet/internal/wire"
)

// A stored record is a version byte, the label, the two digests, the varints
// of appendRecord, and its lists. Most blind lines stay blind for days, so a
// record lists only how they differ from a base, a whole set in a stream of its own.
const recordVersion = 1

// trimStep is how many windows expire before their records are deleted.
const trimStep = 256

// blindBase is the newest base. Its window is 0 if there is none.
type blindBase struct {
	window int64
	lines  []uint32
}

// appendLists encodes the alerts' lines, a byte of strength for each, and the blind lines.
func appendLists(dst []byte, alerts []wire.Alert, blind []uint32) []byte {
	lines := make([]uint32, len(alerts))
	for i, alert := range alerts {
		lines[i] = alert.Line
	}
	dst = lineset.Append(dst, lines)
	for _, alert := range alerts {
		dst = append(dst, byte(alert.E))
	}
	return lineset.Append(dst, blind)
}

func decodeLists(data []byte, limit int) (alerts []wire.Alert, blind []uint32, err error) {
	lines, data, err := lineset.Decode(nil, data, limit)
	if err != nil {
		return nil, nil, err
	}
	if len(data) < len(lines) {
		return nil, nil, errors.New("fewer e-values than alerts")
	}
	alerts = make([]wire.Alert, len(lines))
	for i, line := range lines {
		alerts[i] = wire.Alert{Line: line, E: wire.Strength(data[i])}
	}
	blind, _, err = lineset.Decode(nil, data[len(lines):], limit)
	return alerts, blind, err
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
	allBlind, age := int64(0), int64(0)
	if r.AllBlind {
		allBlind = 1
	}
	if base != 0 {
		age = r.Window - base + 1
	}
	data := append(append([]byte{recordVersion, byte(r.Status)}, r.Previous[:]...), r.Digest[:]...)
	for _, field := range []int64{int64(r.Epoch), r.LatencyMS, int64(r.AlertLines), int64(r.BlindLines), int64(r.DegradedLines), allBlind, age} {
		data = binary.AppendUvarint(data, uint64(field))
	}
	c.tx.Append(streamRecords, uint64(r.Window), appendLists(data, r.Alerts, listed))
}

// decodeSummary also returns the window of the record's base, or 0, and its encoded lists.
func decodeSummary(window int64, data []byte) (s wire.Summary, base int64, lists []byte, err error) {
	const digest = len(wire.Digest{})
	if len(data) < 2+2*digest || data[0] != recordVersion {
		return s, 0, nil, fmt.Errorf("window %d is stored in an unknown format: run a newer quorvet", window)
	}
	var fields [7]int64
	lists = data[2+2*digest:]
	for i := range fields {
		field, n := binary.Uvarint(lists)
		if n <= 0 {
			return s, 0, nil, fmt.Errorf("the record of window %d is cut short", window)
		}
		fields[i], lists = int64(field), lists[n:]
	}
	if fields[6] != 0 {
		base = window - fields[6] + 1
	}
	return wire.Summary{
		Window: window, Status: wire.Label(data[1]), Previous: wire.Digest(data[2:]), Digest: wire.Digest(data[2+digest:]),
		Epoch: uint64(fields[0]), LatencyMS: fields[1],
		AlertLines: int(fields[2]), BlindLines: int(fields[3]), DegradedLines: int(fields[4]), AllBlind: fields[5] == 1,
	}, base, lists, nil
}

func readRecord(r ledger.Reader, window int64, limit int) (*wire.Record, error) {
	data, err := r.Item(streamRecords, uint64(window))
	if err != nil {
		return nil, err
	}
	if data == nil {
		return nil, ErrExpired // It was trimmed since the caller looked at the head.
	}
	summary, base, lists, err := decodeSummary(window, data)
	if err != nil {
		return nil, err
	}
	record := &wire.Record{Summary: summary}
	if record.Alerts, record.Blind, err = decodeLists(lists, limit); err != nil || base == 0 {
		return record, err
	}
	whole, err := lastBase(r, base, limit)
	if err == nil && whole.window != base {
		err = fmt.Errorf("the blind lines of window %d are missing", window)
	}
	record.Blind = lineset.Xor(record.Blind, whole.lines)
	return record, err
}

// lastBase returns the newest base written up to a window.
func lastBase(r ledger.Reader, through int64, limit int) (base blindBase, err error) {
	scanErr := r.Items(streamBlind, 0, uint64(through)+1, true, func(seq uint64, value []byte) bool {
		base.window = int64(seq)
		base.lines, _, err = lineset.Decode(nil, value, limit)
		return false
	})
	return base, errors.Join(scanErr, err)
}

// trimRecords deletes the records below a window, and the bases and epochs that only they used.
func trimRecords(tx ledger.Tx, below int64) error {
	base, err := lastBase(tx, below, math.MaxInt32)
	if err != nil {
		return err
	}
	tx.Trim(streamRecords, uint64(below))
	tx.Trim(streamBlind, uint64(base.window))
	var oldest wire.Summary
	scanErr := tx.Items(streamRecords, uint64(below), math.MaxUint64, false, func(seq uint64, value []byte) bool {
		oldest, _, _, err = decodeSummary(int64(seq), value)
		return false
	})
	tx.Trim(streamEpochs, oldest.Epoch)
	return errors.Join(scanErr, err)
}
