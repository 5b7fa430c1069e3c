package api

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
)

func TestReadersShareOneRendering(t *testing.T) {
	var cache bodyCache
	var renders atomic.Int32
	var readers sync.WaitGroup
	for range 40 {
		readers.Go(func() {
			_, _ = cache.get(bodyKey{window: 1}, func() (*body, error) { renders.Add(1); return &body{size: 1}, nil })
		})
	}
	if readers.Wait(); renders.Load() != 1 {
		t.Errorf("rendered %d times", renders.Load())
	}
}

func TestTheCacheIsBoundedAndKeepsNoFailure(t *testing.T) {
	for size, kept := range map[int]int{1: maxCachedBodies, maxCachedBytes / 3: 3, 2 * maxCachedBytes: 1} {
		var cache bodyCache
		for window := range int64(200) {
			_, _ = cache.get(bodyKey{window: window}, func() (*body, error) { return &body{size: size}, nil })
		}
		_, _ = cache.get(bodyKey{window: 200}, func() (*body, error) { return nil, errors.New("damaged") })
		if len(cache.entries) != kept || cache.entries[kept-1].key.window != 199 {
			t.Errorf("it keeps %d bodies of %d bytes, want the last %d", len(cache.entries), size, kept)
		}
	}
}
