package raftlog

import (
	"bytes"
	"errors"
	"slices"
	"sort"
)

// keyRange is the keys in [From, To). Each begins with its space, as in the store.
type keyRange struct {
	From []byte `json:"from"`
	To   []byte `json:"to"`
}

func (k keyRange) has(key []byte) bool { return !less(key, k.From) && less(key, k.To) }

func (k keyRange) covers(other keyRange) bool { return k.has(other.From) && !less(k.To, other.To) }

// without returns the parts of the range that lie before and after another.
func (k keyRange) without(other keyRange) []keyRange {
	parts := []keyRange{k, k}
	if less(other.From, k.To) {
		parts[0].To = other.From
	}
	if less(k.From, other.To) {
		parts[1].From = other.To
	}
	return slices.DeleteFunc(parts, func(part keyRange) bool { return !less(part.From, part.To) })
}

// outside returns the parts of some ranges that lie in none of the others.
func outside(ranges []keyRange, others ...keyRange) []keyRange {
	for _, other := range others {
		var rest []keyRange
		for _, k := range ranges {
			rest = append(rest, k.without(other)...)
		}
		ranges = rest
	}
	return ranges
}

func anyHas(ranges []keyRange, key []byte) bool {
	return slices.ContainsFunc(ranges, func(k keyRange) bool { return k.has(key) })
}

// in returns the same range of the machine's keys in another space.
func (k keyRange) in(space byte) keyRange {
	return keyRange{keyIn(space, k.From[1:]), keyIn(space+k.To[0]-k.From[0], k.To[1:])}
}

func less(a, b []byte) bool { return bytes.Compare(a, b) < 0 }

// keyAfter returns the very next key.
func keyAfter(key []byte) []byte { return append(slices.Clip(key), 0) }

// machineKeys returns the range of all the machine's keys.
func (v *view) machineKeys() keyRange {
	from, to := span(v.keySpace())
	return keyRange{from, to}
}

// sweepKeys visits all the keys of a range that can be read, and returns the parts of it that corrupt blocks hide.
func (v *view) sweepKeys(want keyRange, visit func(key, value []byte) bool) (hidden []keyRange, _ error) {
	from, wanted := slices.Clone(want.From), true
	readable := func(from, to []byte) bool {
		return v.iterate(from, to, false, func(_, _ []byte) bool { return false }) == nil
	}
	for to := want.To; wanted && less(from, want.To); {
		err := v.iterate(slices.Clone(from), to, false, func(key, value []byte) bool {
			from, wanted = append(append(from[:0], key...), 0), visit(key, value)
			return wanted
		})
		if err == nil {
			from, to = slices.Clone(to), want.To
			continue
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		// A scan begins with a block of every level, so the corrupt one may lie far ahead. A shorter scan then gets further.
		if nearer := greatestKey(func(end []byte) bool { return less(end, to) && readable(from, end) }); less(from, nearer) {
			to = nearer
			continue
		}
		end := keyBeyond(greatestKey(func(key []byte) bool {
			return !less(from, key) || less(key, want.To) && !readable(key, keyAfter(key))
		}))
		if less(want.To, end) {
			end = want.To
		}
		hidden = append(hidden, keyRange{from, end})
		from, to = slices.Clone(end), want.To
	}
	return hidden, nil
}

// searchDepth is how many bytes of a key a search tells apart.
const searchDepth = 64

// greatestKey finds, byte by byte, the last key that meets a condition which holds up to some key and not beyond.
func greatestKey(meets func(key []byte) bool) (key []byte) {
	for len(key) < searchDepth {
		n := sort.Search(256, func(b int) bool { return !meets(append(slices.Clip(key), byte(b))) })
		if n == 0 {
			break
		}
		key = append(key, byte(n-1))
	}
	return key
}

// keyBeyond returns the key that follows a result of greatestKey. One of the full depth stands for all that begin with it.
func keyBeyond(key []byte) []byte {
	if len(key) < searchDepth {
		return keyAfter(key)
	}
	for key[len(key)-1] == 0xff { // No space is 0xff, so this ends.
		key = key[:len(key)-1]
	}
	key[len(key)-1]++
	return key
}
