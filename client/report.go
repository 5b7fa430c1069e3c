package client

import (
	"bufio"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/internal/support/table"
)

// ReportQuery asks how lines spent a period. By default that ends with the latest window, and lasts a day.
type ReportQuery struct {
	Period
	// By is "region", "node", "port" or "line". By default it is the level below Within.
	By string
	// Within keeps only the time that lines spent in a place. "-" stands for a level that they lack.
	Within Place
}

var reportLevels = []string{"region", "node", "port", "line"}

// Level returns By, or its default.
func (q ReportQuery) Level() string {
	switch {
	case q.By != "":
		return q.By
	case q.Within.Port != "" || q.Within.Line != "":
		return "line"
	case q.Within.Node != "":
		return "port"
	case q.Within.Region != "":
		return "node"
	}
	return "region"
}

// Columns names those of the report as a table: the levels down to its own, and the five times.
func (q ReportQuery) Columns() []string {
	return slices.Concat(reportLevels[:q.depth()], []string{"healthy_seconds", "faulty_seconds", "unmeasured_seconds", "silenced_seconds", "off_seconds"})
}

func (q ReportQuery) depth() int { return slices.Index(reportLevels, q.Level()) + 1 }

// Cells returns a row's values for the Columns.
func (q ReportQuery) Cells(r ReportRow) []string {
	cells := append(make([]string, 0, 9), r.Place.Region, r.Place.Node, r.Place.Port, r.Place.Line)[:q.depth()]
	for _, seconds := range r.times() {
		cells = append(cells, formatSeconds(*seconds))
	}
	return cells
}

func formatSeconds(seconds float64) string {
	if whole := int64(seconds); float64(whole) == seconds { // Nearly all are, and this is several times quicker.
		return strconv.FormatInt(whole, 10)
	}
	return strconv.FormatFloat(seconds, 'f', -1, 64)
}

func parseSeconds(cell string) (float64, error) {
	if cell == "0" { // Most are.
		return 0, nil
	}
	return strconv.ParseFloat(cell, 64)
}

func (q ReportQuery) parse(cells []string) (r ReportRow, err error) {
	var names [4]string
	depth := q.depth()
	for i, cell := range cells[:depth] {
		names[i] = table.Unguard(cell)
	}
	r.Place = Place{Region: names[0], Node: names[1], Port: names[2], Line: names[3]}
	for i, seconds := range r.times() {
		if *seconds, err = parseSeconds(cells[depth+i]); err != nil {
			break
		}
	}
	return r, err
}

// ReportRow is the time of a place, summed over its lines. Each line's five times add up to the period.
// A moment is silenced, or else faulty, or else off, or else unmeasured, or else healthy.
type ReportRow struct {
	Place             Place   `json:"place"`
	HealthySeconds    float64 `json:"healthy_seconds"`
	FaultySeconds     float64 `json:"faulty_seconds"`
	UnmeasuredSeconds float64 `json:"unmeasured_seconds"`
	SilencedSeconds   float64 `json:"silenced_seconds"`
	OffSeconds        float64 `json:"off_seconds"`
}

func (r *ReportRow) times() [5]*float64 {
	return [...]*float64{&r.HealthySeconds, &r.FaultySeconds, &r.UnmeasuredSeconds, &r.SilencedSeconds, &r.OffSeconds}
}

// ReportTop is the first rows of a report, which is what the API gives as JSON.
type ReportTop struct {
	From  time.Time   `json:"from"`
	To    time.Time   `json:"to"`
	By    string      `json:"by"`
	Items []ReportRow `json:"items"`
	// Rows counts all the report's rows, and Whole is their sum.
	Rows  int       `json:"rows"`
	Whole ReportRow `json:"whole"`
}

// reportPatience allows for windows whose spells are not stored yet, as just after an upgrade.
const reportPatience = 10 * time.Minute

// openReport has one replica count, since that takes it seconds. A cheap read first finds one that answers.
func (c *Client) openReport(ctx context.Context, q ReportQuery) (*response, error) {
	query := q.query()
	for name, value := range map[string]string{"by": q.Level(), "region": q.Within.Region, "node": q.Within.Node, "port": q.Within.Port, "line": q.Within.Line} {
		query.Set(name, value)
	}
	if _, err := c.Raw(ctx, "/v1/me"); err != nil {
		return nil, err
	}
	answer, err := c.race(ctx, request{method: http.MethodGet, path: "/v1/report?" + query.Encode(), accept: "text/csv", wait: reportPatience, costly: true})
	if err == nil {
		answer.patience = c.timeout
	}
	return answer, err
}

// ExportReport writes a report as CSV. If it fails, what it has written is only a part.
func (c *Client) ExportReport(ctx context.Context, w io.Writer, q ReportQuery) error {
	answer, err := c.openReport(ctx, q)
	if err != nil {
		return err
	}
	defer answer.Close()
	if _, err := io.Copy(w, answer); err != nil {
		return fmt.Errorf("the report is incomplete: %w", err)
	}
	return nil
}

// Report yields every row of a report, with the most faulty time first. All are as of one moment.
func (c *Client) Report(ctx context.Context, q ReportQuery) iter.Seq2[ReportRow, error] {
	return func(yield func(ReportRow, error) bool) {
		answer, err := c.openReport(ctx, q)
		if err != nil {
			yield(ReportRow{}, err)
			return
		}
		defer answer.Close()
		if err := q.read(answer, yield); err != nil && !errors.Is(err, io.EOF) {
			yield(ReportRow{}, fmt.Errorf("the report is incomplete: %w", err))
		}
	}
}

func (q ReportQuery) read(body io.Reader, yield func(ReportRow, error) bool) error {
	rows := csv.NewReader(bufio.NewReaderSize(body, 64<<10))
	rows.FieldsPerRecord, rows.ReuseRecord = len(q.Columns()), true
	if _, err := rows.Read(); err != nil { // The header.
		return err
	}
	for {
		cells, err := rows.Read()
		if err != nil {
			return err
		}
		if row, err := q.parse(cells); err != nil || !yield(row, nil) {
			return err
		}
	}
}
