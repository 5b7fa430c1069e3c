package routes

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // Alertmanager's machine may know zones that this one lacks.
)

// interval has the times that meet all of its lists. A list that is left out allows any.
type interval struct {
	Times    []hours
	Weekdays []span
	Days     []span `yaml:"days_of_month"`
	Months   []span
	Years    []span
	Location zone
}

func (i interval) has(at time.Time) bool {
	at = at.In(cmp.Or(i.Location.Location, time.UTC))
	clock, days := at.Format("15:04"), time.Date(at.Year(), at.Month()+1, 0, 0, 0, 0, 0, time.UTC).Day()
	within := func(spans []span, n int) bool {
		return spans == nil || slices.ContainsFunc(spans, func(s span) bool { return s.has(n, days) })
	}
	withinCycle := func(spans []span, n int) bool {
		return within(spans, n) || slices.ContainsFunc(spans, func(s span) bool { return s.wrapsOver(n) })
	}
	inHours := i.Times == nil || slices.ContainsFunc(i.Times, func(h hours) bool { return h.From <= clock && clock < h.To })
	inDays := withinCycle(i.Weekdays, int(at.Weekday())) && within(i.Days, at.Day())
	return inHours && inDays && withinCycle(i.Months, int(at.Month())) && within(i.Years, at.Year())
}

// hours are written as 09:30, and so sort as text.
type hours struct {
	From string `yaml:"start_time"`
	To   string `yaml:"end_time"`
}

// span is such as "1:5", "-3:-1" or "monday:friday". It includes both ends.
type span struct{ first, last int }

// has counts a negative end back from the last of a month's days.
func (s span) has(n, days int) bool {
	forward := func(end int) int {
		if end < 0 {
			return days + 1 + end
		}
		return end
	}
	return forward(s.first) <= n && n <= forward(s.last)
}

// wrapsOver reports whether it runs past the end of a week or year, as "saturday:sunday" and "11:2" do, and has a day or month.
func (s span) wrapsOver(n int) bool { return s.first > s.last && (n >= s.first || n <= s.last) }

func (s *span) UnmarshalText(text []byte) error {
	from, to, _ := strings.Cut(string(text), ":")
	first, firstErr := number(from)
	last, lastErr := number(cmp.Or(to, from))
	*s = span{first, last}
	return errors.Join(firstErr, lastErr)
}

func number(text string) (int, error) {
	for day := time.Sunday; day <= time.Saturday; day++ {
		if strings.EqualFold(day.String(), text) {
			return int(day), nil
		}
	}
	n, err := strconv.Atoi(text)
	if err != nil {
		return 0, fmt.Errorf("%q is neither a number nor a weekday", text)
	}
	return n, nil
}

type zone struct{ *time.Location }

func (z *zone) UnmarshalText(text []byte) (err error) {
	z.Location, err = time.LoadLocation(string(text))
	return err
}

// zoneOf guesses what "Local" means to an Alertmanager, which shows only its offset from UTC when it started.
// If this machine had the same offset then, they are taken to share a zone, and so its summer time.
func zoneOf(started string) *time.Location {
	at, err := time.Parse(time.RFC3339, started)
	if _, ours := at.Local().Zone(); err != nil || ours == UTCOffset(started) {
		return time.Local
	}
	return time.FixedZone("", UTCOffset(started))
}

// UTCOffset returns the seconds by which an Alertmanager's start was ahead of UTC, or 0. If that changes, its config must be parsed again.
func UTCOffset(started string) int {
	at, _ := time.Parse(time.RFC3339, started)
	_, offset := at.Zone()
	return offset
}
