package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/raftlog"
)

const (
	streamType = "text/event-stream"
	// keepAlive is the longest that a stream stays silent.
	keepAlive = 15 * time.Second
)

// events answers with a page, or with server-sent events if the caller accepts those.
func (s *server) events(c *call) (any, error) {
	after, limit, wait := c.number("after", 0), c.limit(), c.wait()
	if resumed := c.Header.Get("Last-Event-ID"); resumed != "" {
		after = c.whole("Last-Event-ID", resumed, 0, maxNumber)
	}
	if c.invalid != nil {
		return nil, c.invalid
	}
	if !strings.Contains(c.Header.Get("Accept"), streamType) {
		return s.nextEvents(c, uint64(after), limit, wait)
	}
	first, err := s.nextEvents(c, uint64(after), limit, 0)
	return &eventStream{server: s, call: c, after: uint64(after), page: first}, err
}

func (s *server) nextEvents(c *call, after uint64, limit int, wait time.Duration) (found client.EventPage, err error) {
	if wait > 0 {
		_, err := s.await(c, wait, func(*state.Head) bool {
			last, err := s.Store.LastEvent()
			return err != nil || last > after
		})
		if err != nil {
			return found, err
		}
	}
	if found.Last, err = s.Store.LastEvent(); err != nil {
		return found, err
	}
	events, err := s.Store.Events(after, limit)
	if gap, lost := errors.AsType[raftlog.Gap](err); lost && len(events) == 0 {
		gone := refuse(http.StatusGone, "events: %v", gap)
		gone.Next = int64(gap.To)
		return found, gone
	} else if err != nil && !lost {
		return found, err
	}
	if len(events) > 0 {
		found.Last = max(found.Last, events[len(events)-1].Seq)
	}
	found.Items = s.eventsFor(c, events)
	s.checkSession(c) // A stream is one request, however long.
	// The token is checked after the read, so that no page has an event from after its end.
	return found, cmp.Or(s.unrevoked(c), s.unexpired(after, found.Last))
}

// unexpired refuses to resume before an event that has expired. Any other
// gap is no loss: a restore skips numbers.
func (s *server) unexpired(after, last uint64) error {
	expired, err := s.Store.ExpiredEvent()
	if err != nil || after == 0 || after >= expired {
		return err
	}
	oldest, err := s.Store.Events(0, 1)
	if err != nil {
		return err
	}
	first := last + 1
	if len(oldest) > 0 {
		first = oldest[0].Seq
	}
	gone := refuse(http.StatusGone, "the events from %d to %d have expired", after+1, expired)
	gone.Next = int64(first)
	return gone
}

func publicEvent(e incident.Event) client.Event {
	return client.Event{
		Seq: e.Seq, Type: string(e.Type), At: e.At, Window: e.Window, By: e.By,
		Incident: uint64(e.Incident), Silence: e.Silence, Severity: string(e.Severity), Lines: e.Lines, Text: e.Text,
	}
}

// eventStream ends when this replica can no longer be sure that it is complete,
// so that the caller resumes elsewhere.
type eventStream struct {
	server *server
	call   *call
	after  uint64
	page   client.EventPage
}

func (e *eventStream) send(w http.ResponseWriter) {
	w.Header().Set("Content-Type", streamType)
	for err := error(nil); err == nil; e.page, err = e.server.nextEvents(e.call, e.after, defaultPage, keepAlive) {
		allow(w, keepAlive+partTimeout)
		fmt.Fprint(w, ":\n\n")
		for _, event := range e.page.Items {
			text, _ := json.Marshal(event) // It came from JSON.
			fmt.Fprintf(w, "id: %d\ndata: %s\n\n", event.Seq, text)
			e.after = event.Seq
		}
		if len(e.page.Items) == 0 { // Any that were there have expired.
			e.after = max(e.after, e.page.Last)
		}
		if http.NewResponseController(w).Flush() != nil {
			return
		}
	}
}
