package api

import (
	"errors"
	"fmt"
	"strings"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

type listedWindow struct {
	client.Summary
	LateAlerts int `json:"late_alerts,omitempty"`
}

// summaries lists windows without their alerts, newest first.
func (s *server) summaries(c *call) (any, error) {
	schedule := s.Store.Head().Schedule
	from, to := c.windows(schedule)
	limit, withLate := c.limit(), c.flag("late")
	if c.invalid != nil {
		return nil, c.invalid
	}
	var items []listedWindow
	err := s.Store.Summaries(from, to, true, func(summary wire.Summary) bool {
		items = append(items, listedWindow{Summary: publicSummary(summary, schedule)})
		return len(items) <= limit
	})
	for i := 0; withLate && err == nil && i < len(items); i++ {
		if items[i].BlindLines == 0 { // Then none was undecided.
			continue
		}
		if items[i].LateAlerts, err = s.Store.CountLateAlerts(items[i].Number); errors.Is(err, state.ErrLost) || errors.Is(err, state.ErrExpired) {
			err = nil
		}
	}
	return page(items, limit, func(last listedWindow) int64 { return last.Number }), err
}

// windows reads from, to and cursor as the range [from, to) of the windows that overlap those times.
func (c *call) windows(schedule wire.Schedule) (from, to int64) {
	to = c.number("cursor", maxNumber)
	start, end := c.period()
	if !start.IsZero() {
		from = schedule.At(start)
	}
	if !end.IsZero() {
		to = min(to, schedule.At(end.Add(-1))+1)
	}
	return from, to
}

func publicSummary(s wire.Summary, schedule wire.Schedule) client.Summary {
	public := client.Summary{
		Number: s.Window, Start: schedule.Start(s.Window), End: schedule.End(s.Window),
		Status: client.WindowStatus(s.Status.String()), Epoch: s.Epoch, LatencyMS: s.LatencyMS,
		AlertCount: s.AlertLines, BlindLines: s.BlindLines, DegradedLines: s.DegradedLines,
		Previous: s.Previous.String(), Digest: s.Digest.String(), OffLines: s.Link.OffLines, PlaceAlerts: s.Link.PlaceAlerts,
	}
	if s.Link != (wire.AnnexLink{}) {
		public.AnnexPrevious, public.AnnexDigest = s.Link.Previous.String(), s.Link.Digest.String()
	}
	return public
}

// alerts pages through one window's alerts. The cursor is a position in its list.
func (s *server) alerts(c *call) (any, error) {
	number, from, limit := c.pathNumber("number"), c.number("cursor", 0), c.limit()
	search := strings.ToLower(c.query.Get("search"))
	if c.invalid != nil {
		return nil, c.invalid
	}
	if err := s.awaitWindow(c, number, 0); err != nil {
		return nil, err
	}
	return readingHistory(c.Context(), s, func() (any, error) {
		record, err := s.record(number)
		if err != nil {
			return nil, err
		}
		lines := s.Store.Head().Current.Inventory
		found := client.Page[client.Alert]{Items: []client.Alert{}}
		alerts := record.Alerts.Indexed()
		for i := from; i < int64(record.Alerts.Len()); i++ {
			alert := alerts.At(int(i))
			name := lines.Name(alert.Line)
			if !strings.Contains(strings.ToLower(name), search) {
				continue
			}
			if len(found.Items) == limit {
				found.Next = fmt.Sprint(i)
				break
			}
			found.Items = append(found.Items, client.Alert{Line: name, E: alert.E.Value()})
		}
		return found, nil
	})
}
