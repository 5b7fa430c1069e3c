package state

import (
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Anchors and incidents take up most keys, and a cluster can go on without any of them. So a backup
// leaves out those that a corrupt block hides, and its restore makes the rest agree with each other.

// The facts and the active faults take up most of the rest. They lie side by side, up to the incidents, and memory has them whole.
const heldFrom, heldTo = "facts", "incident/"

// HeldKeys implements raftlog.KeyHolder.
func (s *Store) HeldKeys(give func(key, value []byte)) (from, to []byte, err error) {
	head := s.Head()
	if head.Faults != nil {
		head.Faults.write(give, func([]byte) {}, nil, unchanged)
	}
	if head.Facts != nil {
		err = head.writeFacts(give)
	}
	return []byte(heldFrom), []byte(heldTo), err
}

// spared lists the keys that a backup may lack. Anchors are the first of all.
var spared = []struct {
	from, to, what string
	// mirrored keys are mostly few, so only those that find no room in memory can be lost.
	mirrored bool
}{
	{"", string(keyAnchorNames), "some lines' anchors", false},
	{prefixAbsent, "anchors-absent0", "the ages of some retired lines' anchors", false},
	{"incident/", "incident0", "some incidents or silences, or their details", false},
	{"late/", "late0", "some open late lists or addenda, which a restore writes again from their second copies", true},
	{string(tablePieces), "piece0", "part of a change that was still being sent, which no restore needs", true},
}

// DescribeLostKeys names what a backup lacks. It is empty for keys that cannot be spared.
func DescribeLostKeys(lost raftlog.LostKeys) string {
	for _, keys := range spared {
		if keys.from <= string(lost.From) && len(lost.To) > 0 && string(lost.To) <= keys.to {
			return keys.what
		}
	}
	return ""
}

// Spares implements raftlog.Sparer.
func (*Store) Spares(lost raftlog.LostKeys) bool { return DescribeLostKeys(lost) != "" }

// Unmirrored implements raftlog.Mirrorer. So every key is held, spared or mirrored.
func (*Store) Unmirrored() iter.Seq2[string, string] {
	ranges := map[string]string{heldFrom: heldTo}
	for _, keys := range spared {
		if !keys.mirrored {
			ranges[keys.from] = keys.to
		}
	}
	return maps.All(ranges)
}

func isLost(lost []raftlog.LostKeys, key []byte) bool {
	return slices.ContainsFunc(lost, func(l raftlog.LostKeys) bool { return string(l.From) <= string(key) && string(key) < string(l.To) })
}

// mendIncidents drops the incidents that have lost their own row or their lines, and indexes the rest afresh.
// A fault that lasts then opens another. Counters that were lost go on from Setup.Floor.
func (c *change) mendIncidents(lost []raftlog.LostKeys) error {
	if len(lost) == 0 {
		return nil
	}
	var stale, indexed [][]byte
	kept := map[uint64]bool{}
	err := tableIncidents.scan(c.tx, 0, math.MaxUint64, false, func(id uint64, row []byte) (bool, error) {
		if isLost(lost, tableMembers.key(id)) || isLost(lost, tableEver.key(id)) {
			return true, nil
		}
		var i incident.Incident
		err := decodeRow(row, &i)
		kept[id], indexed = true, append(indexed, indexKey(&i))
		return true, err
	})
	for _, t := range []table{tableIncidents, tableLive, tableEnded, tableNotices} {
		err = errors.Join(err, c.tx.Scan(t.key(0), t.key(math.MaxUint64), false, func(key, _ []byte) bool {
			if !kept[binary.BigEndian.Uint64(key[len(key)-8:])] {
				stale = append(stale, slices.Clone(key))
			}
			return true
		}))
	}
	for _, key := range stale {
		c.tx.Delete(key)
	}
	for _, key := range indexed {
		c.tx.Set(key, []byte{valueVersion})
	}
	if isLost(lost, keyTracked) { // Or every window would open its incidents again.
		err = errors.Join(err, c.save(keyTracked, c.head.Last))
	}
	if isLost(lost, keyTrackedLate) {
		err = errors.Join(err, c.save(keyTrackedLate, c.head.LateSeq))
	}
	return err
}
