package main

import (
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
)

const day = 24 * time.Hour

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
		duration = time.Duration(days) * day
	}
	if err != nil {
		return 0, fmt.Errorf("%q is not a duration such as 10s, 2h or 7d", text)
	}
	return duration, nil
}

// formatDuration writes what parseDuration reads.
func formatDuration(d time.Duration) string {
	if d > 0 && d%day == 0 {
		return fmt.Sprintf("%dd", d/day)
	}
	return d.String()
}

// parseNumber reads a decimal number, or a percentage.
func parseNumber(text string) (float64, error) {
	number, isPercent := strings.CutSuffix(text, "%")
	value, err := strconv.ParseFloat(number, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is not a number such as 0.1 or 10%%", text)
	}
	if isPercent {
		value /= 100
	}
	return value, nil
}

// parseTime insists on a zone: a silence that began at the wrong hour would hide pages.
func parseTime(text string) (time.Time, error) {
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return t, fmt.Errorf("%q is not a time with its zone, such as 2027-01-05T22:00:00Z or 2027-01-05T23:00:00+01:00", text)
	}
	return t, nil
}

// readWhole reads a whole number in decimal. Where an argument is not one, the
// likeliest cause is a folder that was named too early.
func readWhole(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("number")
	if err != nil {
		return err
	}
	text := token.String()
	if target.CanInt() {
		var n int64
		n, err = strconv.ParseInt(text, 10, target.Type().Bits())
		target.SetInt(n)
	} else {
		var n uint64
		n, err = strconv.ParseUint(text, 10, target.Type().Bits())
		target.SetUint(n)
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, strconv.ErrRange):
		return fmt.Errorf("%s is too large", text)
	case ctx.Value.Flag == nil:
		return fmt.Errorf("%q is not a whole number; the cluster's folder comes last, after the command's own arguments", text)
	}
	return fmt.Errorf("%q is not a whole number such as 12000", text)
}

// refuseEmpty guards the flags that are tagged narrows. An empty one, as from a variable that is not set, would stand for everything.
func refuseEmpty(ctx *kong.Context, given *kong.Path) error {
	if given.Flag != nil && given.Flag.Tag.Has("narrows") && ctx.Value(given).Len() == 0 {
		return fmt.Errorf("--%s is empty: give it a value, or leave it out", given.Flag.Name)
	}
	return nil
}
