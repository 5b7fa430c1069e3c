package statetest

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/quorvet/quorvet/internal/raftlog"
)

// Disk is a raftlog.Tx in memory.
type Disk struct {
	keys    *btreemap.BTreeMap[string, []byte]
	streams map[raftlog.Stream][]item
	trimmed [256]uint64
	gaps    [256][]raftlog.Gap
}

type item struct {
	seq    uint64
	value  []byte
	rotten bool
}

// NewDisk returns an empty Disk.
func NewDisk() *Disk {
	return &Disk{keys: btreemap.New[string, []byte](32, strings.Compare), streams: map[raftlog.Stream][]item{}}
}

func (d *Disk) Get(key []byte) ([]byte, error) {
	_, value, _ := d.keys.Get(string(key))
	return bytes.Clone(value), nil
}

func (d *Disk) Set(key, value []byte) { d.keys.ReplaceOrInsert(string(key), bytes.Clone(value)) }
func (d *Disk) Delete(key []byte)     { d.keys.Delete(string(key)) }

type entry struct {
	key   string
	value []byte
}

// between returns the entries in [from, to). The disk may be changed while they are visited.
func (d *Disk) between(from, to string) (entries []entry) {
	for key, value := range d.keys.Ascend(btreemap.GE(from), btreemap.LT(to)) {
		entries = append(entries, entry{key, value})
	}
	return entries
}

func (d *Disk) all() iter.Seq2[string, []byte] {
	return d.keys.Ascend(btreemap.Min[string](), btreemap.Max[string]())
}

func (d *Disk) deleteKeys(unwanted func(key string) bool) {
	for key := range maps.Collect(d.all()) {
		if unwanted(key) {
			d.keys.Delete(key)
		}
	}
}

func (d *Disk) Scan(from, to []byte, reverse bool, visit func(key, value []byte) bool) error {
	each(d.between(string(from), string(to)), reverse, func(e entry) bool { return visit([]byte(e.key), e.value) })
	return nil
}

// span returns a stream's items in [from, to).
func (d *Disk) span(stream raftlog.Stream, from, to uint64) []item {
	items, bySeq := d.streams[stream], func(i item, seq uint64) int { return cmp.Compare(i.seq, seq) }
	start, _ := slices.BinarySearchFunc(items, from, bySeq)
	end, _ := slices.BinarySearchFunc(items, max(from, to), bySeq)
	return items[start:end]
}

func (d *Disk) Item(stream raftlog.Stream, seq uint64) ([]byte, error) {
	if found := d.span(stream, seq, seq+1); len(found) == 1 {
		if found[0].rotten {
			return nil, raftlog.ErrDamaged
		}
		return bytes.Clone(found[0].value), nil
	}
	return nil, nil
}

func (d *Disk) Items(stream raftlog.Stream, from, to uint64, reverse bool, visit func(uint64, []byte) bool) (err error) {
	each(d.span(stream, from, to), reverse, func(i item) bool {
		if i.rotten {
			err = raftlog.ErrDamaged
		}
		return err == nil && visit(i.seq, i.value)
	})
	return err
}

func (d *Disk) Append(stream raftlog.Stream, seq uint64, value []byte) {
	d.streams[stream] = append(d.streams[stream], item{seq: seq, value: bytes.Clone(value)})
}

func (d *Disk) Trim(stream raftlog.Stream, seq uint64) {
	if items := d.streams[stream]; len(items) > 0 {
		d.trimmed[stream] = max(d.trimmed[stream], min(seq, items[len(items)-1].seq+1))
	}
	d.streams[stream] = d.streams[stream][len(d.span(stream, 0, seq)):]
}

func (d *Disk) Tidy(work func(raftlog.Tx) error) error {
	if err := work(d); !errors.Is(err, raftlog.ErrDamaged) {
		return err
	}
	return nil
}

func (d *Disk) WithGaps() raftlog.Reader { return reader{d} }

func (d *Disk) Trimmed(stream raftlog.Stream) (uint64, error) { return d.trimmed[stream], nil }

func (d *Disk) Gaps(stream raftlog.Stream) ([]raftlog.Gap, error) { return d.gaps[stream], nil }

// lose replaces a gap's items with some that begin it.
func (d *Disk) lose(gap raftlog.Gap, held iter.Seq2[uint64, []byte]) {
	after := d.span(gap.Stream, gap.To, math.MaxUint64)
	d.streams[gap.Stream] = slices.Clip(d.span(gap.Stream, 0, gap.From))
	for seq, value := range held {
		d.Append(gap.Stream, seq, value)
		gap.From = seq + 1
	}
	if d.streams[gap.Stream] = append(d.streams[gap.Stream], after...); gap.From < gap.To {
		d.gaps[gap.Stream] = []raftlog.Gap{gap}
	}
}

// Stored returns an item's own bytes, for a test to spoil.
func (d *Disk) Stored(stream raftlog.Stream, seq uint64) []byte {
	return d.span(stream, seq, seq+1)[0].value
}

func (d *Disk) clone() *Disk {
	twin := &Disk{keys: d.keys.Clone(), trimmed: d.trimmed, gaps: d.gaps, streams: map[raftlog.Stream][]item{}}
	for stream, items := range d.streams {
		twin.streams[stream] = slices.Clone(items)
	}
	return twin
}

// size returns the bytes of all keys and values.
func (d *Disk) size() (size int) {
	const keyPrefix, itemPrefix = 1, 10
	for key, value := range d.all() {
		size += keyPrefix + len(key) + len(value)
	}
	for _, items := range d.streams {
		for _, i := range items {
			size += itemPrefix + len(i.value)
		}
	}
	return size
}

func each[T any](items []T, reverse bool, visit func(T) bool) {
	order := slices.All[[]T]
	if reverse {
		order = slices.Backward[[]T]
	}
	for _, item := range order(items) {
		if !visit(item) {
			return
		}
	}
}

// reader is a Disk as anyone but the machine sees it: a read that reaches a gap fails.
type reader struct{ *Disk }

func (r reader) Item(stream raftlog.Stream, seq uint64) (value []byte, err error) {
	err = r.Items(stream, seq, seq+1, false, func(_ uint64, found []byte) bool {
		value = bytes.Clone(found)
		return false
	})
	return value, err
}

func (r reader) Items(stream raftlog.Stream, from, to uint64, reverse bool, visit func(uint64, []byte) bool) error {
	var met error
	for _, gap := range r.gaps[stream] {
		switch {
		case max(from, gap.From) >= min(to, gap.To):
		case reverse:
			from, met = gap.To, gap
		default:
			to, met = gap.From, gap
		}
	}
	more := true
	err := r.Disk.Items(stream, from, to, reverse, func(seq uint64, value []byte) bool {
		more = visit(seq, value)
		return more
	})
	if err != nil || !more {
		return err
	}
	return met
}
