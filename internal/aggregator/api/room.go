package api

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/quorvet/quorvet/internal/aggregator/budget"
	"github.com/quorvet/quorvet/internal/model/principal"
)

// smallAnswer needs no room. A connection's own buffers are as large.
const smallAnswer = 256 << 10

// room counts each large answer from when it is made until it has been sent. One name may take only a share, so
// that its slow downloads keep no other waiting. An answer that is larger than that counts as the share.
//
// An answer's size is known only once it is made. One that does not fit is dropped, and made again when it has room.
// So a request that waits holds nothing.
type room struct {
	all   budget.Budget
	share int64
	// names has a semaphore for each identity.
	names sync.Map
}

func roomIn(memory budget.Budget) *room { return &room{all: memory, share: budget.MostForAnswers} }

// claim is one request's part of the room.
type claim struct {
	*room
	own  *semaphore.Weighted
	held int64
}

// fits reports whether the claim covers an answer, and widens it if that needs no wait.
func (c *claim) fits(who principal.Identity, size int) bool {
	more := min(int64(size), c.share) - c.held
	if size <= smallAnswer || more <= 0 {
		return true
	}
	c.identify(who)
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

func (c *claim) identify(who principal.Identity) {
	if c.own == nil {
		own, _ := c.names.LoadOrStore(who, semaphore.NewWeighted(c.share))
		c.own = own.(*semaphore.Weighted)
	}
}

// withRoomToWork runs some work in its turn, once it has room for the work and for an answer of about some size.
// It holds none of the budget while it waits for the turn, since whoever has the turn may be waiting for that.
func (c *call) withRoomToWork(turn chan struct{}, work, answer int64, do func() (any, error)) (any, error) {
	if work <= smallAnswer {
		return inTurn(c.Context(), turn, do)
	}
	busy, claim := unavailable("this aggregator has no memory to spare for that now"), &c.claim
	answer = min(max(answer, claim.held), claim.share) // It holds some if it is being made again.
	claim.release()
	claim.identify(c.who)
	if answer > 0 && claim.own.Acquire(c.Context(), answer) != nil {
		return nil, busy
	}
	defer func() { claim.own.Release(answer - claim.held) }()
	return inTurn(c.Context(), turn, func() (any, error) {
		if claim.all.Acquire(c.Context(), work+answer) != nil {
			return nil, busy
		}
		defer claim.all.Release(work)
		claim.held = answer
		return do()
	})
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
