package topology

import (
	"fmt"
	"regexp"
	"strings"
)

var (
	roundedNumber    = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d+$`)
	spreadsheetError = regexp.MustCompile(`^#(N/A|NV|NAME\?|[A-Z/0]+!|#{2,})$`)
	sumOfRows        = regexp.MustCompile(`(?i)^(grand )?totals?:?$`)
)

// IsSpreadsheetError reports whether a cell has what a spreadsheet writes where a formula has failed.
func IsSpreadsheetError(cell string) bool {
	return strings.HasPrefix(cell, "#") && spreadsheetError.MatchString(cell)
}

// checkCell refuses such an error. It is not an empty cell, which would remove a value.
func checkCell(column, cell string) error {
	if IsSpreadsheetError(cell) {
		return fmt.Errorf("%s is the spreadsheet error %s: give a value, or leave it empty if there is none", column, cell)
	}
	return nil
}

// CheckNewLine refuses a name that a spreadsheet has made up. A line that has such a name already keeps it.
func CheckNewLine(name string) error {
	switch first := name[0]; {
	case first >= '1' && first <= '9' && strings.Contains(name, "+") && roundedNumber.MatchString(name):
		return fmt.Errorf("the name %q is a number that a spreadsheet has rounded: import that column as text", name)
	case strings.IndexByte("GgTt", first) >= 0 && sumOfRows.MatchString(name):
		return fmt.Errorf("%q begins a row of totals, and is no line: remove that row", name)
	}
	return checkCell("the name", name)
}

// NumberTwin returns an active line whose name a spreadsheet would save as a new name, by dropping zeros or a plus sign at its start.
func (v *Inventory) NumberTwin(name string) (string, bool) {
	return v.firstActive(numberTwins(name)...)
}

func numberTwins(name string) []string {
	const mostDigits = 15 // A longer number is rounded.
	if strings.Trim(name, "0123456789") != "" || strings.HasPrefix(name, "0") {
		return nil
	}
	twins := []string{"+" + name}
	for padded := "0" + name; len(padded) <= mostDigits; padded = "0" + padded {
		twins = append(twins, padded)
	}
	return twins
}

func (v *Inventory) firstActive(names ...string) (string, bool) {
	for _, name := range names {
		if id, known := v.Lookup(name); known && v.Active(id) {
			return name, true
		}
	}
	return "", false
}
