// Package table reads CSV as people and their tools save it, and writes CSV
// that spreadsheets cannot mistake for formulas.
package table

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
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
}

// Each visits the rows of a file, and stops at the first error. It finds the
// header, below any title rows, and from it the delimiter: a comma, semicolon,
// tab or bar. The input may be gzipped, and is UTF-8 unless a byte order mark
// says otherwise. Empty rows and repeats of the header are skipped.
//
// visit gets the trimmed fields in the order of the wanted columns. Meanwhile
// the next rows are split, on another core.
func Each(r io.Reader, columns []Column, visit func(rows *Reader, fields []string) error) error {
	ahead, err := newSplitter(r, columns)
	if err != nil {
		return err
	}
	rows := &Reader{}
	ctx, stop := context.WithCancel(context.Background())
	batches := make(chan batch, 8)
	var splitting sync.WaitGroup
	splitting.Go(func() { ahead.send(ctx, batches) })
	defer splitting.Wait()
	defer stop()
	for {
		b := <-batches
		for i, row := range b.rows {
			rows.row = row
			if err := visit(rows, b.fields[i*len(columns):][:len(columns)]); err != nil {
				return err
			}
		}
		if errors.Is(b.err, io.EOF) {
			return nil
		} else if b.err != nil {
			return b.err
		}
	}
}
