package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/budget"
	"github.com/quorvet/quorvet/internal/aggregator/spells"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/table"
)

// report gives the first rows as JSON, or all as CSV. It has no pages, since each would have to count the period again.
func (s *server) report(c *call) (any, error) {
	q, asCSV, limit := s.reportQuery(c), c.wantsCSV(), c.limit()
	if c.invalid != nil {
		return nil, c.invalid
	}
	// The count is large, so nothing of it outlasts the turn.
	work, answer := reportBytes(q, asCSV, int64(s.Store.Head().Current.Inventory.Len()))
	return c.withRoomToWork(s.reporting, work, answer, func() (any, error) {
		charge := func(bytes int64) func() { return c.claim.all.Charge(min(bytes, budget.MostForReport)) }
		counted, err := spells.Ledger{Store: s.Store, Yield: s.Yield, Charge: charge}.Count(c.Context(),
			spells.Query{From: q.From, To: q.To, By: spells.Level(q.Level()), Within: incident.Place(q.Within)})
		switch {
		case errors.Is(err, spells.ErrTooLong):
			return nil, refuse(http.StatusBadRequest, "%v", err)
		case err != nil:
			return nil, err
		case asCSV:
			return packCSV(func(out io.Writer) error { return s.writeReport(c.Context(), out, q, counted) })
		}
		return topOfReport(q, counted, limit), nil
	})
}

// reportBytes returns about what a report takes while it is counted, and then while it is sent.
func reportBytes(q client.ReportQuery, asCSV bool, lines int64) (work, answer int64) {
	const counted, inRow, packedRow = 10, 20, 8 // for each line
	work = min(counted*lines, budget.MostForReport/3)
	if everyLine := q.Level() == "line" && q.Within == (client.Place{}); everyLine {
		if asCSV {
			answer = min(packedRow*lines, budget.MostForAnswers)
		}
		work = min((counted+inRow)*lines, budget.MostForReport-answer) // Or one name's slow downloads would stop it, and all who queue behind it.
	}
	return work, answer
}

func topOfReport(q client.ReportQuery, counted *spells.Report, limit int) client.ReportTop {
	top := client.ReportTop{
		From: q.From, To: q.To, By: q.Level(), Rows: counted.Len(),
		Whole: publicRow(incident.Place(q.Within), counted.Whole), Items: make([]client.ReportRow, min(limit, counted.Len())),
	}
	for i := range top.Items {
		top.Items[i] = publicRow(counted.Row(i))
	}
	return top
}

func (s *server) reportQuery(c *call) client.ReportQuery {
	head := s.Store.Head()
	q := client.ReportQuery{
		By:     string(choice(c, "by", c.query.Get("by"), spells.ByRegion, spells.ByNode, spells.ByPort, spells.ByLine)),
		Within: client.Place{Region: c.query.Get("region"), Node: c.query.Get("node"), Port: c.query.Get("port"), Line: c.query.Get("line")},
	}
	if lines := head.Current.Inventory; q.Within.Line != "" {
		if line, found := findLine(lines, q.Within.Line); found {
			q.Within.Line = lines.Name(line)
		}
	}
	if q.From, q.To = c.period(); q.To.IsZero() {
		q.To = head.Schedule.End(head.Last)
	}
	if q.From.IsZero() {
		q.From = q.To.Add(-24 * time.Hour)
	}
	q.From, q.To = q.From.UTC().Truncate(time.Millisecond), q.To.UTC().Truncate(time.Millisecond)
	switch {
	case !q.From.Before(q.To):
		c.reject("the period must start before its end, which is %s", q.To.Format(time.RFC3339Nano))
	case q.From.Year() < 0 || q.To.Year() > 9999:
		c.reject("the period must lie within the years 0 to 9999, in UTC")
	case q.Within.Line != "" && q.Level() != "line":
		c.reject("a report of one line must be by line")
	}
	return q
}

func publicRow(place incident.Place, t spells.Times) client.ReportRow {
	seconds := func(ms int64) float64 { return float64(ms) / 1000 }
	return client.ReportRow{
		Place: client.Place(place), HealthySeconds: seconds(t.Healthy), FaultySeconds: seconds(t.Faulty),
		UnmeasuredSeconds: seconds(t.Unmeasured), SilencedSeconds: seconds(t.Silenced), OffSeconds: seconds(t.Off),
	}
}

func (s *server) writeReport(ctx context.Context, out io.Writer, q client.ReportQuery, counted *spells.Report) error {
	const timeColumns = 5
	rows := table.NewWriter(out)
	err := rows.Write(q.Columns()...)
	var cells []string
	var last spells.Times
	for i := 0; i < counted.Len() && err == nil; i++ {
		if place, times := counted.Row(i); i == 0 || times != last {
			cells, last = q.Cells(publicRow(place, times)), times
		} else { // Long runs of rows differ only in their names.
			copy(cells[:len(cells)-timeColumns], []string{place.Region, place.Node, place.Port, place.Line})
		}
		if err = rows.Write(cells...); err == nil && i%itemsPerPart == 0 {
			err = s.Yield(ctx)
		}
	}
	return cmp.Or(err, rows.Flush())
}
