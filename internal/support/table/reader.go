// Package table reads CSV as people and their tools save it, and writes CSV
// that spreadsheets cannot mistake for formulas.
package table

import (
	"errors"
	"fmt"
	"io"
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
	for rows := new(Reader); err == nil; {
		var fields []string
		if fields, err = split.next(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			rows.position = split.position
			err = visit(rows, fields)
		}
	}
	return err
}
