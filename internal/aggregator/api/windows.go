package api

import (
	"errors"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// recentWindows are rendered without queueing behind reads of history.
const recentWindows = 8

// absence says why a window lacks its record, its set or its final late list.
type absence func(*state.Head, int64) error

func (s *server) window(c *call) (any, error) {
	number, err := s.findWindow(c, (*state.Head).Absent, latestRecord)
	if err != nil {
		return nil, err
	}
	return s.windowBody(c, bodyKey{"record", number, negotiate(c.Request)}, list{s.onceOverdue(number, s.counted(number, alertLines)), func() (document, error) {
		record, err := s.Store.PackedRecord(number)
		if err != nil {
			return document{}, err
		}
		return alertDocument(record, s.Store.Head()), nil
	}})
}

func (s *server) blind(c *call) (any, error) {
	return s.windowDocument(c, "blind", (*state.Head).Absent, func(number int64) list {
		return list{s.counted(number, blindLines), func() (document, error) {
			record, err := s.Store.PackedRecord(number)
			switch {
			case err != nil:
				return document{}, err
			case record.AllBlind:
				return s.allLines(number, record.Epoch), nil
			}
			return lineList(number, false, record.Blind, s.Store.Head().Current.Inventory), nil
		}}
	})
}

// summary serves a record without its alerts, for a reader who has the set.
func (s *server) summary(c *call) (any, error) {
	number, err := s.findWindow(c, (*state.Head).Absent, nil)
	if err != nil {
		return nil, err
	}
	var found client.Summary
	err = s.Store.Summaries(number, number+1, false, func(summary wire.Summary) bool {
		found = publicSummary(summary, s.Store.Head().Schedule)
		return false
	})
	if err == nil && found.Number != number {
		err = state.ErrExpired
	}
	return found, s.explain(number, err)
}

// latestRecord returns the newest record's window, or 0. After a restore there is none: later ones were read, and lost.
func latestRecord(h *state.Head) int64 {
	if h.Latest != h.Last {
		return 0
	}
	return h.Latest
}

// findWindow returns the window that the path names, once this replica has what is asked of it.
func (s *server) findWindow(c *call, absent absence, latest func(*state.Head) int64) (int64, error) {
	wait := c.wait()
	if name := c.PathValue("number"); latest != nil && (name == "" || name == "latest") {
		return s.findLatest(c, wait, latest)
	}
	number := c.pathNumber("number")
	if c.invalid != nil {
		return 0, c.invalid
	}
	return number, s.awaitPart(c, number, wait, absent)
}

// findLatest always passes a barrier: a reader may have seen a later window elsewhere.
func (s *server) findLatest(c *call, wait time.Duration, latest func(*state.Head) int64) (number int64, err error) {
	if c.invalid != nil {
		return 0, c.invalid
	}
	if err := s.catchUp(c); err != nil {
		return 0, err
	}
	found, err := s.await(c, wait, func(h *state.Head) bool {
		number = latest(h)
		return number != 0
	})
	switch head := s.Store.Head(); {
	case err != nil || found:
		return number, err
	case head.Latest != 0 || len(head.Lost) > 0:
		return 0, unavailable("the cluster was restored, and has decided no window since")
	}
	return 0, refuse(http.StatusNotFound, "no window is decided yet")
}

// awaitWindow returns nil once this replica has the window's record.
func (s *server) awaitWindow(c *call, number int64, wait time.Duration) error {
	return s.awaitPart(c, number, wait, (*state.Head).Absent)
}

func (s *server) awaitPart(c *call, number int64, wait time.Duration, absent absence) error {
	_, err := s.await(c, wait, func(h *state.Head) bool { return !errors.Is(absent(h, number), state.ErrUndecided) })
	if err != nil {
		return err
	}
	return s.explainPart(number, absent(s.Store.Head(), number), absent)
}

// explain turns the reason why a window has no record into its answer.
func (s *server) explain(number int64, err error) error {
	return s.explainPart(number, err, (*state.Head).Absent)
}

func (s *server) explainPart(number int64, err error, absent absence) error {
	switch {
	case errors.Is(err, state.ErrUndecided):
		return refuse(http.StatusNotFound, "window %d is not decided yet", number)
	case errors.Is(err, state.ErrUnborn), errors.Is(err, state.ErrExpired), errors.Is(err, state.ErrLost):
		gone := refuse(http.StatusGone, "window %d: %v", number, err)
		gone.Next = nextWith(s.Store.Head(), number+1, absent)
		return gone
	}
	return err
}

// nextHeld returns the first window from the given one on whose record is not gone.
func nextHeld(head *state.Head, from int64) int64 { return nextWith(head, from, (*state.Head).Absent) }

func nextWith(head *state.Head, from int64, absent absence) int64 {
	for from = max(from, head.Oldest); errors.Is(absent(head, from), state.ErrLost); {
		if errors.Is(absent(head, from), state.ErrCutShort) { // It still has alerts to read.
			break
		}
		through := int64(math.MaxInt64)
		for _, span := range slices.Concat(head.Lost, head.LateLost) {
			if span.From <= from && from <= span.Through {
				through = min(through, span.Through)
			}
		}
		for _, kept := range head.LateKept { // Those lie within the spans that were lost.
			if from < kept.From {
				through = min(through, kept.From-1)
			}
		}
		from = through + 1
	}
	return from
}

func (s *server) record(number int64) (*state.PackedRecord, error) {
	record, err := s.Store.PackedRecord(number)
	return record, s.explain(number, err)
}

// windowDocument serves one of a numbered window's lists.
func (s *server) windowDocument(c *call, resource string, absent absence, of func(number int64) list) (any, error) {
	number, err := s.findWindow(c, absent, nil)
	if err != nil {
		return nil, err
	}
	return s.windowBody(c, bodyKey{resource, number, negotiate(c.Request)}, of(number))
}

func (s *server) windowBody(c *call, key bodyKey, l list) (sender, error) {
	unpack := key.encoding == plain
	if unpack {
		key.encoding = zstandard
	}
	fetch := func() (*body, error) {
		if b, cached := s.bodies.find(key); cached {
			return b, nil
		}
		if l.length != nil && l.length() >= bulkItems {
			return s.bulkBody(c.Context(), key, l.read)
		}
		return s.sharedBody(c, key, func() (*body, error) {
			d, err := l.read()
			if err != nil {
				return nil, err
			}
			return d.filledAndRendered(key.encoding)
		})
	}
	b, err := fetch()
	return &borrowedBody{body: b, call: c, cache: &s.bodies, key: key, fetch: fetch, unpack: unpack}, err
}

// sharedBody returns the rendering that all the readers of a window's list share.
func (s *server) sharedBody(c *call, key bodyKey, render func() (*body, error)) (b *body, err error) {
	switch last := s.Store.Head().Last; {
	case key.number >= last:
		b, err = s.bodies.get(key, render)
	case key.number > last-recentWindows:
		b, err = s.bodies.get(key, func() (*body, error) {
			s.bodies.catchingUp.Lock()
			defer s.bodies.catchingUp.Unlock()
			return render()
		})
	default:
		b, err = s.oldBody(c.Context(), key, render)
	}
	return b, s.explain(key.number, err)
}
