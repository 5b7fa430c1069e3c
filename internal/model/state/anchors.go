package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Each line's anchors are stored under prefixAnchors and its id, against the table of names under keyAnchorNames.
// The prefix is short because every line has such a key.
const (
	prefixAnchors = "a/"
	// prefixAbsent and a retired line's id hold the rounds of expireAnchors that it has been through.
	prefixAbsent = "anchors-absent/"
	// A retired line's anchors wait for its return for absentRounds, each of which takes expiryRound.
	absentRounds, expiryRound = 30, 24 * time.Hour
)

var keyAnchorNames = []byte("anchor-names")

// anchorTable reads stored anchors, and writes them if its Reader is a Tx.
type anchorTable struct {
	raftlog.Reader
	names *anchor.Names
}

func openAnchors(r raftlog.Reader) (anchorTable, error) {
	data, err := r.Get(keyAnchorNames)
	if err != nil {
		return anchorTable{}, err
	}
	names, err := anchor.ReadNames(data)
	return anchorTable{r, names}, err
}

// Measurers returns a checksum of a committee's members, which is never 0.
func (a *ActiveEpoch) Measurers(committee int) uint16 {
	members, _ := binary.Append(nil, binary.BigEndian, a.Committees[committee].Members) // It fails only on other types.
	return max(1, uint16(crc32.ChecksumIEEE(members)))
}

// get reads a line's anchors, which begin with their number. A zero byte and their Measurers come first, if those are known.
func (t anchorTable) get(line uint32) (_ []anchor.Anchor, measurers uint16, _ error) {
	data, err := t.Get(numberedKey(prefixAnchors, line))
	if err != nil || data == nil {
		return nil, 0, err
	}
	return t.decode(line, data)
}

// fill reads the anchors of some lines whose numbers are consecutive. One seek serves them all.
func (t anchorTable) fill(run []anchor.Line) (err error) {
	first, last := run[0].Number, run[len(run)-1].Number
	if first == last {
		run[0].Anchors, run[0].Measurers, err = t.get(first)
		return err
	}
	scanErr := t.Scan(numberedKey(prefixAnchors, first), append(numberedKey(prefixAnchors, last), 0), false, func(key, value []byte) bool {
		line := &run[binary.BigEndian.Uint32(key[len(prefixAnchors):])-first]
		line.Anchors, line.Measurers, err = t.decode(line.Number, bytes.Clone(value))
		return err == nil
	})
	return cmp.Or(scanErr, err)
}

func (t anchorTable) decode(line uint32, data []byte) (_ []anchor.Anchor, measurers uint16, _ error) {
	measurers, data = cutMeasurers(data)
	anchors, err := t.names.Read(data)
	if err != nil {
		return nil, 0, fmt.Errorf("line %d: %w", line, err)
	}
	return anchors, measurers, nil
}

func (t anchorTable) put(tx raftlog.Tx, line uint32, anchors []anchor.Anchor, measurers uint16) {
	if len(anchors) == 0 {
		tx.Delete(numberedKey(prefixAnchors, line))
		return
	}
	if t.names.Add(anchors) {
		tx.Set(keyAnchorNames, t.names.Encode())
	}
	var data []byte
	if measurers != 0 {
		data = binary.BigEndian.AppendUint16([]byte{0}, measurers)
	}
	tx.Set(numberedKey(prefixAnchors, line), t.names.Append(data, anchors))
}

// KeepAnchors stores what committees have agreed on.
type KeepAnchors struct {
	// Revision and Asked are the head's Revision and Last when the members were asked.
	// A later revision may hold an acceptance or an evacuation, which their answers predate.
	Revision uint64 `json:"revision"`
	Asked    int64  `json:"asked"`
	// Lines is an anchor.Pack, by id. Those that are Familiar have been measured by their present committees.
	Lines []byte `json:"-"`
}

// Kind implements Command.
func (*KeepAnchors) Kind() Kind { return 1600 }

func (k *KeepAnchors) bulk() *[]byte { return &k.Lines }

func (k *KeepAnchors) apply(c *change) ([]byte, error) {
	h := c.head
	if !h.mayKeep(k.Revision, k.Asked) {
		return refuse("these anchors are out of date")
	}
	lines, err := anchor.Unpack(k.Lines)
	if err != nil {
		return refuse("%v", err)
	}
	table, err := openAnchors(c.tx)
	if err != nil {
		return nil, err
	}
	var kept []uint32
	checksums := map[int]uint16{} // by committee
	stored := storedMeasurers{Reader: c.tx}
	for i, line := range lines {
		if !h.Current.Inventory.Active(line.Number) {
			continue
		}
		var measurers uint16
		if committee, _, placed := h.Current.Position(line.Number); placed && line.Past&anchor.Familiar != 0 {
			if checksums[committee] == 0 {
				checksums[committee] = h.Current.Measurers(committee)
			}
			measurers = checksums[committee]
		} else if measurers, err = stored.of(lines[i:]); err != nil {
			return nil, err
		}
		table.put(c.tx, line.Number, line.Anchors, measurers)
		// Answers from before a fault began do not say where it is.
		if h.Faults.Has(line.Number) && int64(h.Faults.Owed(line.Number)) > h.Last-k.Asked {
			kept = append(kept, line.Number)
		}
	}
	c.markFaults(kept, (*word).keep)
	return nil, nil
}

// storedMeasurers reads the Measurers of lines that mostly come in runs. One seek serves a run, where each line's own would miss the cache.
type storedMeasurers struct {
	raftlog.Reader
	// known has those of the lines in [from, to) that have any.
	from, to uint32
	known    map[uint32]uint16
}

// of returns those of the first of some lines. The rest are likely to be asked for next.
func (s *storedMeasurers) of(lines []anchor.Line) (_ uint16, err error) {
	const widestGap = 16
	line := lines[0].Number
	if line < s.from || line >= s.to {
		s.to, s.known = line+1, map[uint32]uint16{}
		for _, next := range lines[1:] {
			if next.Number < s.to || next.Number > s.to+widestGap {
				break
			}
			s.to = next.Number + 1
		}
		err = s.Scan(numberedKey(prefixAnchors, line), numberedKey(prefixAnchors, s.to), false, func(key, value []byte) bool {
			s.known[binary.BigEndian.Uint32(key[len(prefixAnchors):])], _ = cutMeasurers(value)
			return true
		})
	}
	s.from = line + 1 // The caller is about to write this one.
	return s.known[line], err
}

func cutMeasurers(data []byte) (measurers uint16, rest []byte) {
	if len(data) > 3 && data[0] == 0 {
		return binary.BigEndian.Uint16(data[1:]), data[3:]
	}
	return 0, data
}

// mayKeep reports whether answers to a question that was asked at some revision, and after some window, still count.
func (h *Head) mayKeep(revision uint64, asked int64) bool {
	return h.Faults != nil && h.Current != nil && revision == h.Revision && asked <= h.Last && h.Last-asked < RecoveryWindows
}

// Anchors returns what the log holds for each of some lines. An anchor is Blamed only for the fault that its line has now.
func (s *Store) Anchors(head *Head, lines []uint32) ([]anchor.Line, error) {
	return view(s, func(r raftlog.Reader) ([]anchor.Line, error) {
		table, err := openAnchors(r)
		found := make([]anchor.Line, len(lines))
		for i, from := 0, 0; i < len(lines) && err == nil; i++ {
			found[i].Number = lines[i]
			if runEnds := i+1 == len(lines) || lines[i+1] != lines[i]+1; runEnds {
				err, from = table.fill(found[from:i+1]), i+1
			}
		}
		for i := range found {
			found[i].Past = head.Faults.settleBlame(lines[i], found[i].Anchors)
		}
		return found, err
	})
}

// settleBlame takes the blame for an earlier fault off a line's anchors, and returns its past.
// So the end of a fault needs no write.
func (f *ActiveFaults) settleBlame(line uint32, anchors []anchor.Anchor) (past anchor.Past) {
	open := f.Has(line) && !f.Mended(line)
	for i := range anchors {
		if !open || !f.Kept(line) {
			anchors[i].Mark(anchor.Blamed, false)
			anchors[i].Sizes[anchor.Fault] = 0
		}
	}
	switch {
	case open && !slices.ContainsFunc(anchors, func(a anchor.Anchor) bool { return a.Has(anchor.Blamed) }):
		return anchor.Faulty | anchor.Unexplained
	case f.Has(line):
		return anchor.Faulty
	case !f.Judged(line):
		return anchor.New
	}
	return 0
}

// distrust marks the anchors of an evacuated committee's lines.
func (c *change) distrust(lines []uint32) error {
	c.dropReserves(lines)
	table, err := openAnchors(c.tx)
	for i := 0; i < len(lines) && err == nil; i++ {
		var anchors []anchor.Anchor
		if anchors, _, err = table.get(lines[i]); len(anchors) > 0 {
			for j := range anchors {
				anchors[j].Mark(anchor.Distrusted, true)
			}
			table.put(c.tx, lines[i], anchors, 0)
		}
	}
	return err
}

func (c *change) copyValue(from, to []byte) error {
	data, err := c.tx.Get(from)
	if data != nil {
		c.tx.Set(to, slices.Clone(data))
	}
	return err
}

// expireAnchors takes a window's share of a round of the retired lines.
func (c *change) expireAnchors(window int64) error {
	inventory, round := c.head.Current.Inventory, max(1, int64(expiryRound/c.head.Schedule.Window))
	for id := window % round; id < int64(inventory.Len()); id += round {
		if inventory.Active(uint32(id)) || c.head.Faults.Has(uint32(id)) { // Only its anchors can show that a fault has ended.
			continue
		}
		anchors, absent := numberedKey(prefixAnchors, uint32(id)), numberedKey(prefixAbsent, uint32(id))
		stored, err := c.tx.Get(anchors)
		count, countErr := c.tx.Get(absent)
		if err := errors.Join(err, countErr); err != nil {
			return err
		}
		switch rounds, _ := binary.Uvarint(count); {
		case stored == nil:
		case rounds < absentRounds:
			c.tx.Set(absent, binary.AppendUvarint(nil, rounds+1))
		default:
			c.tx.Delete(anchors)
			c.tx.Delete(absent)
		}
	}
	return nil
}

// Evacuating reports whether the staged epoch evacuates a committee of the current one.
func (h *Head) Evacuating(committee int) bool {
	return h.Next != nil && committee < len(h.Next.Committees) && h.Next.Committees[committee].Evacuated
}

// evacuating returns the lines of the committees that are being evacuated.
func (h *Head) evacuating() (lines []uint32) {
	for c, committee := range h.Current.Committees {
		if h.Evacuating(c) {
			lines = append(lines, committee.Lines...)
		}
	}
	return lines
}
