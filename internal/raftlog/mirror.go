package raftlog

import (
	"bytes"
	"slices"
)

// maxMirror bounds what a start copies. A store that is in the middle of an upgrade can have far more.
const maxMirror = 64 << 20

// maxMirroredTable bounds the values of the keys that are alike up to their first slash. So one kind that grows crowds out no other.
const maxMirroredTable = 16 << 20

// mirror is a copy in memory of some ranges of keys.
type mirror struct {
	ranges []keyRange
	// values has nil for a value that found no room.
	values map[string][]byte
	// sizes has the bytes of each table's values.
	sizes map[string]int
}

// set takes a key's new value, or nil if it was deleted.
func (m *mirror) set(key, value []byte) {
	table, _, _ := bytes.Cut(key, []byte("/"))
	size := m.sizes[string(table)] - len(m.values[string(key)])
	switch {
	case value == nil:
		delete(m.values, string(key))
	case size+len(value) > maxMirroredTable:
		m.values[string(key)] = nil
	default:
		m.values[string(key)], size = slices.Clone(value), size+len(value)
	}
	if m.sizes[string(table)] = size; size == 0 {
		delete(m.sizes, string(table))
	}
}

// loadMirror copies the keys that a Mirrorer names, as far as they can be read. It needs machineMu.
func (r *replica) loadMirror() {
	r.mirror = mirror{values: map[string][]byte{}, sizes: map[string]int{}}
	machine, ok := r.raftLog.cfg.Machine.(Mirrorer)
	if !ok {
		return
	}
	room := maxMirror
	_ = r.store.read(func(v *view) error { // A corrupt block is noted by the store, and only narrows the mirror.
		wanted := []keyRange{v.machineKeys()}
		for from, to := range machine.Unmirrored() {
			wanted = outside(wanted, keyRange{keyIn(v.keySpace(), []byte(from)), keyIn(v.keySpace(), []byte(to))})
		}
		for _, want := range wanted {
			hidden, err := v.sweepKeys(want, func(key, value []byte) bool {
				if room < 0 {
					want.To = slices.Clone(key)
					return false
				}
				r.mirror.set(key, append([]byte{}, value...))
				room -= len(key) + len(r.mirror.values[string(key)])
				return true
			})
			if err == nil {
				r.mirror.ranges = append(r.mirror.ranges, outside([]keyRange{want}, hidden...)...)
			}
		}
		return nil
	})
}

// fillFromMirror takes what the mirror has of some ranges, and returns the rest of them.
func (r *replica) fillFromMirror(p *patch, want []keyRange) []keyRange {
	r.machineMu.Lock()
	defer r.machineMu.Unlock()
	rest := outside(want, r.mirror.ranges...)
	for key, value := range r.mirror.values {
		switch {
		case !anyHas(want, []byte(key)):
		case value == nil:
			rest = append(rest, keyRange{[]byte(key), keyAfter([]byte(key))})
		default:
			p.values[key] = value
		}
	}
	return rest
}
