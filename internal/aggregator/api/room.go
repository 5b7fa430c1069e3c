package api

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/quorvet/quorvet/internal/pki/identity"
)

const (
	// answerRoom is the memory for the answers that readers are still taking.
	answerRoom = 96 << 20
	// smallAnswer needs none of it. A connection's own buffers are as large.
	smallAnswer = 256 << 10
)

// room counts each large answer from when it is made until it has been sent. One name may take half, so
// that its slow downloads keep no other waiting. An answer that is larger than that counts as the half.
//
// An answer's size is known only once it is made. One that does not fit is dropped, and made again when it has room.
// So a request that waits holds nothing.
type room struct {
	all   *semaphore.Weighted
	share int64
	// names has a semaphore for each identity.
	names sync.Map
}

func newRoom(size int64) *room { return &room{all: semaphore.NewWeighted(size), share: size / 2} }

// claim is one request's part of the room.
type claim struct {
	*room
	own  *semaphore.Weighted
	held int64
}

// fits reports whether the claim covers an answer, and widens it if that needs no wait.
func (c *claim) fits(who identity.Identity, size int) bool {
	more := min(int64(size), c.share) - c.held
	switch {
	case size <= smallAnswer || more <= 0:
		return true
	case c.own == nil:
		own, _ := c.names.LoadOrStore(who, semaphore.NewWeighted(c.share))
		c.own = own.(*semaphore.Weighted)
	}
	if !c.own.TryAcquire(more) {
		return false
	}
	if !c.all.TryAcquire(more) {
		c.own.Release(more)
		return false
	}
	c.held += more
	return true
}

// await queues for the room of an answer that did not fit.
func (c *claim) await(ctx context.Context, size int) error {
	c.release()
	wanted := min(int64(size+size/8), c.share) // It may be a little larger when it is made again.
	if err := c.own.Acquire(ctx, wanted); err != nil {
		return err
	}
	if err := c.all.Acquire(ctx, wanted); err != nil {
		c.own.Release(wanted)
		return err
	}
	c.held = wanted
	return nil
}

func (c *claim) release() {
	if c.held > 0 {
		c.all.Release(c.held)
		c.own.Release(c.held)
		c.held = 0
	}
}

// heldAnswer is one that stays in memory until it has been sent.
type heldAnswer interface {
	sender
	held() int
}

// answerWithRoom makes a request's answer. A change cannot be run again, and its answer is small.
func (c *call) answerWithRoom(makeAnswer func() sender) sender {
	for {
		answer := makeAnswer()
		large, held := answer.(heldAnswer)
		if !held || c.changes() || c.claim.fits(c.who, large.held()) {
			return answer
		}
		if c.claim.await(c.Context(), large.held()) != nil {
			return encodeAnswer(unavailable("this aggregator is busy sending other answers"))
		}
	}
}
