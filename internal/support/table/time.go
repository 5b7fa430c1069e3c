package table

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// timeLayouts are the spellings that can be read in only one way.
var timeLayouts = func() []string {
	layouts := []string{time.RFC3339, time.RFC1123Z, "Mon, 02 Jan 2006 15:04:05 GMT", "20060102T150405Z0700"}
	for _, date := range []string{"2006-01-02T", "2006-1-2 ", "2006/1/2 ", "2.1.2006 ", "2 Jan 2006 ", "2-Jan-2006 ", "Jan 2, 2006 "} {
		for _, clock := range []string{"15:04:05", "15:04", "3:04:05 PM", "3:04 PM"} {
			for _, zone := range []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " Z07", " UTC", " GMT", " Z0700 MST"} {
				layouts = append(layouts, date+clock+zone)
			}
		}
		layouts = append(layouts, date[:len(date)-1])
	}
	return layouts
}()

// rounded is how a spreadsheet saves a long number: with at most six of its digits.
var rounded = regexp.MustCompile(`^\d(\.\d{1,5})?E\+\d\d$`)

// Time reads a field of the latest row as ParseTime does.
func (r *Reader) Time(field string) (time.Time, error) {
	first := !r.timeSeen
	r.timeSeen, r.timeLocal = true, false
	if number, isNumber := numberIn(field); isNumber && first && number > 30_000 && number < 70_000 {
		return time.Time{}, r.Errorf("%s looks like a spreadsheet's count of days; format the column as 2006-01-02 15:04:05", field)
	}
	t, local, err := parseTime(field, &r.timeLayout)
	if err != nil {
		return time.Time{}, r.Errorf("%w", err)
	}
	r.timeLocal = local
	return t, nil
}

// ParseTime reads a date and time, or Unix time in the unit that its size implies. Local says that it gave no zone, and was taken for UTC.
func ParseTime(field string) (_ time.Time, local bool, _ error) { return parseTime(field, new(int)) }

// parseTime tries a likely layout first, and changes that to the one that fits.
func parseTime(field string, likely *int) (_ time.Time, local bool, _ error) {
	if number, isNumber := numberIn(field); isNumber {
		t, err := unixTime(field, number)
		return t, false, err
	}
	for i := range timeLayouts {
		layout := (*likely + i) % len(timeLayouts)
		if t, err := time.Parse(timeLayouts[layout], field); err == nil {
			*likely = layout
			return t.UTC(), !strings.ContainsAny(timeLayouts[layout], "ZUG"), nil
		}
	}
	if strings.Count(field, "/") == 2 {
		return time.Time{}, false, fmt.Errorf("%.60q may have its day or its month first; write times as 2006-01-02T15:04:05Z", field)
	}
	return time.Time{}, false, fmt.Errorf("%.60q is not a time; write it as 2006-01-02T15:04:05Z or as Unix time", field)
}

func numberIn(field string) (float64, bool) {
	if strings.ContainsAny(field, ":/ ") {
		return 0, false
	}
	number, err := strconv.ParseFloat(field, 64)
	return number, err == nil
}

// Local reports whether the time that was read last gave no zone.
func (r *Reader) Local() bool { return r.timeLocal }

func unixTime(field string, number float64) (time.Time, error) {
	if strings.Contains(field, "E") && rounded.MatchString(field) {
		return time.Time{}, fmt.Errorf("%s looks like a time that a spreadsheet has rounded; export the file again, with the column as whole numbers", field)
	}
	unit, inUnit := time.Second, number
	for ; inUnit >= 1e11 && unit > 1; inUnit /= 1000 {
		unit /= 1000
	}
	if !(number >= 0 && number*float64(unit) < math.MaxInt64) {
		return time.Time{}, fmt.Errorf("%.60s is out of range for Unix time", field)
	}
	if whole, err := strconv.ParseInt(field, 10, 64); err == nil {
		return time.Unix(0, whole*int64(unit)).UTC(), nil
	}
	return time.UnixMicro(int64(math.Round(number * float64(unit) / 1000))).UTC(), nil
}
