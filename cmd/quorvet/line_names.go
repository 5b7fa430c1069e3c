package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/table"
)

// mostListBytes is far more than a request can carry, even of a table with many other columns.
const mostListBytes = 64 << 20

// readLineNames reads a table with a line column, or else one name a row. It returns nil for no file.
func readLineNames(file *os.File) (names []string, _ error) {
	if file == nil {
		return nil, nil
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), mostListBytes+1))
	if err != nil {
		return nil, err
	} else if len(text) > mostListBytes {
		return nil, fmt.Errorf("%s is over %d bytes", file.Name(), mostListBytes)
	}
	read := func(header string) error {
		return table.Each(io.MultiReader(strings.NewReader(header), bytes.NewReader(text)), topology.LineColumns[:1], func(_ *table.Reader, fields []string) error {
			names = append(names, table.Unguard(fields[0]))
			return nil
		})
	}
	if err = read(""); err != nil && names == nil {
		err = read("line\n")
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	case names == nil:
		return nil, fmt.Errorf("%s lists no line", file.Name())
	}
	return names, nil
}
