// Package table reads CSV as people and their tools save it, and writes CSV
// that spreadsheets cannot mistake for formulas.
package table

import (
	"errors"
	"fmt"
	"io"
	"slices"
)

// Column is one that a caller wants. Case, spaces, hyphens and underscores do
// not matter in a header.
type Column struct {
	Name     string
	Aliases  []string
	Optional bool
}

// A position is a row of a file.
type position struct{ row int }

// Row returns the number of the latest row, counted from the top of the file.
func (p position) Row() int { return p.row }

// Errorf returns an error that names the latest row.
func (p position) Errorf(format string, args ...any) error {
	return fmt.Errorf("row %d: %w", p.row, fmt.Errorf(format, args...))
}

// Reader parses the fields of one file. Its errors name the row.
type Reader struct {
	position
	split      *splitter
	marks      marks
	timeLayout int // the index of the layout that last worked
	timeSeen   bool
	timeLocal  bool
}

// Each visits the rows of a file, and stops at the first error. It finds the
// header, below any title rows, and from it the delimiter: a comma, semicolon,
// tab or bar. The input may be gzipped, and is UTF-8 unless a byte order mark
// says otherwise. Empty rows and repeats of the header are skipped.
//
// visit gets the trimmed fields in the order of the wanted columns. The slice is
// reused, but its strings may be kept.
func Each(r io.Reader, columns []Column, visit func(rows *Reader, fields []string) error) error {
	split, err := newSplitter(r, columns)
	if err != nil {
		return err
	}
	return split.each(visit)
}

// EachWhole is Each for a file all of whose named columns count. The further ones follow those that were wanted.
func EachWhole(r io.Reader, columns []Column, visit func(rows *Reader, fields []string) error) error {
	split, err := newSplitter(r, columns)
	if err != nil {
		return err
	}
	for _, at := range split.header.further() {
		split.columns = append(slices.Clip(split.columns), Column{Name: Unguard(split.header.names[at]), Optional: true})
		split.header.index, split.fields = append(split.header.index, at), append(split.fields, "")
	}
	return split.each(visit)
}

// Column returns the name of a field's column, and whether the file has it.
func (r *Reader) Column(field int) (name string, present bool) {
	return r.split.columns[field].Name, r.split.header.index[field] >= 0
}

// Reaches reports whether the latest row is long enough to have a field. If not, the field is empty.
func (r *Reader) Reaches(field int) bool { return r.split.header.index[field] < r.split.width }

func (s *splitter) each(visit func(rows *Reader, fields []string) error) (err error) {
	for rows := (&Reader{split: s}); err == nil; {
		var fields []string
		if fields, err = s.next(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			rows.position = s.position
			err = visit(rows, fields)
		}
	}
	return err
}
