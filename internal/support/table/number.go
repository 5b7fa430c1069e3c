package table

import (
	"regexp"
	"strconv"
	"strings"
)

var (
	// eitherWay is a number whose one mark may be a decimal or a thousands mark.
	eitherWay = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}[.,]\d{3}$`)
	// The ways to group thousands, with the decimal mark that goes with each.
	groupedWithPoint = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}([,' ]\d{3})+(\.\d*)?$`)
	groupedWithComma = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}([.' ]\d{3})+(,\d*)?$`)

	typography = strings.NewReplacer("\u2212", "-", "\u00a0", " ", "\u202f", " ", "\u2019", "'")
	ungroup    = strings.NewReplacer(",", "", "'", "", " ", "")
)

// Missing reports whether a field is how R, Python, a spreadsheet or a database
// writes an absent value. NaN is not: it is a calculation that failed.
func Missing(field string) bool {
	if len(field) > len("NULL") {
		return false
	}
	switch strings.ToUpper(field) {
	case "", "-", "NA", "N/A", "#N/A", "NULL", "NONE", `\N`:
		return true
	}
	return false
}

// marks is what a file's numbers have shown of its decimal mark.
type marks struct {
	comma bool // some number had an unmistakable decimal comma
	// assumed is the first number whose point was taken for a decimal one, but could group thousands.
	assumed    string
	assumedRow int
}

// Float reads a field of the latest row as a number. It takes decimal commas,
// grouped thousands and percentages, and refuses what could be read in two
// ways. NaN and infinities are returned, for the caller to judge.
func (r *Reader) Float(field string) (float64, error) {
	if value, ok := r.plainFloat(field); ok {
		return value, nil
	}
	value, err := r.dressedFloat(field)
	if err == nil && r.marks.comma && r.marks.assumed != "" {
		return 0, r.Errorf("%q has a decimal comma, so %q in row %d has either a decimal mark or a thousands mark; %s",
			field, r.marks.assumed, r.marks.assumedRow, numberAdvice)
	}
	return value, err
}

const numberAdvice = "save numbers with a decimal point and no grouping"

// plainFloat reads a number that has only the file's decimal mark, without the cost of a pattern.
func (r *Reader) plainFloat(field string) (float64, bool) {
	point := strings.IndexByte(field, '.')
	switch {
	case r.marks.comma && point >= 0:
		return 0, false
	case r.marks.comma:
		field = strings.Replace(field, ",", ".", 1)
	case point > 0 && point == len(field)-len(".000") && field[0] != '0' && r.marks.assumed == "" && eitherWay.MatchString(field):
		r.marks.assumed, r.marks.assumedRow = field, r.row
	}
	value, err := strconv.ParseFloat(field, 64)
	return value, err == nil
}

func (r *Reader) dressedFloat(field string) (float64, error) {
	text, percent := strings.CutSuffix(typography.Replace(field), "%")
	text = strings.TrimSpace(text)
	if eitherWay.MatchString(text) && strings.Contains(text, ",") != r.marks.comma {
		return 0, r.Errorf("%q has either a decimal mark or a thousands mark; %s", field, numberAdvice)
	}
	text = r.withPoint(text)
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return 0, r.Errorf("%.60q is not a number", field)
	}
	if percent {
		value /= 100
	}
	return value, nil
}

// withPoint rewrites a number with a decimal point and no grouping.
func (r *Reader) withPoint(text string) string {
	switch {
	case eitherWay.MatchString(text): // dressedFloat has ruled out grouping.
	case groupedWithPoint.MatchString(text):
		return ungroup.Replace(text)
	case groupedWithComma.MatchString(text):
		r.marks.comma = r.marks.comma || strings.ContainsAny(text, ".,")
		whole, fraction, _ := strings.Cut(text, ",")
		return ungroup.Replace(strings.ReplaceAll(whole, ".", "")) + "." + fraction
	}
	r.marks.comma = r.marks.comma || strings.Contains(text, ",")
	return strings.Replace(text, ",", ".", 1)
}
