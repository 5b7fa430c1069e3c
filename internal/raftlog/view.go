package raftlog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// view implements Reader.
type view struct {
	store  *store
	source pebble.Reader
	// ofMachine hides the gaps. Load and Apply cannot do without an answer, and every replica lacks the same items.
	ofMachine bool
	// failure is the first error, kept in case the caller drops it.
	failure atomic.Pointer[error]
	// keys is the keySpace, once it has been read.
	keys atomic.Uint32
	// patch is for wholeKeys alone.
	patch patch
}

// read calls f with a view that no write changes.
func (s *store) read(f func(*view) error) error {
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	v := &view{store: s, source: snapshot}
	return v.outcome(f(v))
}

func (v *view) fail(err error) error {
	if err != nil {
		v.failure.CompareAndSwap(nil, &err)
	}
	return err
}

// load has a machine load the view.
func (v *view) load(load func(Reader) error) error {
	v.ofMachine = true
	return load(v)
}

// outcome returns the view's first error, or else err.
func (v *view) outcome(err error) error {
	if failure := v.failure.Load(); failure != nil {
		return *failure
	}
	return err
}

func (v *view) get(key []byte) ([]byte, error) {
	value, closer, err := v.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, v.fail(v.store.classify(err))
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

// getJSON leaves into as it is if the key has no value.
func (v *view) getJSON(key []byte, into any) error {
	value, err := v.get(key)
	if value == nil {
		return err
	}
	return v.store.classify(json.Unmarshal(value, into))
}

func (v *view) scan(from, to []byte, reverse bool, visit func(key, value []byte) bool) error {
	return v.fail(v.iterate(from, to, reverse, visit))
}

// iterate is scan for a caller that deals with an error itself.
func (v *view) iterate(from, to []byte, reverse bool, visit func(key, value []byte) bool) error {
	if bytes.Compare(from, to) >= 0 {
		return nil
	}
	iter, err := v.source.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return v.store.classify(err)
	}
	first, next := iter.First, iter.Next
	if reverse {
		first, next = iter.Last, iter.Prev
	}
	for more := first(); more; more = next() {
		var value []byte
		if value, err = iter.ValueAndErr(); err != nil || !visit(iter.Key(), value) {
			break
		}
	}
	return v.store.classify(errors.Join(err, iter.Close()))
}

func (v *view) Get(key []byte) ([]byte, error) { return v.get(v.machineKey(key)) }

func (v *view) Scan(from, to []byte, reverse bool, visit func(key, value []byte) bool) error {
	end := v.machineKey(to)
	if to == nil {
		_, end = span(v.keySpace())
	}
	return v.scan(v.machineKey(from), end, reverse, func(key, value []byte) bool { return visit(key[1:], value) })
}

// tx implements Tx.
type tx struct {
	view
	batch *pebble.Batch
	// trimmed says that it deletes items.
	trimmed bool
}

func (s *store) begin() *tx {
	batch := s.db.NewIndexedBatch()
	return &tx{view: view{store: s, source: batch, ofMachine: true}, batch: batch}
}

func (t *tx) Set(key, value []byte) {
	key = t.machineKey(key)
	if len(value) >= largeValue {
		t.store.large.note(key)
	}
	_ = t.batch.Set(key, value, nil)
}

func (t *tx) Delete(key []byte) { _ = t.batch.Delete(t.machineKey(key), nil) }

func (t *tx) Append(s Stream, seq uint64, value []byte) {
	b, _ := t.bounds(s)
	if seq < b.next || seq+1 == 0 {
		_ = t.fail(fmt.Errorf("item %d of stream %d is out of order: the next must be at least %d", seq, s, b.next))
		return
	}
	_ = t.batch.Set(itemKey(s, seq), value, nil)
	_ = t.batch.Set(boundsKey(s), bounds{b.first, seq + 1, b.gaps}.encode(), nil)
}

func (t *tx) Trim(s Stream, seq uint64) {
	b, _ := t.bounds(s)
	if seq = min(seq, b.next); seq > b.first {
		t.store.expire(t.batch, s, b.first, seq)
		t.trimmed = true
		_ = t.batch.Set(boundsKey(s), bounds{seq, b.next, b.gaps}.encode(), nil)
	}
}

func (t *tx) WithGaps() Reader { return &view{store: t.store, source: t.batch} }

func (t *tx) Tidy(work func(Tx) error) error {
	apart := &tx{view: view{store: t.store, source: t.batch, ofMachine: true}, batch: t.batch}
	err := apart.outcome(work(apart))
	t.trimmed = t.trimmed || apart.trimmed
	if !errors.Is(err, ErrDamaged) {
		return t.fail(err)
	}
	return nil
}
