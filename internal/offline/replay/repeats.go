package replay

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// This file refuses a file in which one line's metric is really two series.
// Tested as one they raise faults, or one of them hides the other.

// order remembers the latest sample of each metric, by line, in the window being read.
type order [][]int64

// ascending reports whether a sample comes after those of its series so far.
func (o *order) ascending(s sample, start int64, lines int) bool {
	for int(s.metric) >= len(*o) {
		*o = append(*o, make([]int64, lines))
	}
	latest := &(*o)[s.metric][s.line]
	if start+s.offset < *latest {
		return false
	}
	*latest = start + s.offset + 1
	return true
}

// checkRepeats looks in one window for two values of a series at one time.
func (r *Recording) checkRepeats(start int64, blocks [][]byte) error {
	var all []sample
	for _, block := range blocks {
		decode(block, func(s sample) { all = append(all, s) })
	}
	compare := func(a, b sample) int {
		return cmp.Or(cmp.Compare(a.line, b.line), cmp.Compare(a.metric, b.metric), cmp.Compare(a.labels, b.labels), cmp.Compare(a.offset, b.offset))
	}
	slices.SortFunc(all, compare)
	for i, b := range all[1:] {
		if a := all[i]; compare(a, b) == 0 && a.value != b.value {
			return fmt.Errorf("line %q has two values of %q at %s, %v and %v: if they are two series, such as up and down, give each its own metric or labels; "+
				"otherwise write times in full, with their seconds and their zone",
				r.Lines[a.line], r.nameOf(a), time.Unix(0, start+a.offset).UTC().Format(time.RFC3339Nano), min(a.value, b.value), max(a.value, b.value))
		}
	}
	return nil
}

// localHours counts the rows of each hour, of those whose time has no zone.
type localHours map[int64]*localHour

type localHour struct {
	rows        int
	first, last int64 // Unix seconds
}

func (hours localHours) add(t time.Time) *localHour {
	second := t.Unix()
	h := hours[second/3600]
	if h == nil {
		h = &localHour{first: second, last: second}
		hours[second/3600] = h
	}
	h.first, h.last = min(h.first, second), max(h.last, second)
	return h
}

// check looks for an hour that was lived twice, even if no two polls fell on one
// time: one in a Saturday night that has about twice the rows of its neighbours.
func (hours localHours) check() error {
	for _, number := range slices.Sorted(maps.Keys(hours)) {
		start := time.Unix(3600*number, 0).UTC()
		if later := start.Add(time.Hour); later.Weekday() != time.Sunday || later.Hour() > 4 {
			continue
		}
		usual := max(hours[number-1].perHour(), hours[number+1].perHour())
		if rows := float64(hours[number].rows); usual > 0 && rows > 1.6*usual {
			return fmt.Errorf("the hour from %s has %.1f times the rows of those beside it, as when clocks go back: write times in UTC, or with their zone",
				start.Format("2006-01-02 15:04"), rows/usual)
		}
	}
	return nil
}

// perHour returns the rate of an hour's rows, or 0 if they span too little of it to tell.
func (h *localHour) perHour() float64 {
	if h == nil || h.last-h.first < 600 {
		return 0
	}
	return float64(h.rows) * 3600 / float64(h.last-h.first)
}
