package api

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
)

// act returns what the caller does now.
func (s *server) act(c *call, kind incident.EventType, text string) state.Act {
	return state.Act{Type: kind, By: c.who.Name, At: s.Cluster.Now().UTC(), Text: text}
}

// recordChange has any command of an editors' or operators' route make an event. A handler says what it does with describe,
// and one that does not is still recorded, by its request. The responders' routes have events of their own.
func (s *server) recordChange(r route, c *call) {
	if r.access.Includes(editors) {
		act := s.act(c, incident.EventChanged, c.Method+" "+c.URL.Path)
		act.Detail = string(c.content[:min(len(c.content), maxReason)])
		c.Request = c.WithContext(state.WithAct(c.Context(), act))
	}
}

// describe says what a change does. Only operators are shown the names that it concerns, and the reason.
func (c *call) describe(text string, names []string, reason string) {
	const mostNames = 50
	detail := strings.Join(names[:min(len(names), mostNames)], ", ")
	if len(names) > mostNames {
		detail += fmt.Sprintf(" and %d more", len(names)-mostNames)
	}
	if reason != "" {
		detail += " (" + reason + ")"
	}
	state.Describe(c.Context(), text, detail)
}

// eventsFor returns events as the caller may see them.
func (s *server) eventsFor(c *call, events []incident.Event) []client.Event {
	return convert(events, func(e incident.Event) client.Event {
		if e.Detail != "" && s.maySeeSeats(c) {
			e.Text += ": " + e.Detail
		}
		return publicEvent(e)
	})
}

func (s *server) activity(c *call) (any, error) {
	before, limit := c.number("cursor", math.MaxInt64), c.limit()
	if c.invalid != nil {
		return nil, c.invalid
	}
	events, more, err := s.Store.Activity(uint64(before), limit)
	found := client.Page[client.Event]{Items: s.eventsFor(c, events)}
	if more {
		found.Next = strconv.FormatUint(events[len(events)-1].Seq, 10)
	}
	return found, err
}
