package api

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// lineGroup is the lines of a window that were in one state when its first page was read. No line is in two.
type lineGroup struct {
	state  string
	alerts iter.Seq[wire.Alert]
}

// linesCursor is a place in a window's lines.
type linesCursor struct {
	// At is a group and a line's id.
	At int64 `json:"a"`
	// LateSeq is the head's at the first page. A line that turns late after that keeps its place among the undecided.
	LateSeq uint64 `json:"l"`
}

// inLists has, by a line's state, the values of ?list= that hold it.
var inLists = map[string][]string{
	"late": {"", "late", "undecided", "blind"}, "alert": {"", "alerts"}, "undecided": {"", "undecided", "blind"}, "blind": {"", "blind"},
	"off": {"", "off"},
}

// windowLines pages through all that a window says of lines.
func (s *server) windowLines(c *call) (any, error) {
	var cursor linesCursor
	number, continued, limit := c.pathNumber("number"), c.cursor(&cursor), c.limit()
	list := choice(c, "list", c.query.Get("list"), "alerts", "late", "undecided", "blind", "off")
	search := strings.ToLower(strings.TrimSpace(c.query.Get("search")))
	if err := s.confirmUnlessFinal(c, number, (*state.Head).LateFinal); err != nil {
		return nil, err
	}
	if err := s.awaitWindow(c, number, 0); err != nil {
		return nil, err
	}
	if !continued {
		cursor.LateSeq = s.Store.Head().LateSeq
	} else if _, err := s.await(c, 0, func(h *state.Head) bool { return h.LateSeq >= cursor.LateSeq }); err != nil {
		return nil, err
	}
	return readingHistory(c.Context(), s, func() (any, error) {
		found, groups, err := s.lineGroups(number, cursor.LateSeq, list != "late" && list != "undecided")
		head := s.Store.Head()
		inventory := head.Current.Inventory
		matches := newLineSearch(inventory, head.Facts.Scanning(), search).matches
		for i, group := range groups {
			if group.state != "undecided" && !slices.Contains(inLists[group.state], list) {
				continue
			}
			for alert := range group.alerts {
				at := int64(i)<<32 | int64(alert.Line)
				if at < cursor.At || !matches(alert.Line) {
					continue
				}
				is := group.state
				if alert.E != 0 && is == "undecided" {
					is = "late"
				}
				if !slices.Contains(inLists[is], list) {
					continue
				}
				if len(found.Items) == limit {
					found.Next = encodeCursor(linesCursor{at, cursor.LateSeq})
					return found, nil
				}
				found.Items = append(found.Items, client.WindowLine{Line: inventory.Name(alert.Line), State: is, E: alert.E.Value()})
			}
		}
		return found, err
	})
}

// lineGroups returns an empty page of a window's lines, and the lines. Without
// the record, which is large in a storm, it has only the undecided ones.
func (s *server) lineGroups(number int64, lateSeq uint64, withRecord bool) (page client.WindowLines, groups []lineGroup, err error) {
	record := new(state.PackedRecord)
	if withRecord {
		if record, err = s.record(number); err != nil {
			return page, nil, err
		}
	}
	undecided, undecidedErr := s.Store.Undecided(number)
	late, err := s.Store.LateAlerts(number)
	if errors.Is(err, state.ErrLost) {
		late, err = &wire.LateList{Final: true}, nil
	}
	news, newsErr := s.Store.LateOfWindowAfter(number, lateSeq)
	if err = cmp.Or(err, undecidedErr, newsErr); err != nil {
		return page, nil, s.explain(number, err)
	}
	if record.AllBlind {
		if record.Blind, err = s.Store.LinesIn(record.Epoch); err != nil {
			return page, nil, err
		}
	}
	page = client.WindowLines{UndecidedLines: len(undecided), LateAlerts: len(late.Alerts), LateFinal: late.Final, LateComplete: late.Complete}
	page.Items = []client.WindowLine{}
	without := func(lines, others []uint32) []wire.Alert {
		return convert(lineset.Without(lines, others), func(line uint32) wire.Alert { return wire.Alert{Line: line} })
	}
	since := map[uint32]wire.Strength{}
	for _, n := range news {
		for _, alert := range n.Alerts {
			since[alert.Line] = alert.E
		}
	}
	earlier := slices.DeleteFunc(slices.Clone(late.Alerts), func(a wire.Alert) bool { return since[a.Line] != 0 })
	open := without(undecided, convert(earlier, func(a wire.Alert) uint32 { return a.Line }))
	for i := range open {
		open[i].E = since[open[i].Line]
	}
	return page, []lineGroup{
		{"late", slices.Values(earlier)}, {"alert", record.Alerts.All()}, {"undecided", slices.Values(open)},
		{"blind", slices.Values(without(record.Blind, undecided))}, {"off", slices.Values(without(record.Off, nil))},
	}, nil
}
