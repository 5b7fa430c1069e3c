package api

import (
	"errors"
	"net/http"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
)

// prompt is how long ago the sender of a change with no position may have been sighted, for it to be taken for new.
const prompt = time.Second

// vouchLife is the same for a vouch, which speaks of the disks that are running. It allows for a slow network.
const vouchLife = 5 * time.Second

// mostOvertakes is how often it goes behind other changes before it is sent back.
const mostOvertakes = 100

// heldUp refuses a request that may be late. Only a sender that still wants it will send it again.
func (c *call) heldUp() error {
	c.reconnect()
	return unavailable("the request may have been held up, and overtaken by a newer change: send it again")
}

// showPosition tells the sender a position that its answer is at least as new as.
func (s *server) showPosition(c *call) {
	c.writer.Header().Set(client.PositionHeader, s.Store.Position().String())
}

func (s *server) position(c *call) (any, error) {
	return client.Position{Position: c.writer.Header().Get(client.PositionHeader)}, nil
}

// runChange runs a POST under the state machine's guard against late attempts.
func (s *server) runChange(r route, c *call) (any, error) {
	if r.need == running || r.need == direct { // The first commits nothing, and a replica that is recovering has no position.
		if err := s.admit(r, c); err != nil {
			return nil, err
		}
		if r.need == running && time.Since(s.lastSighting(c).at) > vouchLife {
			return nil, c.heldUp()
		}
		return r.handle(c)
	}
	if c.Header.Get(client.PositionHeader) == "" {
		return s.runUnplaced(r, c)
	}
	seen, err := c.positionIn(client.PositionHeader)
	if err == nil && c.Header.Get(client.FirstPositionHeader) != "" {
		var first state.Position
		first, err = c.positionIn(client.FirstPositionHeader)
		c.Request = c.WithContext(state.WithFirstTry(c.Context(), first))
	}
	if err == nil {
		err = s.admit(r, c)
	}
	if err != nil {
		return nil, err
	}
	return s.runAt(seen, r, c)
}

func (c *call) positionIn(header string) (state.Position, error) {
	text := c.Header.Get(header)
	position, ok := state.ParsePosition(text)
	if !ok {
		return position, refuse(http.StatusBadRequest, "%s must be what /v1/position gave, not %.80q", header, text)
	}
	return position, nil
}

// runUnplaced serves a sender that names no position. Its request dates from its last
// sighting. While it makes prompt progress, it goes behind any change that overtakes it.
func (s *server) runUnplaced(r route, c *call) (any, error) {
	if c.ProtoMajor > 1 { // Or this change would overtake the sender's next.
		c.reconnect()
	}
	last := s.lastSighting(c)
	err := s.admit(r, c)
	for overtakes := 0; err == nil; overtakes++ {
		latest := sight(s.Store)
		timely := latest.at.Sub(last.at) < prompt
		if timely {
			last = *latest
		}
		last.position.Window = latest.position.Window // A connection's age says nothing against a request.
		var answer any
		switch answer, err = s.runAt(last.position, r, c); {
		case !timely && errors.Is(err, state.ErrUnseenNews):
			return nil, c.heldUp()
		case !errors.Is(err, state.ErrOvertaken):
			return answer, err
		case !timely || overtakes == mostOvertakes:
			return nil, c.heldUp()
		}
		err = s.freshen(c)
	}
	return nil, err
}

// admit reads a change, and brings this replica up to date for it.
func (s *server) admit(r route, c *call) error {
	if err := s.receive(c); err != nil {
		return err
	}
	c.received = s.Cluster.Now()
	if r.need == fresh || r.need == direct {
		return s.freshen(c)
	}
	return c.stillWanted()
}

// stillWanted refuses a request whose sender has hung up.
func (c *call) stillWanted() error {
	if c.Context().Err() != nil {
		return unavailable("the sender has given up")
	}
	return nil
}

func (s *server) runAt(seen state.Position, r route, c *call) (any, error) {
	c.Request = c.WithContext(state.WithPosition(c.Context(), seen))
	s.recordChange(r, c)
	return r.handle(c)
}
