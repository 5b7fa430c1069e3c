package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// errMissed says that a window is missed and its list open, to a reader who would rather go on to the next.
var errMissed = errors.New("the window was missed")

func lateAbsentOrMissed(h *state.Head, window int64) error {
	if entry, missed := h.FindMissed(window); missed && !entry.Addendum {
		return errMissed
	}
	return h.LateAbsent(window)
}

func (s *server) late(c *call) (any, error) {
	absent := (*state.Head).LateAbsent
	if c.flag("pass") {
		absent = lateAbsentOrMissed
	}
	answer, err := s.windowDocument(c, "late", absent, func(number int64) list {
		length := func() int {
			late, _ := s.Store.PackedLate(number) // The read gives the error.
			return late.Count
		}
		return list{s.onceOverdue(number, length), func() (document, error) {
			late, err := s.Store.Late(number)
			if err != nil {
				return document{}, err
			}
			head := s.Store.Head()
			return lateDocument(late, head.Schedule, head.Current.Inventory), nil
		}}
	})
	if errors.Is(err, errMissed) { // Only a barrier shows that its list is still open.
		if err = s.catchUp(c); err != nil {
			return nil, err
		}
	} else if !errors.Is(err, client.ErrNotFound) {
		return answer, err
	}
	number, head := c.pathNumber("number"), s.Store.Head()
	if head.Current != nil && head.ListFinal(number) {
		return s.late(c)
	}
	open := refuse(http.StatusNotFound, "the late alerts of window %d are not final yet", number)
	if _, missed := head.FindMissed(number); missed {
		open.Backlog = backlogAround(head, number)
	}
	return nil, open
}

// mostBacklog keeps a refusal within the 64 KiB that clients read.
const mostBacklog = 4096

// backlogAround returns the backlog, or as long a stretch of it as fits, which has a given window.
func backlogAround(head *state.Head, window int64) []int64 {
	backlog := head.Backlog()
	at, _ := slices.BinarySearch(backlog, window)
	end := min(at+mostBacklog, len(backlog))
	return backlog[max(0, end-mostBacklog):end]
}

func (s *server) lateSoFar(c *call) (any, error) {
	return s.growingList(c, "late so far", (*state.Head).ListFinal, s.Store.PackedLate)
}

func (s *server) addendum(c *call) (any, error) {
	return s.growingList(c, "addendum", (*state.Head).LateFinal, s.Store.PackedAddendum)
}

// finality says whether some of a window's late alerts can no longer grow.
type finality func(*state.Head, int64) bool

// confirmUnlessFinal passes a barrier before a read of late alerts that can still grow, since another replica may have shown more.
func (s *server) confirmUnlessFinal(c *call, window int64, final finality) error {
	if head := s.Store.Head(); c.flag("stale") || c.invalid != nil || head.Current != nil && final(head, window) {
		return c.invalid
	}
	return s.catchUp(c)
}

// growingList serves some of a window's late alerts before they are final, once there are more than some number.
func (s *server) growingList(c *call, name string, final finality, read func(window int64) (state.PackedLate, error)) (any, error) {
	number, after, wait := c.pathNumber("number"), c.number("after", 0), c.wait()
	if err := s.confirmUnlessFinal(c, number, final); err != nil {
		return nil, err
	}
	var late state.PackedLate
	var failed error
	var seen [5]int64
	_, err := s.await(c, wait, func(h *state.Head) bool {
		if now := [5]int64{int64(h.LateSeq) + 1, h.Decided(), h.Passed, int64(h.MissedSeq), int64(len(h.Missed))}; now != seen {
			seen = now
			late, failed = read(number)
		}
		if failed != nil {
			return !errors.Is(failed, state.ErrUndecided)
		}
		return late.Final || int64(late.Count) > after
	})
	if err = cmp.Or(err, s.explainPart(number, failed, (*state.Head).LateAbsent)); err != nil {
		return nil, err
	}
	// The list only grows, so its length tells its contents.
	key := bodyKey{fmt.Sprint(name, late.Count, late.Final), number, negotiate(c.Request)}
	return s.windowBody(c, key, list{s.onceOverdue(number, func() int { return late.Count }), func() (document, error) {
		late, err := s.Store.Unpack(late)
		heading := fmt.Appendf(nil, `{"window":%d,"final":%t,"complete":%t,`, number, late.Final, late.Complete)
		return alertList(heading, len(late.Alerts), s.Store.Head().Current.Inventory, func(i int) wire.Alert { return late.Alerts[i] }), err
	}})
}
