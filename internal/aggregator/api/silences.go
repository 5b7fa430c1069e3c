package api

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
)

func (s *server) silences(c *call) (any, error) {
	all, err := s.Store.Silences()
	if err != nil {
		return nil, err
	}
	if now, past := s.Cluster.Now(), c.flag("past"); past || !c.flag("all") {
		all = slices.DeleteFunc(all, func(silence incident.Silence) bool { return silence.Over(now) != past })
	}
	return pageDown(c, all, func(silence incident.Silence) int64 { return int64(silence.ID) }, s.publicSilence)
}

func (s *server) publicSilence(silence incident.Silence) client.Silence {
	phase := "active"
	switch now := s.Cluster.Now(); {
	case silence.Lifted != nil:
		phase = "lifted"
	case silence.Over(now):
		phase = "expired"
	case now.Before(silence.From):
		phase = "pending"
	}
	return client.Silence{
		ID: silence.ID, State: phase, Place: client.Place(silence.Place), From: silence.From, Until: silence.Until,
		Reason: silence.Reason, Created: client.Stamp(silence.Created), Lifted: (*client.Stamp)(silence.Lifted),
	}
}

func (s *server) addSilence(c *call) (any, error) {
	var request client.SilenceRequest
	c.decode(&request, "reason")
	silence := s.requestedSilence(c, request)
	if c.invalid != nil {
		return nil, c.invalid
	}
	stored, err := s.submit(c, &state.AddSilence{Silence: silence, StatedFrom: request.From.UTC(), StatedUntil: request.Until.UTC(), Key: c.key()})
	if err == nil {
		err = json.Unmarshal(stored, &silence)
	}
	return s.publicSilence(silence), err
}

func (s *server) requestedSilence(c *call, request client.SilenceRequest) incident.Silence {
	silence := incident.Silence{
		Place: incident.Place(request.Place), From: request.From.UTC(), Until: request.Until.UTC(),
		Reason: strings.TrimSpace(request.Reason), Created: c.stamp(),
	}
	if silence.From.IsZero() {
		silence.From = silence.Created.At
	}
	if request.Seconds > 0 {
		silence.Until = silence.From.Add(time.Duration(request.Seconds) * time.Second)
	}
	switch {
	case request.Everything == (request.Place != client.Place{}):
		c.reject("name a place to silence, or else set everything")
	case request.Until.IsZero() == (request.Seconds == 0):
		c.reject("give either until or seconds")
	case min(silence.From.Year(), silence.Until.Year()) < 0 || max(silence.From.Year(), silence.Until.Year()) > 9999:
		c.reject("a silence must lie within the years 0 to 9999, in UTC")
	case silence.Reason == "":
		c.reject("a silence needs a reason")
	case !holdsLine(s.Store.Head().Current.Inventory, silence.Place):
		c.reject("no line of the inventory is in %.200q", silence.Place.String())
	}
	return silence
}

// holdsLine guards against a misspelt place, which would silence nothing.
func holdsLine(lines *placement.Inventory, place incident.Place) bool {
	for id := range uint32(lines.Len()) {
		if lines.Active(id) && place.Holds(incident.Place(placeOf(lines, id))) {
			return true
		}
	}
	return false
}

func (s *server) liftSilence(c *call) (any, error) {
	id := uint64(c.pathNumber("id"))
	if c.invalid != nil {
		return nil, c.invalid
	}
	if _, err := s.silence(id); err != nil {
		return nil, err
	}
	if _, err := s.submit(c, &state.LiftSilence{ID: id, Stamp: c.stamp()}); err != nil {
		return nil, err
	}
	return s.silence(id)
}

func (s *server) silence(id uint64) (any, error) {
	all, err := s.Store.Silences()
	if err != nil {
		return nil, err
	}
	for _, silence := range all {
		if silence.ID == id {
			return s.publicSilence(silence), nil
		}
	}
	return nil, refuse(http.StatusNotFound, "there is no silence %d", id)
}
