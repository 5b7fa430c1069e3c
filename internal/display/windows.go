package display

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"

	"github.com/quorvet/quorvet/client"
)

// Summaries is the table of windows.
var Summaries = Table[client.Summary]{
	Columns: []string{"window", "start", "status", "alerts", "blind", "degraded", "latency_ms"},
	Row: func(s client.Summary) []string {
		return []string{number(s.Number), when(s.Start), string(s.Status),
			number(s.AlertCount), number(s.BlindLines), number(s.DegradedLines), number(s.LatencyMS)}
	},
	Empty: "No windows.",
}

// Lines is a table of names.
var Lines = Table[string]{Columns: []string{"line"}, Row: func(line string) []string { return []string{line} }, Empty: "No lines."}

// PlaceAlerts shows a window's alerts on ports and nodes.
var PlaceAlerts = Table[client.PlaceAlert]{
	Columns: []string{"level", "region", "node", "port", "trouble", "e"},
	Row: func(p client.PlaceAlert) []string {
		return []string{p.Level, p.Region, p.Node, p.Port, p.Trouble, strconv.FormatUint(p.E, 10)}
	},
	Empty: "No port or node alerts.",
}

// WindowPrinter prints alert sets and late lists, one after another. It is safe for concurrent use.
type WindowPrinter struct {
	mu           sync.Mutex
	out, notices io.Writer
	format       Format
	rows         rowWriter
	// early has the lines of each open list that have had their rows in CSV.
	early map[int64]map[string]bool
}

// NewWindowPrinter returns a printer. CSV has a row for each alert and so cannot
// say that a window without alerts was blind or deferred: that goes to notices.
func NewWindowPrinter(out, notices io.Writer, format Format) *WindowPrinter {
	p := &WindowPrinter{out: out, notices: notices, format: format, early: map[int64]map[string]bool{}}
	if format == CSV {
		p.rows = newRowWriter(out, CSV, []string{"line", "e", "window", "start", "status"})
	}
	return p
}

// Print writes one window. In JSON it is an object on a line of its own.
func (p *WindowPrinter) Print(w *client.Window) error {
	// A record in the API has these counts even at 0. A summary leaves them out, and its bytes may not change.
	record := struct {
		client.Summary
		OffLines    int            `json:"off_lines"`
		PlaceAlerts int            `json:"place_alerts"`
		Alerts      []client.Alert `json:"alerts"`
	}{w.Summary, w.OffLines, w.PlaceAlerts, w.Alerts}
	return p.print(record, headline(w.Summary), w.BlindLines > 0, w.Summary, w.Alerts)
}

// PrintLate writes one late list, in the same way.
func (p *WindowPrinter) PrintLate(l *client.Late) error {
	alerts := l.Alerts
	if p.format == CSV && !l.Addendum {
		alerts = p.withoutRows(l)
	}
	return p.print(l, lateHeadline(l), !l.Complete, client.Summary{Number: l.Number, Start: l.Start, Status: l.Status}, alerts)
}

// withoutRows returns the alerts that no earlier part of a list had, since a row cannot say that it is a repeat.
func (p *WindowPrinter) withoutRows(l *client.Late) []client.Alert {
	p.mu.Lock()
	defer p.mu.Unlock()
	early := p.early[l.Number]
	if !l.Open {
		delete(p.early, l.Number)
		return slices.DeleteFunc(slices.Clone(l.Alerts), func(a client.Alert) bool { return early[a.Line] })
	}
	if early == nil {
		early = map[string]bool{}
		p.early[l.Number] = early
	}
	for _, alert := range l.Alerts {
		early[alert.Line] = true
	}
	return l.Alerts
}

// MentionLate adds a late list to printed windows, if it has news. In JSON and CSV every
// entry is a window's, so there it is only a notice.
func (p *WindowPrinter) MentionLate(l *client.Late) error {
	switch {
	case l.AlertCount == 0 && l.Complete:
		return nil
	case p.format == Text:
		return p.PrintLate(l)
	}
	p.Notice(lateHeadline(l) + "; --late lists them")
	return nil
}

// Notice writes a line that is no part of the output.
func (p *WindowPrinter) Notice(text string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprintln(p.notices, text)
}

func (p *WindowPrinter) print(object any, heading string, notable bool, of client.Summary, alerts []client.Alert) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch p.format {
	case JSON:
		return largeObject(p.out, object)
	case CSV:
		if notable || of.Status != client.Published {
			fmt.Fprintln(p.notices, heading)
		}
		row, values := []string{"", "", number(of.Number), when(of.Start), string(of.Status)}, new(eValues)
		for _, alert := range alerts {
			row[0], row[1] = alert.Line, values.text(alert.E)
			_ = p.rows.Write(row...) // Flush reports the error.
		}
		return p.rows.Flush()
	}
	return printAlerts(p.out, heading, alerts)
}

func lateHeadline(l *client.Late) string {
	if l.Addendum {
		return fmt.Sprintf("window %d (%s): %s, in its addendum", l.Number, when(l.Start), Count(l.AlertCount, "new late alert"))
	}
	if l.Open {
		return fmt.Sprintf("window %d (%s): %s, and its list is still open", l.Number, when(l.Start), Count(l.AlertCount, "new late alert"))
	}
	cause := "reports are missing"
	if l.Digest != "" && l.Digest == l.Previous { // No line was undecided.
		cause = "every line is blind"
	}
	return fmt.Sprintf("window %d (%s): %s, %s%s", l.Number, when(l.Start), Count(l.AlertCount, "late alert"), l.Status,
		onlyIf(!l.Complete, ", incomplete because "+cause))
}

func headline(s client.Summary) string {
	return fmt.Sprintf("window %d (%s) %s after %d ms: %s, %d blind, %d degraded%s",
		s.Number, when(s.Start), s.Status, s.LatencyMS, Count(s.AlertCount, "alert"), s.BlindLines, s.DegradedLines,
		onlyIf(s.OffLines > 0, ", "+number(s.OffLines)+" off")+onlyIf(s.PlaceAlerts > 0, ", "+Count(s.PlaceAlerts, "alert")+" on places"))
}

// Count gives a number with its noun, as in "1 line" and "2 lines".
func Count[N int | int64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
