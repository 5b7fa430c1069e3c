package api

import (
	"errors"
	"net/http"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
)

// prompt is how long a change that names no position may wait here, and still be taken for new.
const prompt = time.Second

// mostOvertakes is how often it goes behind other changes before it is sent back.
const mostOvertakes = 100

var errHeldUp = unavailable("the request was held up, and a newer change may have overtaken it: send it again")

// showPosition tells the sender a position that its answer is at least as new as.
func (s *server) showPosition(c *call) error {
	position, err := s.Store.Position()
	if err == nil {
		c.writer.Header().Set(client.PositionHeader, position.String())
	}
	return err
}

func (s *server) position(c *call) (any, error) {
	return client.Position{Position: c.writer.Header().Get(client.PositionHeader)}, nil
}

// runChange runs a POST under the state machine's guard against late attempts.
func (s *server) runChange(r route, c *call) (any, error) {
	if r.need == running { // It commits nothing, and a replica that is recovering has no position.
		if err := s.admit(r, c); err != nil {
			return nil, err
		}
		return r.handle(c)
	}
	text := c.Header.Get(client.PositionHeader)
	if text == "" {
		return s.runUnplaced(r, c)
	}
	seen, ok := state.ParsePosition(text)
	if !ok {
		return nil, refuse(http.StatusBadRequest, "%s must be what /v1/position gave, not %.80q", client.PositionHeader, text)
	}
	if err := s.admit(r, c); err != nil {
		return nil, err
	}
	return s.runAt(seen, r, c)
}

// runUnplaced serves a sender that names no position. Its request is taken to date from
// its arrival. While it makes prompt progress, it goes behind any change that overtakes it.
func (s *server) runUnplaced(r route, c *call) (any, error) {
	if s.Cluster.JustWoke() { // The request may have lain in its socket all that time.
		return nil, errHeldUp
	}
	since := time.Now()
	seen, err := s.Store.Position()
	if err == nil {
		err = s.admit(r, c)
	}
	for overtakes := 0; err == nil; overtakes++ {
		latest, readErr := s.Store.Position()
		timely := readErr == nil && time.Since(since) < prompt
		if timely {
			seen, since = latest, time.Now()
		}
		var answer any
		switch answer, err = s.runAt(seen, r, c); {
		case !errors.Is(err, state.ErrOvertaken):
			return answer, err
		case !timely || overtakes == mostOvertakes:
			return nil, errHeldUp
		}
		err = s.freshen(c)
	}
	return nil, err
}

// admit reads a change, and brings this replica up to date for it.
func (s *server) admit(r route, c *call) error {
	if err := c.receive(); err != nil {
		return err
	}
	c.received = s.Cluster.Now()
	if r.need == fresh {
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
	return r.handle(c)
}
