// Package display prints what the client reads: as tables for people, and as
// JSON or CSV for programs.
package display

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/quorvet/quorvet/internal/support/table"
)

// Format is a way to print.
type Format byte

// The formats.
const (
	Text Format = iota
	JSON
	CSV
)

// Table says how to print a list of T as rows.
type Table[T any] struct {
	Columns []string
	Row     func(T) []string
	// Brief, if set, shortens an item for Text.
	Brief func(T) T
	// Empty is printed, in Text only, in place of a table with no rows.
	Empty string
}

func (t Table[T]) row(item T, format Format) []string {
	if format == Text && t.Brief != nil {
		item = t.Brief(item)
	}
	return t.Row(item)
}

// Print writes the items. In JSON they are one array. Nothing is written if
// the first is an error.
func (t Table[T]) Print(w io.Writer, format Format, items iter.Seq2[T, error]) error {
	out := bufio.NewWriter(w)
	rows := newRowWriter(out, format, t.Columns)
	count := 0
	for item, err := range items {
		if err != nil && count == 0 {
			return err
		}
		if err == nil && format == JSON {
			err = writeElement(out, item, count == 0)
		} else if err == nil {
			err = rows.Write(t.row(item, format)...)
		}
		if err != nil {
			return errors.Join(err, rows.Flush(), out.Flush())
		}
		count++
	}
	switch {
	case format == JSON && count == 0:
		fmt.Fprintln(out, "[]")
	case format == JSON:
		fmt.Fprintln(out, "\n]")
	case format == Text && count == 0:
		fmt.Fprintln(out, t.Empty)
	}
	return errors.Join(rows.Flush(), out.Flush())
}

// Follow writes each item as it comes. In JSON each is an object on a line of its own.
func (t Table[T]) Follow(w io.Writer, format Format, items iter.Seq2[T, error]) error {
	rows := newRowWriter(w, format, t.Columns)
	for item, err := range items {
		if err == nil && format == JSON {
			err = Object(w, item)
		} else if err == nil {
			err = errors.Join(rows.Write(t.row(item, format)...), rows.Flush())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Each presents a slice as the sequence that a Table prints.
func Each[T any](items []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, item := range items {
			if !yield(item, nil) {
				return
			}
		}
	}
}

// Object writes one value as a line of JSON.
func Object(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

func writeElement(w io.Writer, item any, first bool) error {
	text, err := json.Marshal(item)
	if err != nil {
		return err
	}
	separator := ","
	if first {
		separator = "["
	}
	_, err = fmt.Fprintf(w, "%s\n%s", separator, text)
	return err
}

type rowWriter interface {
	Write(fields ...string) error
	Flush() error
}

func newRowWriter(w io.Writer, format Format, columns []string) rowWriter {
	if format != CSV {
		return &textWriter{out: w, header: columns, widths: make([]int, len(columns))}
	}
	rows := table.NewWriter(w)
	_ = rows.Write(columns...) // Flush reports the error.
	return rows
}

// alignedRows is how many rows are held back to find the columns' widths.
const alignedRows = 1000

// textWriter aligns columns. They only ever widen, so rows can be flushed as they come.
type textWriter struct {
	out    io.Writer
	header []string
	widths []int
	// cells are those of the rows that are held back, and text is where they are laid out.
	cells []cell
	rows  int
	text  []byte
}

type cell struct {
	text          string
	column, width int
	endsRow       bool
}

func (t *textWriter) Write(fields ...string) error {
	if header := t.header; header != nil {
		t.header = nil
		names := make([]string, len(header))
		for i, column := range header {
			names[i] = strings.ToUpper(strings.ReplaceAll(column, "_", " "))
		}
		_ = t.Write(names...) // The first row is only held.
	}
	for i, field := range fields {
		width := len(field)
		if !isPrintableASCII(field) {
			field = Plain(field)
			width = utf8.RuneCountInString(field)
		}
		t.widths[i] = max(t.widths[i], width)
		t.cells = append(t.cells, cell{field, i, width, i == len(fields)-1})
	}
	if t.rows++; t.rows < alignedRows {
		return nil
	}
	return t.Flush()
}

func (t *textWriter) Flush() error {
	text, pad := t.text[:0], 0
	for _, c := range t.cells {
		if c.text != "" {
			text, pad = append(append(text, strings.Repeat(" ", pad)...), c.text...), 0
		}
		if pad += t.widths[c.column] - c.width + 2; c.endsRow {
			text, pad = append(text, '\n'), 0
		}
	}
	t.cells, t.rows, t.text = t.cells[:0], 0, text
	_, err := t.out.Write(text)
	return err
}

func isPrintableASCII(text string) bool {
	for i := range len(text) {
		if text[i] < ' ' || text[i] > '~' {
			return false
		}
	}
	return true
}

// Plain makes users' text safe for a terminal, by spelling out control characters.
func Plain(text string) string {
	if isPrintableASCII(text) || !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		return text
	}
	return strconv.QuoteToGraphic(text)
}

// when writes a time in UTC, or nothing for the zero time.
func when(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format("2006-01-02T15:04:05.999Z")
}

func number[N int | int64](n N) string { return strconv.FormatInt(int64(n), 10) }

func unsigned(n uint64) string { return strconv.FormatUint(n, 10) }
