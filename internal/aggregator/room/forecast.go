// Package room says how soon a disk will be full.
package room

import (
	"fmt"
	"time"
)

// Level is how urgently a disk needs an operator.
type Level int

// The levels. A disk is Full once only its reserve is left.
const (
	Ample Level = iota
	Filling
	Urgent
	Full
)

const (
	day = 24 * time.Hour
	// A disk is Filling from fillingWithin before it will be full, and Urgent from urgentWithin.
	fillingWithin, urgentWithin = 14 * day, 3 * day
	// It is also so with less than so many reserves free, since a restart forgets the trend, and a trend can change.
	fillingReserves, urgentReserves = 3, 2
	// A store takes space while it rewrites its files, and gives it back. So each period counts with the most that was free in it.
	period = 10 * time.Minute
	// A trend is taken over an hour at least, and over a day at most.
	fewestPeriods, mostPeriods = 7, 145
)

// Outlook is the state of a disk.
type Outlook struct {
	Level Level
	// Free is in bytes, with the reserve.
	Free int64
	// Left is the time until it is full, or 0 if it has no such trend.
	Left time.Duration
}

// String goes on from "the disk", and says what to do.
func (o Outlook) String() string {
	const remedy = "make room on it, or shorten the retention with `quorvet admin retain`"
	switch mib := o.Free >> 20; {
	case o.Level == Full:
		return fmt.Sprintf("is full but for a reserve of %d MiB, and windows stop once most voters' are: %s", mib, remedy)
	case o.Left >= 2*day:
		return fmt.Sprintf("has %d MiB free, and will be full in about %d days: %s", mib, o.Left/day, remedy)
	case o.Left > 0:
		return fmt.Sprintf("has %d MiB free, and will be full within %d h: %s", mib, o.Left/time.Hour+1, remedy)
	default:
		return fmt.Sprintf("has only %d MiB free: %s", mib, remedy)
	}
}

// Forecast follows one disk. The zero value is ready.
type Forecast struct {
	// peaks has the most that was free in each past period, and peak that of the one which began at began.
	peaks []int64
	peak  int64
	began time.Time
	level Level
}

// Observe takes a measure, in bytes. Call it many times a minute. A disk whose size is unknown has no reserve.
func (f *Forecast) Observe(now time.Time, free, reserve int64) Outlook {
	if reserve == 0 {
		return Outlook{}
	}
	f.remember(now, free)
	left := f.timeLeft(free - reserve)
	// A warning stands until the disk is a fifth clear of it, so that one at a threshold pages once.
	standing := min(f.level, Urgent, judge(free*4/5, reserve, left*4/5))
	f.level = max(standing, judge(free, reserve, left))
	return Outlook{Level: f.level, Free: free, Left: left}
}

func judge(free, reserve int64, left time.Duration) Level {
	switch {
	case free < reserve:
		return Full
	case free < urgentReserves*reserve, left > 0 && left < urgentWithin:
		return Urgent
	case free < fillingReserves*reserve, left > 0 && left < fillingWithin:
		return Filling
	}
	return Ample
}

func (f *Forecast) remember(now time.Time, free int64) {
	if now.Sub(f.began) >= period {
		if !f.began.IsZero() {
			f.peaks = append(f.peaks[max(0, len(f.peaks)+1-mostPeriods):], f.peak)
		}
		f.began, f.peak = now, 0
	}
	f.peak = max(f.peak, free)
}

// timeLeft goes by the last day, or by the last hour if that was quicker.
func (f *Forecast) timeLeft(spare int64) time.Duration {
	if len(f.peaks) < fewestPeriods || spare <= 0 {
		return 0
	}
	fall := max(steadyFall(f.peaks), steadyFall(f.peaks[len(f.peaks)-fewestPeriods:]))
	if fall <= 0 {
		return 0
	}
	const longest = 10_000 * day // A Duration holds no more than 292 years.
	return time.Duration(min(float64(spare)/fall*float64(period), float64(longest))) + 1
}

// steadyFall returns the bytes lost in a period. It takes the slower half, so that one large file is no trend.
func steadyFall(peaks []int64) float64 {
	last, half := len(peaks)-1, (len(peaks)-1)/2
	return float64(min(peaks[last-2*half]-peaks[last-half], peaks[last-half]-peaks[last])) / float64(half)
}
