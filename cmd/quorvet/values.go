package main

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
)

// readWith has parse read every flag and argument of its type.
func readWith[T any](parse func(string) (T, error)) kong.Option {
	kind := reflect.TypeFor[T]()
	return kong.TypeMapper(kind, kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := ctx.Scan.PopValueInto(strings.ToLower(kind.Name()), &text); err != nil {
			return err
		}
		value, err := parse(text)
		target.Set(reflect.ValueOf(value))
		return err
	}))
}

// parseDuration reads Go's durations, and whole days.
func parseDuration(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if number, inDays := strings.CutSuffix(text, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		duration = time.Duration(days) * 24 * time.Hour
	}
	if err != nil {
		return 0, fmt.Errorf("%q is not a duration such as 10s, 2h or 7d", text)
	}
	return duration, nil
}

// parseTime insists on a zone: a silence that began at the wrong hour would hide pages.
func parseTime(text string) (time.Time, error) {
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return t, fmt.Errorf("%q is not a time with its zone, such as 2027-01-05T22:00:00Z or 2027-01-05T23:00:00+01:00", text)
	}
	return t, nil
}
