package main

import (
	"bytes"
	"fmt"
	"io"

	"github.com/quorvet/quorvet/internal/support/table"
)

// warnOfUnused names the columns of a file that will not be read, since a
// misspelt optional one would otherwise pass unnoticed. It returns the whole file.
func warnOfUnused(warnings io.Writer, name string, file io.Reader, columns []table.Column) io.Reader {
	var top bytes.Buffer
	if unused := table.Unused(io.TeeReader(file, &top), columns); len(unused) > 0 {
		known := make([]string, len(columns))
		for i, column := range columns {
			known[i] = column.Name
		}
		fmt.Fprintf(warnings, "warning: %s: ignoring the columns %.60q; those that Quorvet reads are %q\n", name, unused, known)
	}
	return io.MultiReader(&top, file)
}
