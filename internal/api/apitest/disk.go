package apitest

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/ledger"
)

// disk is a ledger.Tx in memory.
type disk struct {
	keys    map[string][]byte
	streams map[ledger.Stream][]item
}

type item struct {
	seq   uint64
	value []byte
}

func newDisk() *disk { return &disk{keys: map[string][]byte{}, streams: map[ledger.Stream][]item{}} }

func (d *disk) Get(key []byte) ([]byte, error) { return bytes.Clone(d.keys[string(key)]), nil }
func (d *disk) Set(key, value []byte)          { d.keys[string(key)] = bytes.Clone(value) }
func (d *disk) Delete(key []byte)              { delete(d.keys, string(key)) }

func (d *disk) Scan(from, to []byte, reverse bool, visit func(key, value []byte) bool) error {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(d.keys)), func(key string) bool { return key < string(from) || key >= string(to) })
	slices.Sort(keys)
	each(keys, reverse, func(key string) bool { return visit([]byte(key), d.keys[key]) })
	return nil
}

// span returns a stream's items in [from, to).
func (d *disk) span(stream ledger.Stream, from, to uint64) []item {
	items, bySeq := d.streams[stream], func(i item, seq uint64) int { return cmp.Compare(i.seq, seq) }
	start, _ := slices.BinarySearchFunc(items, from, bySeq)
	end, _ := slices.BinarySearchFunc(items, max(from, to), bySeq)
	return items[start:end]
}

func (d *disk) Item(stream ledger.Stream, seq uint64) ([]byte, error) {
	if found := d.span(stream, seq, seq+1); len(found) == 1 {
		return bytes.Clone(found[0].value), nil
	}
	return nil, nil
}

func (d *disk) Items(stream ledger.Stream, from, to uint64, reverse bool, visit func(uint64, []byte) bool) error {
	each(d.span(stream, from, to), reverse, func(i item) bool { return visit(i.seq, i.value) })
	return nil
}

func (d *disk) Append(stream ledger.Stream, seq uint64, value []byte) {
	d.streams[stream] = append(d.streams[stream], item{seq, bytes.Clone(value)})
}

func (d *disk) Trim(stream ledger.Stream, seq uint64) {
	d.streams[stream] = d.streams[stream][len(d.span(stream, 0, seq)):]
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
