package api

import (
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/glance"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// lastSurvey lets all the readers of a window share one count of it.
type lastSurvey struct {
	sync.Mutex
	network  *glance.Area
	window   int64
	late     int
	silences *incident.SilenceIndex
}

// networkCursor keeps to one window, in which the order is fixed.
type networkCursor struct {
	Window int64 `json:"w"`
	At     uint  `json:"a"`
}

func (s *server) network(c *call) (any, error) {
	head, limit := s.Store.Head(), uint(c.limit())
	cursor, place := networkCursor{Window: head.Latest}, client.Place{Region: c.query.Get("region"), Node: c.query.Get("node")}
	if c.cursor(&cursor); c.invalid != nil {
		return nil, c.invalid
	}
	if head.Latest < head.First {
		return nil, refuse(http.StatusNotFound, "no window has been decided yet")
	}
	if err := s.awaitWindow(c, cursor.Window, 0); err != nil {
		return nil, err
	}
	network, err := s.survey(cursor.Window)
	if err != nil {
		return nil, s.explain(cursor.Window, err)
	}
	whole, err := findArea(network, &place)
	if err != nil {
		return nil, err
	}
	answer := client.Glance{Whole: publicArea(whole, place), Window: cursor.Window, End: head.Schedule.End(cursor.Window).UTC()}
	parts := whole.Parts()
	if parts = parts[min(cursor.At, uint(len(parts))):]; uint(len(parts)) > limit {
		parts, answer.Next = parts[:limit], encodeCursor(networkCursor{cursor.Window, cursor.At + limit})
	}
	answer.Items = convert(parts, func(part *glance.Area) client.Area { return publicArea(part, below(place, part.Name)) })
	return answer, nil
}

// findArea returns a place's area. It fills in the region of a node that only one has.
func findArea(network *glance.Area, place *client.Place) (*glance.Area, error) {
	if place.Region == "" && place.Node != "" {
		switch regions := slices.DeleteFunc(network.Parts(), func(r *glance.Area) bool { return r.Part(place.Node) == nil }); len(regions) {
		case 0:
			return nil, refuse(http.StatusNotFound, "there is no node %.100q", place.Node)
		case 1:
			place.Region = regions[0].Name
		default:
			return nil, refuse(http.StatusBadRequest, "%d regions have a node %.100q, so name its region too", len(regions), place.Node)
		}
	}
	area := network
	for _, name := range []string{place.Region, place.Node} {
		if name == "" {
			break
		}
		if area = area.Part(name); area == nil {
			return nil, refuse(http.StatusNotFound, "there is no place %.200q", place.String())
		}
	}
	return area, nil
}

// below returns the place of a name just below another.
func below(place client.Place, name string) client.Place {
	switch {
	case place.Region == "":
		place.Region = name
	case place.Node == "":
		place.Node = name
	default:
		place.Port = name
	}
	return place
}

func publicArea(a *glance.Area, place client.Place) client.Area {
	return client.Area{Place: place, TotalLines: a.Lines, FaultyLines: a.Faulty, BlindLines: a.Blind, OffLines: a.Off, SilencedLines: a.Silenced}
}

// survey counts a window, under the silences that are in force now.
func (s *server) survey(window int64) (*glance.Area, error) {
	last := &s.surveyed
	last.Lock()
	defer last.Unlock()
	silences, err := s.Store.SilencesInForce(s.Cluster.Now())
	if err != nil {
		return nil, err
	}
	count, err := s.Store.CountLateAlerts(window)
	if err != nil && !errors.Is(err, state.ErrLost) {
		return nil, err
	}
	if last.network != nil && last.window == window && last.late == count && last.silences == silences {
		return last.network, nil
	}
	record, err := s.Store.Record(window)
	late := new(wire.LateList)
	if count > 0 && err == nil {
		late, err = s.Store.LateAlerts(window)
	}
	if err != nil {
		return nil, err
	}
	epoch, err := s.Store.Epoch(record.Epoch) // In a later one, lines that it never judged would pass for healthy.
	if err != nil {
		return nil, err
	}
	last.network = glance.Survey(epoch.Inventory, record, late.Alerts, silences, s.Store.Head().Facts)
	last.window, last.late, last.silences = window, len(late.Alerts), silences
	return last.network, nil
}
