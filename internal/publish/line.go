package publish

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorvet/quorvet/internal/gather"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

// gathering is a window on its way. set is nil if it was given up.
type gathering struct {
	window int64
	epoch  uint64
	set    *gather.Set
	took   time.Duration
	done   chan struct{}
	label  wire.Label
	// vacate gives up its place among the windows that are gathered at once. Only the first call counts.
	vacate func()
}

// lightLines is the most alerts and blind lines of a set that gives up its place as
// soon as it is gathered. A heavier one keeps it until its turn, which bounds the memory.
const lightLines = 50_000

func (g *gathering) lines() int { return len(g.set.Alerts) + len(g.set.Blind) }

// line has the windows that are being gathered, in order. They are gathered side
// by side, so that one that waits for its cutoff holds up the commit of the next but not their gathering.
type line struct {
	queue chan *gathering
	first *gathering
}

// gatherFrom begins to gather each undecided window at its close, until ctx ends.
func (p *Publisher) gatherFrom(ctx context.Context, head *state.Head) *line {
	schedule := head.Schedule
	places := semaphore.NewWeighted(int64(max(4, wire.Deadline/schedule.Window)) + 1)
	queue := make(chan *gathering, 2*schedule.Horizon())
	go func() {
		defer close(queue)
		for window := head.Last + 1; p.clock().SleepUntil(ctx, schedule.Close(window)) == nil; window++ {
			if places.Acquire(ctx, 1) != nil {
				return
			}
			g := &gathering{window: window, done: make(chan struct{}), vacate: sync.OnceFunc(func() { places.Release(1) })}
			select {
			case queue <- g:
			case <-ctx.Done():
				return
			}
			head := p.Head()
			g.epoch = head.TermFor(window).Number
			go func() {
				defer close(g.done)
				g.set, _ = p.Gatherer.Gather(ctx, head, g.window)
				g.took = p.now().Sub(schedule.Close(g.window))
				if g.set != nil && g.lines() <= lightLines {
					g.vacate()
				}
			}()
		}
	}()
	return &line{queue: queue}
}

// next takes the first window, once it has its set. It returns nil if the
// gathering has ended, or if it would have to wait and may not.
func (l *line) next(wait bool) *gathering {
	if l.first == nil && (wait || len(l.queue) > 0) {
		l.first = <-l.queue
	}
	g := l.first
	if g == nil {
		return nil
	}
	if wait {
		<-g.done
	}
	select {
	case <-g.done:
		if g.set != nil {
			l.first = nil
			g.vacate()
			return g
		}
	default:
	}
	return nil
}
