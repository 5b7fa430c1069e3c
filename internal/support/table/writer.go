package table

import (
	"encoding/csv"
	"io"
	"strconv"
	"strings"
)

// formulaStarts are the characters with which a spreadsheet's formula can begin.
const formulaStarts = "=+-@\t\r"

// Writer writes CSV. Text that a spreadsheet would run as a formula gets a
// leading apostrophe, which Reader removes.
type Writer struct {
	csv    *csv.Writer
	record []string
}

// NewWriter returns a buffered writer.
func NewWriter(w io.Writer) *Writer { return &Writer{csv: csv.NewWriter(w)} }

// Write adds a row. An error is also reported by Flush.
func (w *Writer) Write(fields ...string) error {
	w.record = w.record[:0]
	for _, field := range fields {
		if needsGuard(field) {
			field = "'" + field
		}
		w.record = append(w.record, field)
	}
	return w.csv.Write(w.record)
}

// Flush writes what is buffered, and returns the first error so far.
func (w *Writer) Flush() error {
	w.csv.Flush()
	return w.csv.Error()
}

// needsGuard looks past apostrophes, so that Unguard can undo it exactly.
func needsGuard(field string) bool {
	field = strings.TrimLeft(field, "'")
	if field == "" || strings.IndexByte(formulaStarts, field[0]) < 0 {
		return false
	}
	// A number is left alone. None is written with a plus, which a spreadsheet would drop from a phone number.
	_, err := strconv.ParseFloat(field, 64)
	return err != nil || field[0] == '+' && field != "+Inf"
}

// Unguard removes the apostrophe that Writer puts before a formula.
func Unguard(field string) string {
	if field != "" && field[0] == '\'' && needsGuard(field) {
		return field[1:]
	}
	return field
}
