package api

import (
	"slices"
	"sync"
)

// The cache holds one storm in every encoding, or the last few ordinary windows.
const (
	maxCachedBytes  = 128 << 20
	maxCachedBodies = 64
)

// listing says which of a window's two lists a body holds.
type listing byte

const (
	alertListing listing = iota
	blindListing
)

type bodyKey struct {
	window   int64
	listing  listing
	encoding encoding
}

type cacheEntry struct {
	key bodyKey
	get func() (*body, error)
	// size is 0 until the body is rendered.
	size int
}

// bodyCache lets all the readers of a window share one rendering. Windows never
// change, so nothing in it goes stale.
type bodyCache struct {
	mu sync.Mutex
	// entries ends with the one used last.
	entries []*cacheEntry
}

// get returns the key's body, calling render unless another caller has or is doing so.
func (c *bodyCache) get(key bodyKey, render func() (*body, error)) (*body, error) {
	c.mu.Lock()
	var entry *cacheEntry
	if i := slices.IndexFunc(c.entries, func(e *cacheEntry) bool { return e.key == key }); i >= 0 {
		entry = c.entries[i]
		c.entries = slices.Delete(c.entries, i, i+1)
	} else {
		entry = &cacheEntry{key: key}
		entry.get = sync.OnceValues(func() (*body, error) {
			b, err := render()
			c.settle(entry, b)
			return b, err
		})
	}
	c.entries = append(c.entries, entry)
	c.mu.Unlock()
	return entry.get()
}

// settle accounts for a rendered body, or forgets a failure, and evicts the
// entries used longest ago. The new one stays, however large.
func (c *bodyCache) settle(entry *cacheEntry, b *body) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if b == nil {
		c.entries = slices.DeleteFunc(c.entries, func(e *cacheEntry) bool { return e == entry })
		return
	}
	entry.size = b.size
	size, count := 0, len(c.entries)
	for _, e := range c.entries {
		size += e.size
	}
	c.entries = slices.DeleteFunc(c.entries, func(e *cacheEntry) bool {
		if e == entry || e.size == 0 || size <= maxCachedBytes && count <= maxCachedBodies {
			return false
		}
		size, count = size-e.size, count-1
		return true
	})
}
