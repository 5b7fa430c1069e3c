// Package statetest runs the state machine in memory, without a log, for tests.
package statetest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/quorvet/quorvet/internal/ledger"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

// Replica is a store whose commands commit at once. It is safe for concurrent use.
type Replica struct {
	*state.Store
	mu   sync.RWMutex
	disk disk
}

// New returns a replica of a cluster of five aggregators, whose epoch starts at window first.
func New(t testing.TB, schedule wire.Schedule, epoch *placement.Epoch, first int64) *Replica {
	t.Helper()
	r := open(disk{})
	encoded, err := epoch.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	members := &state.SetAggregators{}
	for id := range uint64(5) {
		members.Aggregators = append(members.Aggregators, state.Aggregator{ID: id + 1, Address: fmt.Sprint("127.0.0.1:", id+1), Level: 1})
	}
	r.Must(t, &state.Found{Cluster: "test", Schedule: schedule}, members,
		&state.Stage{Epoch: encoded}, &state.Activate{Epoch: epoch.Number, First: first})
	return r
}

func open(d disk) *Replica {
	r := &Replica{disk: d}
	r.Store = state.NewStore(func(read func(ledger.Reader) error) error {
		r.mu.RLock()
		defer r.mu.RUnlock()
		return read(r.disk)
	})
	return r
}

// Restarted returns a replica that has loaded a copy of this one's storage.
func (r *Replica) Restarted(t testing.TB) *Replica {
	t.Helper()
	r.mu.RLock()
	defer r.mu.RUnlock()
	again := open(maps.Clone(r.disk))
	if err := again.Load(again.disk); err != nil {
		t.Fatal(err)
	}
	again.Publish()
	return again
}

// Commit applies a command, and returns its result or its refusal.
func (r *Replica) Commit(command state.Command) ([]byte, error) {
	encoded, err := state.Encode(command)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	outcome, err := r.Apply(r.disk, encoded)
	if err != nil {
		return nil, err
	}
	r.Publish()
	return state.Outcome(outcome)
}

// Must applies commands, and fails the test if one is refused.
func (r *Replica) Must(t testing.TB, commands ...state.Command) {
	t.Helper()
	for _, command := range commands {
		if _, err := r.Commit(command); err != nil {
			t.Fatalf("%T: %v", command, err)
		}
	}
}

// Size returns the bytes of all stored keys and values.
func (r *Replica) Size() (size int) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for key, value := range r.disk {
		size += len(key) + len(value)
	}
	return size
}

// disk is a ledger.Tx. Keys start with "k", and items with "s".
type disk map[string][]byte

func itemKey(stream ledger.Stream, seq uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte{'s', byte(stream)}, seq))
}

func (d disk) Get(key []byte) ([]byte, error) { return bytes.Clone(d["k"+string(key)]), nil }
func (d disk) Set(key, value []byte)          { d["k"+string(key)] = bytes.Clone(value) }
func (d disk) Delete(key []byte)              { delete(d, "k"+string(key)) }

func (d disk) Item(stream ledger.Stream, seq uint64) ([]byte, error) {
	return bytes.Clone(d[itemKey(stream, seq)]), nil
}

func (d disk) Append(stream ledger.Stream, seq uint64, value []byte) {
	d[itemKey(stream, seq)] = bytes.Clone(value)
}

func (d disk) Trim(stream ledger.Stream, seq uint64) {
	d.walk(itemKey(stream, 0), itemKey(stream, seq), false, func(key string) bool {
		delete(d, key)
		return true
	})
}

func (d disk) Scan(from, to []byte, reverse bool, visit func(key, value []byte) bool) error {
	d.walk("k"+string(from), "k"+string(to), reverse, func(key string) bool { return visit([]byte(key[1:]), d[key]) })
	return nil
}

func (d disk) Items(stream ledger.Stream, from, to uint64, reverse bool, visit func(seq uint64, value []byte) bool) error {
	d.walk(itemKey(stream, from), itemKey(stream, to), reverse, func(key string) bool {
		return visit(binary.BigEndian.Uint64([]byte(key[2:])), d[key])
	})
	return nil
}

func (d disk) walk(from, to string, reverse bool, visit func(key string) bool) {
	var keys []string
	for key := range d {
		if from <= key && key < to {
			keys = append(keys, key)
		}
	}
	if slices.Sort(keys); reverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		if !visit(key) {
			return
		}
	}
}
