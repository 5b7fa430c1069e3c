package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

// recentWindows are rendered without queueing behind reads of history.
const recentWindows = 8

func (s *server) window(c *call) (any, error) { return s.numbered(c, alertListing) }

func (s *server) blind(c *call) (any, error) { return s.numbered(c, blindListing) }

func (s *server) numbered(c *call, list listing) (any, error) {
	number, wait := c.pathNumber("number"), c.wait()
	if c.invalid != nil {
		return nil, c.invalid
	}
	if err := s.awaitWindow(c, number, wait); err != nil {
		return nil, err
	}
	return s.body(bodyKey{number, list, negotiate(c.Request)})
}

// latestWindow always passes a barrier: a reader may have seen a later window elsewhere.
func (s *server) latestWindow(c *call) (any, error) {
	wait := c.wait()
	if c.invalid != nil {
		return nil, c.invalid
	}
	if err := s.catchUp(c); err != nil {
		return nil, err
	}
	// After a restore the newest record is not the latest window: later ones were read, and lost.
	found, err := s.await(c, wait, func(h *state.Head) bool { return h.Latest != 0 && h.Latest == h.Last })
	switch {
	case err != nil:
		return nil, err
	case !found && s.Store.Head().Latest != 0:
		return nil, unavailable("the cluster was restored, and has decided no window since")
	case !found:
		return nil, refuse(http.StatusNotFound, "no window is decided yet")
	}
	return s.body(bodyKey{s.Store.Head().Latest, alertListing, negotiate(c.Request)})
}

// awaitWindow returns nil once this replica has the window's record.
func (s *server) awaitWindow(c *call, number int64, wait time.Duration) error {
	_, err := s.await(c, wait, func(h *state.Head) bool { return !errors.Is(h.Absent(number), state.ErrUndecided) })
	if err != nil {
		return err
	}
	return s.explain(number, s.Store.Head().Absent(number))
}

// explain turns the reason why a window has no record into its answer.
func (s *server) explain(number int64, err error) error {
	switch {
	case errors.Is(err, state.ErrUndecided):
		return refuse(http.StatusNotFound, "window %d is not decided yet", number)
	case errors.Is(err, state.ErrUnborn), errors.Is(err, state.ErrExpired), errors.Is(err, state.ErrLost):
		gone := refuse(http.StatusGone, "window %d: %v", number, err)
		gone.Next = nextHeld(s.Store.Head(), number+1)
		return gone
	}
	return err
}

// nextHeld returns the first window from the given one on that is not gone.
func nextHeld(head *state.Head, from int64) int64 {
	from = max(from, head.Oldest)
	for _, span := range head.Lost {
		if span.From <= from && from <= span.Through {
			from = span.Through + 1
		}
	}
	return from
}

func (s *server) record(number int64) (*wire.Record, error) {
	record, err := s.Store.Record(number)
	return record, s.explain(number, err)
}

// body returns a window's shared rendering. No one caller's context may end it.
func (s *server) body(key bodyKey) (*body, error) {
	return s.bodies.get(key, func() (*body, error) {
		if key.window > s.Store.Head().Last-recentWindows {
			return s.render(key)
		}
		return readingHistory(context.Background(), s, func() (*body, error) { return s.render(key) })
	})
}

func (s *server) render(key bodyKey) (*body, error) {
	record, err := s.record(key.window)
	if err != nil {
		return nil, err
	}
	head := s.Store.Head()
	lines := head.Current.Inventory
	if key.listing == alertListing {
		return alertDocument(record, head.Schedule, lines).render(key.encoding), nil
	}
	if record.AllBlind {
		epoch, err := s.Store.Epoch(record.Epoch)
		if err != nil {
			return nil, err
		}
		lines = epoch.Inventory
	}
	return blindDocument(record, lines).render(key.encoding), nil
}
