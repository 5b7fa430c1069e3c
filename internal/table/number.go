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

// Float reads a field of the latest row as a number. It takes decimal commas,
// grouped thousands and percentages, and refuses what could be read in two
// ways. NaN and infinities are returned, for the caller to judge.
func (r *Reader) Float(field string) (float64, error) {
	if value, err := strconv.ParseFloat(field, 64); err == nil && !r.decimalComma {
		return value, nil
	}
	text, percent := strings.CutSuffix(typography.Replace(field), "%")
	text = strings.TrimSpace(text)
	if eitherWay.MatchString(text) && strings.Contains(text, ",") != r.decimalComma {
		return 0, r.Errorf("%q has either a decimal mark or a thousands mark; save numbers with a decimal point and no grouping", field)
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
	case eitherWay.MatchString(text): // Float has ruled out grouping.
	case groupedWithPoint.MatchString(text):
		return ungroup.Replace(text)
	case groupedWithComma.MatchString(text):
		r.decimalComma = r.decimalComma || strings.ContainsAny(text, ".,")
		whole, fraction, _ := strings.Cut(text, ",")
		return ungroup.Replace(strings.ReplaceAll(whole, ".", "")) + "." + fraction
	}
	r.decimalComma = r.decimalComma || strings.Contains(text, ",")
	return strings.Replace(text, ",", ".", 1)
}
