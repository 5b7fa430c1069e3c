package api

import (
	"context"
	"fmt"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"
)

// The cache holds a storm in every compressed form, or the last few ordinary windows.
const (
	maxCachedBytes  = 64 << 20
	maxCachedBodies = 128
)

// bodyKey names a rendering that never goes stale.
type bodyKey struct {
	// resource says what is rendered, and number which of them.
	resource string
	number   int64
	encoding encoding
}

// bodyCache lets all the readers of a window share one rendering.
type bodyCache struct {
	rendering singleflight.Group

	mu     sync.Mutex
	bodies *simplelru.LRU[bodyKey, *body]
	size   int
}

func (c *bodyCache) find(key bodyKey) (*body, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bodies == nil {
		return nil, false
	}
	return c.bodies.Get(key)
}

// keep adds a body, which stays however large it is, and evicts those used longest ago.
func (c *bodyCache) keep(key bodyKey, b *body) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bodies == nil { // Only a size of 0 fails.
		c.bodies, _ = simplelru.NewLRU(maxCachedBodies, func(_ bodyKey, old *body) { c.size -= old.size })
	}
	c.bodies.Add(key, b)
	for c.size += b.size; c.size > maxCachedBytes && c.bodies.Len() > 1; {
		c.bodies.RemoveOldest()
	}
}

// get returns the key's body, calling render unless another caller has or is doing so.
func (c *bodyCache) get(key bodyKey, render func() (*body, error)) (*body, error) {
	b, err, _ := c.rendering.Do(fmt.Sprint(key), func() (any, error) {
		if b, ok := c.find(key); ok {
			return b, nil
		}
		b, err := render()
		if err == nil {
			c.keep(key, b)
		}
		return b, err
	})
	return b.(*body), err
}

// oldBody is get for what is not urgent. Each caller queues by itself, so one that gives up leaves no work behind.
func (s *server) oldBody(ctx context.Context, key bodyKey, render func() (*body, error)) (*body, error) {
	if b, ok := s.bodies.find(key); ok {
		return b, nil
	}
	return readingHistory(ctx, s, func() (*body, error) { return s.bodies.get(key, render) })
}
