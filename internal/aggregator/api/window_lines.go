package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// lineGroup is the lines of a window that are in one state. No line is in two.
type lineGroup struct {
	state  string
	lists  []string // the values of ?list= that hold it
	alerts []wire.Alert
}

// windowLines pages through all that a window says of lines. The cursor is a
// group and a line's id, so it holds while late alerts are added.
func (s *server) windowLines(c *call) (any, error) {
	number, cursor, limit := c.pathNumber("number"), c.number("cursor", 0), c.limit()
	list := choice(c, "list", c.query.Get("list"), "alerts", "late", "undecided", "blind")
	search := strings.ToLower(strings.TrimSpace(c.query.Get("search")))
	if c.invalid != nil {
		return nil, c.invalid
	}
	if err := s.awaitWindow(c, number, 0); err != nil {
		return nil, err
	}
	return readingHistory(c.Context(), s, func() (any, error) {
		found, groups, err := s.lineGroups(number, list != "late" && list != "undecided")
		inventory := s.Store.Head().Current.Inventory
		for i, group := range groups {
			for _, alert := range group.alerts {
				at, name := int64(i)<<32|int64(alert.Line), inventory.Name(alert.Line)
				if at < cursor || list != "" && !slices.Contains(group.lists, list) || !strings.Contains(strings.ToLower(name), search) {
					continue
				}
				if len(found.Items) == limit {
					found.Next = fmt.Sprint(at)
					return found, nil
				}
				found.Items = append(found.Items, client.WindowLine{Line: name, State: group.state, E: alert.E.Value()})
			}
		}
		return found, err
	})
}

// lineGroups returns an empty page of a window's lines, and the lines. Without
// the record, which is large in a storm, it has only the undecided ones.
func (s *server) lineGroups(number int64, withRecord bool) (page client.WindowLines, groups []lineGroup, err error) {
	record := new(wire.Record)
	if withRecord {
		if record, err = s.record(number); err != nil {
			return page, nil, err
		}
	}
	undecided, undecidedErr := s.Store.Undecided(number)
	late, err := s.Store.Late(number)
	if errors.Is(err, state.ErrLost) {
		late, err = &wire.LateList{Final: true}, nil
	}
	if err = cmp.Or(err, undecidedErr); err != nil {
		return page, nil, s.explain(number, err)
	}
	if record.AllBlind {
		epoch, err := s.Store.Epoch(record.Epoch)
		if err != nil {
			return page, nil, err
		}
		record.Blind = epoch.Inventory.ActiveIDs()
	}
	page = client.WindowLines{UndecidedLines: len(undecided), LateAlerts: len(late.Alerts), LateFinal: late.Final, LateComplete: late.Complete}
	page.Items = []client.WindowLine{}
	without := func(lines, others []uint32) []wire.Alert {
		return convert(lineset.Without(lines, others), func(line uint32) wire.Alert { return wire.Alert{Line: line} })
	}
	return page, []lineGroup{
		{"late", []string{"late", "undecided", "blind"}, late.Alerts},
		{"alert", []string{"alerts"}, record.Alerts},
		{"undecided", []string{"undecided", "blind"}, without(undecided, convert(late.Alerts, func(a wire.Alert) uint32 { return a.Line }))},
		{"blind", []string{"blind"}, without(record.Blind, undecided)},
	}, nil
}
