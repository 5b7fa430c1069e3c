package main

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/table"
)

// warnOfUnused names the columns of a file that will not be read, or only as labels, since a
// misspelt optional one would otherwise pass unnoticed. It returns the whole file.
func warnOfUnused(warnings io.Writer, name string, file io.Reader, columns []table.Column) io.Reader {
	var top bytes.Buffer
	unused, ofLines := table.Unused(io.TeeReader(file, &top), columns), &columns[0] == &topology.LineColumns[0]
	unused = slices.DeleteFunc(unused, func(spelt string) bool {
		column, _ := topology.ColumnName(spelt) // A name that it refuses stays.
		return ofLines && (column == topology.StampColumn || column == "address_since")
	})
	if len(unused) > 0 {
		known := make([]string, len(columns))
		for i, column := range columns {
			known[i] = column.Name
		}
		format := "warning: %s: ignoring the columns %.60q; those that Quorvet reads are %q\n"
		if ofLines {
			format = "note: %s: the columns %.60q are taken as labels, since they are none of %q\n"
		}
		fmt.Fprintf(warnings, format, name, unused, known)
	}
	return io.MultiReader(&top, file)
}
