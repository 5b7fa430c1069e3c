package raftlog

import (
	"bytes"
	"slices"
	"sync"
)

const (
	// largeValue is the size from which a value is kept out of its neighbours' way.
	largeValue = 256 << 10
	// mostLargeKeys bounds the further tables that this costs.
	mostLargeKeys = 16
)

// largeKeys remembers which keys last got a large value, such as a storm's set, so that each can have a table to itself.
// To forget one costs only time. The zero value is ready, and it is safe for concurrent use.
type largeKeys struct {
	mu     sync.Mutex
	latest [][]byte
}

func (l *largeKeys) note(key []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.latest = append(slices.DeleteFunc(l.latest, func(k []byte) bool { return bytes.Equal(k, key) }), key)
	l.latest = l.latest[max(0, len(l.latest)-mostLargeKeys):]
}

// cut returns where a table that begins with a key must end, if that is before end.
func (l *largeKeys) cut(first, end []byte) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, key := range l.latest {
		if bytes.Equal(key, first) {
			key = slices.Concat(key, []byte{0})
		}
		if bytes.Compare(first, key) < 0 && bytes.Compare(key, end) < 0 {
			end = key
		}
	}
	return end
}
