// Package table reads CSV as people and their tools save it, and writes CSV
// that spreadsheets cannot mistake for formulas.
package table

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
)

// Column is one that a caller wants. Case, spaces, hyphens and underscores do
// not matter in a header.
type Column struct {
	Name     string
	Aliases  []string
	Optional bool
}

// Reader streams the rows under a header. Its errors name the row.
type Reader struct {
	csv     *csv.Reader
	columns []Column
	header  header
	fields  []string
	row     int

	decimalComma bool // some number had an unmistakable decimal comma
	timeLayout   int  // the index of the layout that last worked
	timeSeen     bool
}

// NewReader finds the header, below any title rows, and from it the delimiter:
// a comma, semicolon, tab or bar. The input may be gzipped, and is UTF-8
// unless a byte order mark says otherwise.
func NewReader(r io.Reader, columns ...Column) (*Reader, error) {
	text, err := openText(r)
	if err != nil {
		return nil, err
	}
	head, err := findHeader(text, columns)
	if err != nil {
		return nil, err
	}
	records := csv.NewReader(text)
	records.Comma, records.FieldsPerRecord, records.ReuseRecord = head.delimiter, -1, true
	records.TrimLeadingSpace = head.delimiter != '\t'
	return &Reader{csv: records, columns: columns, header: head, fields: make([]string, len(columns)), row: head.row}, nil
}

// Has reports whether the file has the i-th of the wanted columns.
func (r *Reader) Has(i int) bool { return r.header.index[i] >= 0 }

// Row returns the number of the latest row, counted from the top of the file.
func (r *Reader) Row() int { return r.row }

// Errorf returns an error that names the latest row.
func (r *Reader) Errorf(format string, args ...any) error {
	return fmt.Errorf("row %d: %w", r.row, fmt.Errorf(format, args...))
}

// Next returns the next row's trimmed fields in the order of the wanted
// columns, or io.EOF. The slice is reused, but its strings may be kept. Empty
// rows and repeats of the header are skipped.
func (r *Reader) Next() ([]string, error) {
	for {
		record, err := r.csv.Read()
		if err != nil {
			return nil, r.explain(err)
		}
		line, _ := r.csv.FieldPos(0)
		r.row = r.header.row + line
		filled := trim(record)
		if len(filled) == 0 || slices.Equal(filled, r.header.names) {
			continue
		}
		if len(filled) > r.header.width {
			return nil, r.Errorf("%d fields, but the header has %d; put quotes around a value that contains %q",
				len(filled), r.header.width, r.header.delimiter)
		}
		if err := r.pick(record); err != nil {
			return nil, err
		}
		return r.fields, nil
	}
}

// pick copies the wanted fields. A row may stop short of optional columns,
// unless it is a lone cell, which is more likely a note than a record.
func (r *Reader) pick(record []string) error {
	for i, at := range r.header.index {
		switch {
		case at >= 0 && at < len(record):
			r.fields[i] = unguard(record[at])
			if isASCII(record[at]) {
				continue
			}
			if !utf8.ValidString(record[at]) {
				return r.Errorf("%s %.60q is not UTF-8; save the file as CSV UTF-8", r.columns[i].Name, record[at])
			}
			r.fields[i] = strings.ReplaceAll(r.fields[i], "\u00a0", " ")
		case at < 0 || (r.columns[i].Optional && len(record) > 1):
			r.fields[i] = ""
		default:
			return r.Errorf("%.60q has no %s field: it has %d of the header's %d fields",
				strings.Join(record, string(r.header.delimiter)), r.columns[i].Name, len(record), len(r.header.names))
		}
	}
	return nil
}

func isASCII(field string) bool {
	for i := range len(field) {
		if field[i] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

func (r *Reader) explain(err error) error {
	if errors.Is(err, io.EOF) {
		return io.EOF
	}
	if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
		r.row = r.header.row + malformed.StartLine
		return r.Errorf("%w", malformed.Err)
	}
	return fmt.Errorf("after row %d: %w", r.row, err)
}

// trim removes the space around each field, and returns the record up to its
// last field that is not empty.
func trim(record []string) []string {
	filled := 0
	for i, field := range record {
		if record[i] = strings.TrimSpace(field); record[i] != "" {
			filled = i + 1
		}
	}
	return record[:filled]
}
