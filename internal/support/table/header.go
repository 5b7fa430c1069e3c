package table

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

// headerDepth is how far down a file its header may be.
const headerDepth = 50

// header is one reading of one row as the header.
type header struct {
	row, end  int // its number, and the offset of the row after it
	delimiter rune
	names     []string // without trailing empty ones
	width     int      // with them
	index     []int    // by wanted column: its field, or -1
	matched   int
	missing   []string // the required columns that it lacks
	repeated  string   // a wanted column that it has twice
}

// findHeader picks the first of the rows that name the most wanted columns,
// and leaves text at the row after it.
func findHeader(text *bufio.Reader, columns []Column) (header, error) {
	top, err := text.Peek(bufferSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return header{}, err
	}
	var best header
	row, end := 0, 0
	for line := range bytes.Lines(top) {
		if row, end = row+1, end+len(line); row > headerDepth {
			break
		}
		for _, delimiter := range ",;\t|" {
			if h := readHeader(line, delimiter, columns); len(h.names) > 0 && (best.row == 0 || h.beats(best)) {
				best = h
				best.row, best.end = row, end
			}
		}
	}
	if err := best.check(top); err != nil {
		return header{}, err
	}
	_, err = text.Discard(best.end)
	return best, err
}

func (h header) beats(other header) bool {
	if len(h.missing) != len(other.missing) {
		return len(h.missing) < len(other.missing)
	}
	return h.matched > other.matched
}

func (h header) check(top []byte) error {
	switch {
	case h.row == 0:
		return errors.New("the file is empty: it needs at least a header row")
	case len(h.missing) > 0 && bytes.IndexByte(top, 0) >= 0:
		return errors.New("the file is not UTF-8 text; save it as CSV UTF-8")
	case len(h.missing) > 0:
		return fmt.Errorf("row %d: the header has no column named %s; it reads %.120q",
			h.row, strings.Join(h.missing, " and none named "), strings.Join(h.names, string(h.delimiter)))
	case h.repeated != "":
		return fmt.Errorf("row %d: the header has two columns for %q", h.row, h.repeated)
	}
	return nil
}

func readHeader(line []byte, delimiter rune, columns []Column) header {
	records := csv.NewReader(bytes.NewReader(line))
	records.Comma, records.TrimLeadingSpace = delimiter, delimiter != '\t'
	record, err := records.Read()
	if err != nil {
		return header{}
	}
	h := header{delimiter: delimiter, names: trim(record), width: len(record)}
	keys := make([]string, len(h.names))
	for i, name := range h.names {
		keys[i] = Fold(name)
	}
	for _, column := range columns {
		at := column.find(keys)
		h.index = append(h.index, at)
		switch {
		case at >= 0:
			h.matched++
			if slices.Contains(keys[at+1:], keys[at]) {
				h.repeated = column.Name
			}
		case !column.Optional:
			h.missing = append(h.missing, fmt.Sprintf("%q", column.Name))
		}
	}
	return h
}

// find prefers the column's own name to its aliases.
func (c Column) find(keys []string) int {
	for _, name := range append([]string{c.Name}, c.Aliases...) {
		if at := slices.Index(keys, Fold(name)); at >= 0 {
			return at
		}
	}
	return -1
}

// Fold returns a name without its case, spaces, hyphens, underscores and points.
func Fold(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || strings.ContainsRune("_-.\ufeff", r) {
			return -1
		}
		return unicode.ToLower(r)
	}, name)
}

// Unused returns the names in a file's header that Each would pass over. It
// returns none for a file that Each would refuse.
func Unused(r io.Reader, columns []Column) (names []string) {
	split, err := newSplitter(r, columns)
	if err != nil {
		return nil
	}
	for _, at := range split.header.further() {
		names = append(names, split.header.names[at])
	}
	return names
}

// further returns the fields that have a name, and were not wanted.
func (h header) further() (fields []int) {
	for i, name := range h.names {
		if name != "" && !slices.Contains(h.index, i) {
			fields = append(fields, i)
		}
	}
	return fields
}
