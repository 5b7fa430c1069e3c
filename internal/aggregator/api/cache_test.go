package api

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestReadersShareOneRendering(t *testing.T) {
	var cache bodyCache
	var renders atomic.Int32
	var readers sync.WaitGroup
	for range 40 {
		readers.Go(func() {
			_, _ = cache.get(bodyKey{number: 1}, func() (*body, error) { renders.Add(1); return &body{size: 1}, nil })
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
			_, _ = cache.get(bodyKey{number: window}, func() (*body, error) { return &body{size: size}, nil })
		}
		_, _ = cache.get(bodyKey{number: 200}, func() (*body, error) { return nil, errors.New("damaged") })
		if keys := cache.bodies.Keys(); len(keys) != kept || keys[kept-1].number != 199 {
			t.Errorf("it keeps %d bodies of %d bytes, want the last %d", len(keys), size, kept)
		}
	}
}

func TestCancelledReadsOfHistoryLeaveNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{history: make(chan struct{}, 1)}
		s.history <- struct{}{} // A long walk has the turn.
		ctx, cancel := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		for window := range int64(1000) {
			readers.Go(func() {
				_, err := s.oldBody(ctx, bodyKey{number: window}, func() (*body, error) { return &body{}, nil })
				if err == nil {
					t.Error("rendered a window for a reader who had gone")
				}
			})
		}
		synctest.Wait()
		cancel()
		readers.Wait()
	})
}
