package topology

import (
	"hash/maphash"
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// hashIndex is an open-addressed table from a key to its latest id in [from, to). The keys are kept elsewhere.
// At least a quarter of its slots are free, and hold 0. The others hold id+1
// under as many bits of the key's hash as fit, which spare most looks at other keys.
type hashIndex[K comparable] struct {
	from, to uint32
	seed     maphash.Seed
	slots    []uint32
	// idMask has room for any id that the slots have room for.
	idMask uint32
}

func (x *hashIndex[K]) build(keyOf func(uint32) K) {
	x.makeRoom()
	x.enterRange(keyOf, x.from, x.to)
}

func (x *hashIndex[K]) makeRoom() {
	x.seed, x.slots = maphash.MakeSeed(), make([]uint32, 1<<bits.Len(4*uint(x.to-x.from)/3))
	x.idMask = 1<<bits.Len(uint(x.from)+3*uint(len(x.slots))/4) - 1
	clear(x.slots) // Fresh memory that is read before it is written takes two page faults.
}

func (x *hashIndex[K]) enterRange(keyOf func(uint32) K, from, to uint32) {
	// Each key's first slot misses the processor's cache. Read in a tight loop, those misses overlap.
	const batch = 256
	var hashes [batch]uint64
	for ; from < to; from += batch {
		count, read := min(batch, to-from), uint32(0)
		for i := range count {
			hashes[i] = maphash.Comparable(x.seed, keyOf(from+i))
		}
		for _, hash := range hashes[:count] {
			read |= x.slots[hash&uint64(len(x.slots)-1)]
		}
		runtime.KeepAlive(read)
		for i := range count {
			x.enter(keyOf, from+i, hashes[i])
		}
	}
}

// slot returns the slot that holds the key with a hash, or the free one where it belongs. isKey says whether an id has that key.
func (x *hashIndex[K]) slot(hash uint64, isKey func(id uint32) bool) *uint32 {
	for i, mask := hash, uint64(len(x.slots)-1); ; i++ {
		if slot := &x.slots[i&mask]; *slot == 0 || *slot&^x.idMask == x.tagOf(hash) && isKey(*slot&x.idMask-1) {
			return slot
		}
	}
}

func (x *hashIndex[K]) tagOf(hash uint64) uint32 { return uint32(hash>>32) &^ x.idMask }

func (x *hashIndex[K]) enter(keyOf func(uint32) K, id uint32, hash uint64) {
	*x.slot(hash, func(other uint32) bool { return keyOf(other) == keyOf(id) }) = x.tagOf(hash) | (id + 1)
}

func (x *hashIndex[K]) find(keyOf func(uint32) K, key K) (uint32, bool) {
	if x.from == x.to {
		return 0, false
	}
	slot := x.slot(maphash.Comparable(x.seed, key), func(id uint32) bool { return keyOf(id) == key })
	if *slot == 0 {
		return 0, false
	}
	return *slot&x.idMask - 1, true
}

// grow takes in the next id.
func (x *hashIndex[K]) grow(keyOf func(uint32) K) {
	if x.to++; 4*int(x.to-x.from) > 3*len(x.slots) {
		x.build(keyOf)
	} else {
		x.enter(keyOf, x.to-1, maphash.Comparable(x.seed, keyOf(x.to-1)))
	}
}

// layers index a list that only grows. Each covers a stretch of ids, is built when it is first
// needed, and never changes. So all versions of the list share the large layers at the bottom.
type layers[K comparable] []*layer[K]

type layer[K comparable] struct {
	hashIndex[K]
	built atomic.Bool
	// mu is held for a step, and guards entered.
	mu      sync.Mutex
	entered uint32
}

// idsPerStep take a few milliseconds.
const idsPerStep = 1 << 16

// step builds a little more. Any number of callers share the work, so one that is in a hurry never waits for one that is not.
func (x *layer[K]) step(keyOf func(uint32) K) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.slots == nil {
		x.makeRoom()
	}
	from := x.from + x.entered
	to := min(from+idsPerStep, x.to)
	x.enterRange(keyOf, from, to)
	x.entered += to - from
	x.built.Store(to == x.to)
}

func (x *layer[K]) finish(keyOf func(uint32) K) {
	for !x.built.Load() {
		x.step(keyOf)
	}
}

// upTo returns the index of the list once it has so many ids. A layer is over four times as large as the next, so there are few.
func (l layers[K]) upTo(ids int) layers[K] {
	top := &layer[K]{hashIndex: hashIndex[K]{to: uint32(ids)}}
	if len(l) > 0 {
		top.from = l[len(l)-1].to
	}
	if top.from == top.to {
		return l
	}
	for len(l) > 0 && top.from-l[len(l)-1].from <= 4*(top.to-top.from) {
		top.from, l = l[len(l)-1].from, l[:len(l)-1]
	}
	return append(slices.Clip(l), top)
}

func (l layers[K]) find(keyOf func(uint32) K, key K) (uint32, bool) {
	for _, x := range slices.Backward(l) {
		x.finish(keyOf)
		if id, found := x.find(keyOf, key); found {
			return id, true
		}
	}
	return 0, false
}
