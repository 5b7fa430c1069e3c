package api

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
)

func (s *server) silences(c *call) (any, error) {
	now, past, all := s.Cluster.Now(), c.flag("past"), c.flag("all")
	before, limit := c.number("cursor", maxNumber), c.limit()
	if c.invalid != nil {
		return nil, c.invalid
	}
	wanted := func(over bool) bool { return over == past || all && !past }
	var items []client.Silence
	text := 0
	err := s.Store.ListSilences(uint64(before), now, wanted, func(silence incident.Silence) bool {
		items = append(items, s.publicSilence(silence))
		text += len(silence.Reason)
		if text >= pageText {
			limit = min(limit, len(items))
		}
		return len(items) <= limit && c.Context().Err() == nil
	})
	return page(items, limit, func(last client.Silence) int64 { return int64(last.ID) }), cmp.Or(err, c.Context().Err())
}

func (s *server) publicSilence(silence incident.Silence) client.Silence {
	phase, now := "active", s.Cluster.Now()
	turn := silence.Next(now)
	switch {
	case silence.Lifted != nil:
		phase = "lifted"
	case silence.Over(now):
		phase = "expired"
	case now.Before(turn.From):
		phase = "pending"
	}
	public := client.Silence{
		ID: silence.ID, State: phase, Place: client.Place(silence.Place), From: turn.From, Until: turn.Until,
		Reason: silence.Reason, Created: client.Stamp(silence.Created), Lifted: (*client.Stamp)(silence.Lifted),
		ListedLines: silence.Listed.Len(), UpToSeconds: uint32(silence.UpTo.Seconds()),
	}
	if silence.Label.Name != "" {
		public.Label = silence.Label.Name + "=" + silence.Label.Value
	}
	for name, period := range periods {
		if period == silence.Every {
			public.Every = name
		}
	}
	return public
}

func (s *server) addSilence(c *call) (any, error) {
	var request client.SilenceRequest
	c.decode(&request, "reason")
	silence := s.requestedSilence(c, request)
	if c.invalid != nil {
		return nil, c.invalid
	}
	if s.Store.LacksRoomFor(silence) {
		return nil, refuse(http.StatusConflict, "the silences that are not over may list %d lines in all: lift some, or use a place or a label", state.MostListed)
	}
	add := state.AddSilence{Silence: silence, StatedFrom: request.From.UTC(), StatedUntil: request.Until.UTC(), Key: c.key()}
	if earlier := s.Store.Repeated(&add); earlier != nil {
		return s.publicSilence(*earlier), nil
	}
	var command state.Command = &add
	if !silence.Plain() {
		command = &state.AddPlannedSilence{AddSilence: add}
	}
	stored, err := s.submit(c, command)
	if err == nil {
		err = json.Unmarshal(stored, &silence)
	}
	return s.publicSilence(silence), err
}

func (s *server) requestedSilence(c *call, request client.SilenceRequest) incident.Silence {
	silence := incident.Silence{
		Place: incident.Place(request.Place), From: request.From.UTC(), Until: request.Until.UTC(),
		Reason: strings.TrimSpace(request.Reason), Created: c.stamp(), Plan: s.requestedPlan(c, request),
	}
	if silence.From.IsZero() {
		silence.From = silence.Created.At
	}
	if request.Seconds > 0 {
		silence.Until = silence.From.Add(time.Duration(request.Seconds) * time.Second)
	}
	switch head := s.Store.Head(); {
	case c.invalid != nil:
	case request.Everything == (request.Place != client.Place{} || silence.PicksLines()):
		c.reject("name a place, a label or lines to silence, or else set everything")
	case silence.Every > 0 && silence.Until.Sub(silence.From) >= silence.Every:
		c.reject("a silence for every %s must be shorter than that", request.Every)
	case request.Until.IsZero() == (request.Seconds == 0):
		c.reject("give either until or seconds")
	case min(silence.From.Year(), silence.Until.Year()) < 0 || max(silence.From.Year(), silence.Until.Year()) > 9999:
		c.reject("a silence must lie within the years 0 to 9999, in UTC")
	case silence.Reason == "":
		c.reject("a silence needs a reason")
	case !silence.HoldsAny(head.Current.Inventory, head.Facts): // A misspelt place or label would silence nothing.
		c.reject("no line of the inventory is in %.200q", strings.TrimSpace(silence.Place.String()+" "+request.Label))
	}
	return silence
}

// periods are the values of every.
var periods = map[string]time.Duration{"day": 24 * time.Hour, "week": 7 * 24 * time.Hour}

func (s *server) requestedPlan(c *call, request client.SilenceRequest) incident.Plan {
	plan := incident.Plan{Every: periods[choice(c, "every", request.Every, "day", "week")], UpTo: time.Duration(request.UpToSeconds) * time.Second}
	if plan.UpTo > incident.LongestWait {
		c.reject("a line can be covered for up to %v", incident.LongestWait)
	}
	if request.Label != "" {
		var err error
		if plan.Label, err = incident.ParseLabel(request.Label); err != nil {
			c.reject("label: %v", err)
		}
	}
	if request.Lines != nil && len(request.Lines) == 0 {
		c.reject("the list of lines is empty")
	}
	inventory, ids := s.Store.Head().Current.Inventory, make([]uint32, len(request.Lines))
	for n, name := range request.Lines {
		id, known := inventory.Lookup(name)
		if !known || !inventory.Active(id) {
			c.reject("there is no line %.200q", name)
			break
		}
		ids[n] = id
	}
	slices.Sort(ids)
	plan.Listed = incident.ListOf(slices.Compact(ids)...)
	return plan
}

func (s *server) liftSilence(c *call) (any, error) {
	id := uint64(c.pathNumber("id"))
	if c.decodeNothing(); c.invalid != nil {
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
	silence, err := s.Store.Silence(id)
	switch {
	case err != nil:
		return nil, err
	case silence == nil:
		return nil, refuse(http.StatusNotFound, "there is no silence %d", id)
	}
	return s.publicSilence(*silence), nil
}
