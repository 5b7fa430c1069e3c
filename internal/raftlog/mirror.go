package raftlog

import "slices"

// maxMirror bounds what a start copies. A store that is in the middle of an upgrade can have far more.
const maxMirror = 64 << 20

// loadMirror copies the keys that a Mirrorer names, as far as they can be read. It needs machineMu.
func (r *replica) loadMirror() {
	r.mirror = patch{values: map[string][]byte{}, whole: true}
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
				if room -= len(key) + len(value); room < 0 {
					want.To = slices.Clone(key)
					return false
				}
				r.mirror.values[string(key)] = append([]byte{}, value...)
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
	for key, value := range r.mirror.values {
		if anyHas(want, []byte(key)) {
			p.values[key] = value
		}
	}
	return outside(want, r.mirror.ranges...)
}
