package backtest

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Result is what the on-call engineers would have had.
type Result struct {
	Lines int `json:"lines"`
	// Windows counts those in which any line had a verdict, and Days is their length.
	Windows int     `json:"windows"`
	Days    float64 `json:"days"`
	Alerts  int     `json:"alerts"`
	// OffLines is the most that were off at once.
	OffLines        int                 `json:"off_lines"`
	Pages           int                 `json:"pages"`
	IncidentsPerDay float64             `json:"incidents_per_day"`
	PagesPerDay     float64             `json:"pages_per_day"`
	ByDay           []Day               `json:"by_day"`
	PageList        []Page              `json:"page_list"`
	Incidents       []incident.Incident `json:"incidents"` // by id, as they stood at the end
}

// Day is one date in UTC. A page is an incident's becoming critical, spreading, or coming
// back as critical after it was resolved.
type Day struct {
	Date      string `json:"date"`
	Incidents int    `json:"incidents"`
	Pages     int    `json:"pages"`
}

// Page is one time that somebody would have been woken.
type Page struct {
	Incident incident.ID `json:"incident"`
	At       time.Time   `json:"at"`
	Title    string      `json:"title"`
	Cause    wire.Cause  `json:"cause,omitempty"`
	PagedFor string      `json:"paged_for,omitempty"`
	Why      string      `json:"why,omitempty"`
}

func newResult(lines int) *Result {
	return &Result{Lines: lines, PageList: []Page{}, Incidents: []incident.Incident{}}
}

func (r *Result) add(start time.Time, record *wire.Record, changes []incident.Change, why func(*incident.Incident) wire.Reason) {
	if date := start.Format(time.DateOnly); len(r.ByDay) == 0 || r.ByDay[len(r.ByDay)-1].Date != date {
		r.ByDay = append(r.ByDay, Day{Date: date})
	}
	day := &r.ByDay[len(r.ByDay)-1]
	if len(record.Blind) < r.Lines {
		r.Windows++
	}
	r.Alerts, r.OffLines = r.Alerts+len(record.Alerts), max(r.OffLines, len(record.Off))
	for _, change := range changes {
		if int(change.Incident.ID) > len(r.Incidents) {
			r.Incidents = append(r.Incidents, incident.Incident{})
			day.Incidents++
		}
		known := &r.Incidents[change.Incident.ID-1]
		i := &change.Incident
		i.Reason = known.Reason
		explained := i.Kind == incident.Fault || i.Kind == incident.Degraded
		if explained && (i.Sampled() != known.Sampled() || !i.Reason.Valid()) {
			i.Reason = why(i)
		}
		if i.Paging() && (!known.Paging() || slices.Contains(change.Events, incident.EventSpread)) {
			day.Pages++
			r.Pages++
			r.PageList = append(r.PageList, Page{i.ID, i.Updated, i.Headline(), i.Cause, i.PagedFor, i.Reason.String()})
		}
		*known = change.Incident
	}
}

func (r *Result) finish(window time.Duration) error {
	if r.Windows == 0 {
		return fmt.Errorf("nothing could be tested: a line needs samples in more than %d windows of %v", detect.WarmUp, window)
	}
	r.Days = float64(r.Windows) * window.Hours() / 24
	r.IncidentsPerDay, r.PagesPerDay = float64(len(r.Incidents))/r.Days, float64(r.Pages)/r.Days
	return nil
}

var incidentRows = display.Table[incident.Incident]{
	Columns: []string{"id", "opened", "ended", "state", "severity", "lines", "flapping", "title"},
	Empty:   "No incidents.",
	Row: func(i incident.Incident) []string {
		ended := ""
		if !i.Ended.IsZero() {
			ended = i.Ended.Format(time.RFC3339)
		}
		return []string{
			fmt.Sprint(i.ID), i.Opened.Format(time.RFC3339), ended, string(i.State), string(i.Severity),
			strconv.Itoa(i.Peak), strconv.FormatBool(i.Flapping), i.Title(),
		}
	},
}

var pageRows = display.Table[Page]{
	Columns: []string{"paged", "incident", "title", "why", "pages_for"},
	Empty:   "No pages.",
	Row: func(p Page) []string {
		return []string{p.At.Format(time.RFC3339), fmt.Sprint(p.Incident), p.Title, p.Why, p.PagedFor}
	},
}

var dayRows = display.Table[Day]{
	Columns: []string{"date", "incidents", "pages"},
	Row:     func(d Day) []string { return []string{d.Date, strconv.Itoa(d.Incidents), strconv.Itoa(d.Pages)} },
}

// Print writes the result. CSV has the incidents only.
func (r *Result) Print(w io.Writer, format display.Format) error {
	if format == display.JSON {
		return display.Object(w, r)
	}
	err := incidentRows.Print(w, format, display.Each(r.Incidents))
	if err != nil || format == display.CSV {
		return err
	}
	fmt.Fprintln(w)
	err = pageRows.Print(w, format, display.Each(r.PageList))
	fmt.Fprintln(w)
	err = errors.Join(err, dayRows.Print(w, format, display.Each(r.ByDay)))
	_, summaryErr := fmt.Fprintf(w, "\nlines: %d, days tested: %.3g, alerts: %d, most lines off: %d\nincidents: %d (%.1f a day), pages: %d (%.1f a day)\n",
		r.Lines, r.Days, r.Alerts, r.OffLines, len(r.Incidents), r.IncidentsPerDay, r.Pages, r.PagesPerDay)
	return errors.Join(err, summaryErr)
}
