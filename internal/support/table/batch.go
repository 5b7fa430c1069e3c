package table

import (
	"errors"
	"io"
)

// A batch is the rows of about one buffer of text.
type batch struct {
	rows   []position
	fields []string // those of each row, one after another
	// err follows the last row. It is io.EOF at the end of the file.
	err error
}

// each splits the next batches on another core while it visits one. It reads nothing once it has returned.
func (s *splitter) each(visit func(rows *Reader, fields []string) error) error {
	const ahead = 4
	free, full := make(chan *batch, ahead), make(chan *batch, ahead)
	for range ahead {
		free <- &batch{}
	}
	go func() {
		defer close(full)
		for b := range free {
			ended := s.fill(b)
			if full <- b; ended {
				return
			}
		}
	}()
	defer func() {
		close(free)
		for range full {
		}
	}()
	rows, width := &Reader{split: s}, len(s.fields)
	for b := range full {
		for i, row := range b.rows {
			rows.position = row
			if err := visit(rows, b.fields[i*width:][:width:width]); err != nil {
				return err
			}
		}
		if b.err != nil && !errors.Is(b.err, io.EOF) {
			return b.err
		}
		free <- b
	}
	return nil
}

// fill reports whether the batch is the last.
func (s *splitter) fill(b *batch) bool {
	b.rows, b.fields = b.rows[:0], b.fields[:0]
	for end := s.csv.InputOffset() + bufferSize; s.csv.InputOffset() < end; {
		fields, err := s.next()
		if b.err = err; err != nil {
			return true
		}
		b.rows, b.fields = append(b.rows, s.position), append(b.fields, fields...)
	}
	return false
}
