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

// A splitter turns the text under a header into rows of fields.
type splitter struct {
	position
	csv *csv.Reader
	// record ends the text of a record that runs on over many lines, since the reader would hold it all.
	record  *io.LimitedReader
	columns []Column
	header  header
	fields  []string
	// width is the number of fields in the latest row.
	width int
}

func newSplitter(r io.Reader, columns []Column) (*splitter, error) {
	text, err := openText(r)
	if err != nil {
		return nil, err
	}
	head, err := findHeader(text, columns)
	if err != nil {
		return nil, err
	}
	record := &io.LimitedReader{R: text}
	records := csv.NewReader(record)
	records.Comma, records.FieldsPerRecord, records.ReuseRecord = head.delimiter, -1, true
	records.TrimLeadingSpace = head.delimiter != '\t'
	return &splitter{position{head.row}, records, record, columns, head, make([]string, len(columns)), 0}, nil
}

// next returns the next row's wanted fields, or io.EOF. The slice is reused.
func (s *splitter) next() ([]string, error) {
	for {
		s.record.N = 2 * maxRowSize
		record, err := s.csv.Read()
		if s.record.N == 0 {
			return nil, fmt.Errorf("after row %d: no row ends within %d bytes, as if a quote were left open", s.row, 2*maxRowSize)
		}
		if err != nil {
			return nil, s.explain(err)
		}
		line, _ := s.csv.FieldPos(0)
		s.row, s.width = s.header.row+line, len(record)
		if swallowed, found := s.swallowedRow(record); found {
			return nil, s.Errorf("a quote that opens here takes in the row %.60q; remove it, or put its value on one line", swallowed)
		}
		filled := trim(record)
		if len(filled) == 0 || slices.Equal(filled, s.header.names) {
			continue
		}
		if len(filled) > s.header.width {
			return nil, s.Errorf("%d fields, but the header has %d; put quotes around a value that contains %q",
				len(filled), s.header.width, s.header.delimiter)
		}
		if err := s.pick(record); err != nil {
			return nil, err
		}
		return s.fields, nil
	}
}

// swallowedRow finds a line within a quoted field that could be a row of its own, since it has a delimiter for each column before that one.
// In the first column, the field must have a whole row's. Two stray quotes make valid CSV of all the rows between them.
func (s *splitter) swallowedRow(record []string) (string, bool) {
	for column, field := range record {
		end := strings.IndexByte(field, '\n')
		if end < 0 {
			continue
		}
		delimiter := string(s.header.delimiter)
		if column == 0 && strings.Count(field, delimiter) < len(s.header.names)-1 {
			continue
		}
		for line := range strings.SplitSeq(field[end+1:], "\n") {
			if strings.Count(line, delimiter) >= column && strings.TrimSpace(line) != "" {
				return line, true
			}
		}
	}
	return "", false
}

// pick copies the wanted fields. A row may stop short of optional columns,
// unless it is a lone cell, which is more likely a note than a record.
func (s *splitter) pick(record []string) error {
	for i, at := range s.header.index {
		switch {
		case at >= 0 && at < len(record):
			s.fields[i] = Unguard(record[at])
			if isASCII(record[at]) {
				continue
			}
			if !utf8.ValidString(record[at]) {
				return s.Errorf("%s %.60q is not UTF-8; save the file as CSV UTF-8", s.columns[i].Name, record[at])
			}
			s.fields[i] = strings.ReplaceAll(s.fields[i], "\u00a0", " ")
		case at < 0 || (s.columns[i].Optional && len(record) > 1):
			s.fields[i] = ""
		default:
			return s.Errorf("%.60q has no %s field: it has %d of the header's %d fields",
				strings.Join(record, string(s.header.delimiter)), s.columns[i].Name, len(record), len(s.header.names))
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

func (s *splitter) explain(err error) error {
	if errors.Is(err, io.EOF) {
		return io.EOF
	}
	if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
		s.row = s.header.row + malformed.StartLine
		return s.Errorf("%w", malformed.Err)
	}
	return fmt.Errorf("after row %d: %w", s.row, err)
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

// Tidy returns text as it would be read from a field.
func Tidy(text string) string {
	return strings.ReplaceAll(strings.TrimSpace(strings.ReplaceAll(text, "\ufeff", "")), "\u00a0", " ")
}
