package aggregator

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// answersGather is how long a merger collects answers to polls. They follow its Statuses, so most of a window's come within that.
	answersGather = 200 * time.Millisecond
	// answersAtOnce keeps each word small enough not to hold up the feed. It has fewer of those that were given more room.
	answersAtOnce = 32
)

// pollAnswers has the answers about anchors that a merger has yet to pass on. It holds one for each collector at most.
type pollAnswers struct {
	mu sync.Mutex
	// waiting is nil unless a goroutine is going to send it.
	waiting map[uint32]relayed
}

// add never blocks. send may.
func (p *pollAnswers) add(answer relayed, send func([]relayed)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting == nil {
		p.waiting = map[uint32]relayed{}
		go p.pass(send)
	}
	p.waiting[answer.Collector] = answer
}

func (p *pollAnswers) pass(send func([]relayed)) {
	for {
		time.Sleep(answersGather)
		answers := p.take()
		if len(answers) == 0 {
			return
		}
		largest := wire.MaxAnchorsSize
		for _, answer := range answers {
			largest = max(largest, len(answer.Message.Lines))
		}
		for some := range slices.Chunk(answers, max(1, answersAtOnce*wire.MaxAnchorsSize/largest)) {
			send(some)
		}
	}
}

func (p *pollAnswers) take() []relayed {
	p.mu.Lock()
	defer p.mu.Unlock()
	answers := slices.Collect(maps.Values(p.waiting))
	clear(p.waiting)
	if len(answers) == 0 {
		p.waiting = nil
	}
	return answers
}
