package table

import (
	"errors"
	"io"
)

// Each reads a whole file as NewReader and Next do, and stops at the first error.
// visit gets the reader too, to parse fields and to name the row.
func Each(r io.Reader, columns []Column, visit func(rows *Reader, fields []string) error) error {
	rows, err := NewReader(r, columns...)
	for err == nil {
		var fields []string
		if fields, err = rows.Next(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = visit(rows, fields)
		}
	}
	return err
}
