package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/support/clock"
)

// backlogPoll is how often a follower asks which missed windows' lists have ended.
const backlogPoll = time.Second

// partRounds is after how many of those polls it reads an open list again. There can be a whole horizon of them.
const partRounds = 10

// FollowLate is Follow for late lists. It yields one for every window, and most are empty.
// It reads no addendum: to hear of every fault, use [Client.FollowLateAlerts].
//
// They come in order, but for the windows that an outage made the cluster miss. Those lists can
// stay open for minutes, so each comes when it ends. To resume, start from the first window that you have not been given.
// A list that a restore cut short comes as from [Client.LateOrKept].
func (c *Client) FollowLate(ctx context.Context, from int64) iter.Seq2[*Late, error] {
	return c.followLate(ctx, from, false)
}

// FollowLateAlerts is FollowLate, but no alert waits for a missed window's list to end.
// Meanwhile it yields that list's new alerts, in parts that are Open. The final list has them all again.
// After an incomplete list it yields the alerts of its addendum too, in further parts. Those can come until the horizon.
// So to resume, start from the first incomplete list whose [Client.Addendum] you have not seen final, and skip the alerts that you have.
func (c *Client) FollowLateAlerts(ctx context.Context, from int64) iter.Seq2[*Late, error] {
	return c.followLate(ctx, from, true)
}

func (c *Client) followLate(ctx context.Context, from int64, inParts bool) iter.Seq2[*Late, error] {
	return func(yield func(*Late, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		f := &lateFollower{Client: c, found: make(chan lateOrError), inParts: inParts, given: map[int64]map[string]bool{}}
		var both sync.WaitGroup
		defer both.Wait()
		defer cancel()
		both.Go(func() { f.followLive(ctx, from); cancel() })
		both.Go(func() { f.followMissed(ctx) })
		for {
			select {
			case <-ctx.Done():
				return
			case next := <-f.found:
				if !yield(next.late, next.err) || next.err != nil && !errors.Is(next.err, ErrGone) {
					return
				}
			}
		}
	}
}

type lateFollower struct {
	*Client
	found   chan lateOrError
	inParts bool
	// given has the lines of each open list that parts have had. Only followMissed uses it.
	given map[int64]map[string]bool
	// eagerUntil is the round up to which addenda are read as often as may be. Only followMissed uses it.
	eagerUntil int64

	mu sync.Mutex
	// passed has the missed windows that followLive has left to followMissed, ascending.
	passed  []int64
	addenda []*watchedAddendum
}

type lateOrError struct {
	late *Late
	err  error
}

func (f *lateFollower) offer(ctx context.Context, late *Late, err error) {
	select {
	case f.found <- lateOrError{late, err}:
		f.watchAddendum(late)
	case <-ctx.Done():
	}
}

// lateUnlessMissed is Late, but does not wait for a missed window. It returns [Error.Backlog] instead.
func (c *Client) lateUnlessMissed(ctx context.Context, number int64, wait time.Duration) (late *Late, backlog []int64, err error) {
	late, err = c.readLate(ctx, fmt.Sprintf("/v1/windows/%d/late?wait=%dms&pass=true", number, wait.Milliseconds()), wait)
	if refusal, ok := errors.AsType[*Error](err); ok && len(refusal.Backlog) > 0 {
		return nil, refusal.Backlog, nil
	} else if errors.Is(err, ErrGone) {
		late, err = c.keptLate(ctx, number)
	}
	return late, nil, err
}

func (f *lateFollower) followLive(ctx context.Context, from int64) {
	lists := follow(ctx, f.Client, from, func(next *int64) (*Late, error) {
		if *next == FromLatest {
			set, err := f.Set(ctx, FromLatest, followWait)
			if err != nil {
				return nil, err
			}
			*next = set.Number
		}
		for {
			late, backlog, err := f.lateUnlessMissed(ctx, *next, followWait)
			if backlog == nil {
				return late, err
			}
			f.mu.Lock()
			for ; slices.Contains(backlog, *next); *next++ {
				f.passed = append(f.passed, *next)
			}
			f.mu.Unlock()
		}
	}, func(l *Late) int64 { return l.Number })
	for late, err := range lists {
		f.offer(ctx, late, err)
	}
}

// followMissed reads the lists of the windows that were passed, once they have ended. It leaves outages for followLive to report.
func (f *lateFollower) followMissed(ctx context.Context) {
	for round := int64(0); clock.Sleep(ctx, backlogPoll) == nil; round++ {
		f.mu.Lock()
		passed := slices.Clone(f.passed)
		f.mu.Unlock()
		var open []int64
		for _, window := range passed {
			if slices.Contains(open, window) {
				continue
			}
			late, backlog, err := f.lateUnlessMissed(ctx, window, 0)
			if ctx.Err() != nil || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrNotFound) {
				break
			}
			if backlog != nil {
				open = append(open, backlog...)
				continue
			}
			f.offer(ctx, late, err)
			delete(f.given, window)
			f.mu.Lock()
			f.passed = slices.DeleteFunc(f.passed, func(other int64) bool { return other == window })
			f.mu.Unlock()
		}
		for _, window := range passed {
			due := f.given[window] == nil || (window+round)%partRounds == 0
			if f.inParts && due && slices.Contains(open, window) && f.offerPart(ctx, window) != nil {
				break // A later round tries again.
			}
		}
		f.offerAddenda(ctx, round)
	}
}

// offerPart offers the alerts that an open list has gained.
func (f *lateFollower) offerPart(ctx context.Context, window int64) error {
	alerts, _, err := f.readGrowing(ctx, window, "so-far", 0, 0, true)
	if err != nil {
		return err
	}
	if f.given[window] == nil {
		f.given[window] = map[string]bool{}
	}
	if alerts = notGiven(alerts, f.given[window]); len(alerts) == 0 {
		return nil
	}
	part, err := f.unendedLate(ctx, window, alerts)
	if err != nil {
		return err
	}
	part.Open = true
	f.give(ctx, part, f.given[window])
	return nil
}

func notGiven(alerts []Alert, given map[string]bool) []Alert {
	return slices.DeleteFunc(alerts, func(a Alert) bool { return given[a.Line] })
}

func (f *lateFollower) give(ctx context.Context, part *Late, given map[string]bool) {
	for _, alert := range part.Alerts {
		given[alert.Line] = true
	}
	f.offer(ctx, part, nil)
}
