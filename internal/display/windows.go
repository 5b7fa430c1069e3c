package display

import (
	"bufio"
	"errors"
	"fmt"
	"io"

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

// WindowPrinter prints alert sets, one after another.
type WindowPrinter struct {
	out, notices io.Writer
	format       Format
	rows         rowWriter
}

// NewWindowPrinter returns a printer. CSV has a row for each alert and so cannot
// say that a window without alerts was blind or deferred: that goes to notices.
func NewWindowPrinter(out, notices io.Writer, format Format) *WindowPrinter {
	p := &WindowPrinter{out: out, notices: notices, format: format}
	if format == CSV {
		p.rows = newRowWriter(out, CSV, []string{"line", "e", "window", "start", "status"})
	}
	return p
}

// Print writes one window. In JSON it is an object on a line of its own.
func (p *WindowPrinter) Print(w *client.Window) error {
	switch p.format {
	case JSON:
		return Object(p.out, w)
	case CSV:
		if w.BlindLines > 0 || w.Status != client.Published {
			fmt.Fprintln(p.notices, headline(w.Summary))
		}
		window, start := number(w.Number), when(w.Start)
		for _, alert := range w.Alerts {
			_ = p.rows.Write(alert.Line, unsigned(alert.E), window, start, string(w.Status)) // Flush reports the error.
		}
		return p.rows.Flush()
	}
	out := bufio.NewWriter(p.out)
	fmt.Fprintln(out, headline(w.Summary))
	rows := newRowWriter(out, Text, []string{"  line", "e-value"})
	for _, alert := range w.Alerts {
		_ = rows.Write("  "+alert.Line, unsigned(alert.E)) // out.Flush reports the error.
	}
	return errors.Join(rows.Flush(), out.Flush())
}

func headline(s client.Summary) string {
	return fmt.Sprintf("window %d (%s) %s after %d ms: %s, %d blind, %d degraded",
		s.Number, when(s.Start), s.Status, s.LatencyMS, count(s.AlertCount, "alert"), s.BlindLines, s.DegradedLines)
}

func count[N int | int64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
