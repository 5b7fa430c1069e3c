package state

import (
	"encoding/binary"
	"fmt"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A stored record is a format byte, the label, the previous digest, its own,
// the varints of storedRecord.encode, any annex, and its lists.
type recordFormat byte

const (
	// plainRecord is only read.
	plainRecord recordFormat = iota + 1
	// packedRecord has the alerts as wire.CutAlertList reads them.
	packedRecord
	// linkedRecord also leaves out the previous digest, which the window before has.
	linkedRecord
)

// annexed is added to the format byte of a record that has an annex.
const annexed = 16

// storedRecord is a record whose lists are not decoded. A linked one lacks Previous.
type storedRecord struct {
	wire.Summary
	format recordFormat
	// base is the window of the base that its blind lines differ from, or 0.
	base  int64
	lists []byte
	// annex is nil if it is empty. Its off lines differ from offBase in the same way.
	annex   []byte
	offBase int64
}

// encode returns all but the lists.
func (s storedRecord) encode() []byte {
	data := []byte{byte(s.format), byte(s.Status)}
	if s.format != linkedRecord {
		data = append(data, s.Previous[:]...)
	}
	data = append(data, s.Digest[:]...)
	allBlind := int64(0)
	if s.AllBlind {
		allBlind = 1
	}
	data = appendFields(data, int64(s.Epoch), s.LatencyMS, int64(s.AlertLines), int64(s.BlindLines), int64(s.DegradedLines), allBlind, s.age(s.base))
	if s.annex == nil {
		return data
	}
	data[0] += annexed
	data = append(append(data, s.Link.Previous[:]...), s.Link.Digest[:]...)
	data = appendFields(data, int64(s.Link.OffLines), int64(s.Link.PlaceAlerts), s.age(s.Link.Follows), s.age(s.offBase), int64(len(s.annex)))
	return append(data, s.annex...)
}

// age turns an earlier window into a small number, and that back into the window. 0 stands for none.
func (s storedRecord) age(other int64) int64 {
	if other == 0 {
		return 0
	}
	return s.Window - other + 1
}

func appendFields(data []byte, fields ...int64) []byte {
	for _, field := range fields {
		data = binary.AppendUvarint(data, uint64(field))
	}
	return data
}

func cutFields(data []byte, fields []int64) (rest []byte, ok bool) {
	for i := range fields {
		field, n := binary.Uvarint(data)
		if n <= 0 {
			return nil, false
		}
		fields[i], data = int64(field), data[n:]
	}
	return data, true
}

func decodeRecord(window int64, data []byte) (s storedRecord, err error) {
	if len(data) < 2 || recordFormat(data[0]&^annexed) < plainRecord || recordFormat(data[0]&^annexed) > linkedRecord {
		return s, fmt.Errorf("window %d is stored in an unknown format: run a newer quorvet", window)
	}
	hasAnnex := data[0]&annexed != 0
	s.Window, s.format, s.Status, data = window, recordFormat(data[0]&^annexed), wire.Label(data[1]), data[2:]
	if s.format != linkedRecord {
		data = data[copy(s.Previous[:], data):]
	}
	data = data[copy(s.Digest[:], data):]
	var fields [7]int64
	data, whole := cutFields(data, fields[:])
	if whole && hasAnnex {
		data, whole = s.cutAnnex(data)
	}
	if !whole {
		return s, fmt.Errorf("the record of window %d is cut short", window)
	}
	s.Epoch, s.LatencyMS, s.AllBlind = uint64(fields[0]), fields[1], fields[5] == 1
	s.AlertLines, s.BlindLines, s.DegradedLines = int(fields[2]), int(fields[3]), int(fields[4])
	s.lists, s.base = data, s.age(fields[6])
	return s, nil
}

func (s *storedRecord) cutAnnex(data []byte) (rest []byte, ok bool) {
	data = data[copy(s.Link.Previous[:], data):]
	data = data[copy(s.Link.Digest[:], data):]
	var fields [5]int64
	if data, ok = cutFields(data, fields[:]); !ok || uint64(fields[4]) > uint64(len(data)) {
		return nil, false
	}
	s.Link.OffLines, s.Link.PlaceAlerts, s.Link.Follows = int(fields[0]), int(fields[1]), s.age(fields[2])
	s.offBase, s.annex = s.age(fields[3]), data[:fields[4]]
	return data[fields[4]:], true
}

// packed returns a record's lists as the newer formats have them. A plain set is a packed one without its first byte.
func (f recordFormat) packed(lists []byte) []byte {
	if f == plainRecord {
		return append([]byte{0}, lists...)
	}
	return lists
}

// recordLists are a record's lists. Its alerts share memory with what they were read from.
type recordLists struct {
	alerts wire.AlertList
	blind  []uint32
	annex  wire.Annex
}

// splitLists reads the alerts, and then a plain set of blind lines.
func (f recordFormat) splitLists(data []byte, limit int) (lists recordLists, err error) {
	if lists.alerts, data, err = wire.CutAlertList(f.packed(data), limit); err == nil {
		lists.blind, _, err = lineset.Decode(nil, data, limit)
	}
	return lists, err
}
