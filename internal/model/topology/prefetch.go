package topology

import (
	"hash/maphash"
	"runtime"
)

// Prefetch brings into the processor's cache what Lookup will read for some names, and appends the ids that they probably have.
// One Lookup misses the cache three times, each after the other. Here each stage is a tight loop, whose misses overlap.
func (v *Inventory) Prefetch(ids []uint32, names []string) []uint32 {
	if len(v.nameIndex) == 0 {
		return ids
	}
	x := v.nameIndex[0] // It has at least four fifths of the names.
	x.finish(v.Name)
	hashes, mask, read := make([]uint64, len(names)), uint64(len(x.slots)-1), uint32(0)
	for i, name := range names {
		hashes[i] = maphash.Comparable(x.seed, name)
	}
	for _, hash := range hashes {
		read |= x.slots[hash&mask]
	}
	first := len(ids)
	for _, hash := range hashes {
		for i := hash; x.slots[i&mask] != 0; i++ {
			if slot := x.slots[i&mask]; slot&^x.idMask == x.tagOf(hash) {
				ids = append(ids, slot&x.idMask-1)
				break
			}
		}
	}
	found := make([]string, 0, len(names))
	for _, id := range ids[first:] {
		found = append(found, v.Name(id))
	}
	for _, name := range found {
		if name != "" {
			read |= uint32(name[0])
		}
	}
	runtime.KeepAlive(read)
	return ids
}
