package api

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"
)

// The cache holds a storm in every compressed form, or the last few ordinary windows.
const (
	maxCachedBytes  = 32 << 20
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
	// catchingUp is held to render a window that is recent, but not the latest. That decodes its whole list.
	catchingUp sync.Mutex
	plain      plainParts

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

// borrowedBody is one reader's use of a body in the cache. It needs no room, and so waits for no other
// reader, while the cache holds that body. A reader that is slower than that must find room for it.
type borrowedBody struct {
	body  *body
	call  *call
	cache *bodyCache
	key   bodyKey
	// fetch gives the same bytes again.
	fetch func() (*body, error)
	// unpack says that the reader takes no compression. A storm's plain text would fill the cache, so it is made a part at a time.
	unpack bool
}

func (b *borrowedBody) send(w http.ResponseWriter) {
	size, unpack := b.body.size, b.unpack && b.body.encoding == zstandard
	if unpack {
		(&body{size: b.body.plainSize}).announce(w)
	} else {
		b.body.announce(w)
	}
	for i := range len(b.body.parts) {
		part, err := b.part(i, size)
		switch {
		case err != nil:
			panic(http.ErrAbortHandler) // The reader must not take a part for the whole.
		case unpack:
			err = b.cache.plain.write(patientWriter{w}, part)
		default:
			_, err = patientWriter{w}.Write(part)
		}
		if err != nil { // The answer is then shorter than announced.
			return
		}
	}
}

// part returns one part, and keeps hold of the others only if they have room.
func (b *borrowedBody) part(i, size int) (_ []byte, err error) {
	if cached, ok := b.cache.find(b.key); ok && b.call.claim.held == 0 {
		b.body = nil
		return cached.parts[i], nil
	}
	if c := b.call; !c.claim.fits(c.who, size) {
		b.body = nil
		allow(c.writer, adminTimeout)
		err = c.claim.await(c.Context(), size)
	}
	if err == nil && b.body == nil {
		b.body, err = b.fetch()
	}
	if err != nil {
		return nil, err
	}
	return b.body.parts[i], nil
}
