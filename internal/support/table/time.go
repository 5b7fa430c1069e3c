package table

import (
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
			for _, zone := range []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " UTC", " GMT", " Z0700 MST"} {
				layouts = append(layouts, date+clock+zone)
			}
		}
		layouts = append(layouts, date[:len(date)-1])
	}
	return layouts
}()

// rounded is how a spreadsheet saves a long number: with at most six of its digits.
var rounded = regexp.MustCompile(`^\d(\.\d{1,5})?E\+\d\d$`)

// Time reads a field of the latest row as a date and time, in UTC unless it
// gives a zone, or as Unix time in the unit that its size implies.
func (r *Reader) Time(field string) (time.Time, error) {
	first := !r.timeSeen
	r.timeSeen, r.timeLocal = true, false
	if !strings.ContainsAny(field, ":/ ") {
		if number, err := strconv.ParseFloat(field, 64); err == nil {
			return r.unixTime(field, number, first)
		}
	}
	for i := range timeLayouts {
		layout := (r.timeLayout + i) % len(timeLayouts)
		if t, err := time.Parse(timeLayouts[layout], field); err == nil {
			r.timeLayout, r.timeLocal = layout, !strings.ContainsAny(timeLayouts[layout], "ZUG")
			return t.UTC(), nil
		}
	}
	if strings.Count(field, "/") == 2 {
		return time.Time{}, r.Errorf("%.60q may have its day or its month first; write times as 2006-01-02T15:04:05Z", field)
	}
	return time.Time{}, r.Errorf("%.60q is not a time; write it as 2006-01-02T15:04:05Z or as Unix time", field)
}

// Local reports whether the time that was read last gave no zone.
func (r *Reader) Local() bool { return r.timeLocal }

func (r *Reader) unixTime(field string, number float64, first bool) (time.Time, error) {
	if first && number > 30_000 && number < 70_000 {
		return time.Time{}, r.Errorf("%s looks like a spreadsheet's count of days; format the column as 2006-01-02 15:04:05", field)
	}
	if strings.Contains(field, "E") && rounded.MatchString(field) {
		return time.Time{}, r.Errorf("%s looks like a time that a spreadsheet has rounded; export the file again, with the column as whole numbers", field)
	}
	unit, inUnit := time.Second, number
	for ; inUnit >= 1e11 && unit > 1; inUnit /= 1000 {
		unit /= 1000
	}
	if !(number >= 0 && number*float64(unit) < math.MaxInt64) {
		return time.Time{}, r.Errorf("%.60s is out of range for Unix time", field)
	}
	if whole, err := strconv.ParseInt(field, 10, 64); err == nil {
		return time.Unix(0, whole*int64(unit)).UTC(), nil
	}
	return time.UnixMicro(int64(math.Round(number * float64(unit) / 1000))).UTC(), nil
}
